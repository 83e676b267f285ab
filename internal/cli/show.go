package cli

import (
	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/diff/patch"
)

func init() { registerCommand(groupRead, newShowCommand) }

func newShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "show POSITION", Short: "Print one change with its patch", Args: cobra.ExactArgs(1),
		Long:    "Print a change and a patch that git apply accepts. For a change that lost, the patch is what it tried to do.",
		Example: "  cutlog show 9002",
	}
	flags := addStoreFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		store, positions, err := flags.openStore(arguments[0])
		if err != nil {
			return err
		}
		defer store.Close()
		published, err := store.GetChange(command.Context(), positions[0])
		if err != nil {
			return err
		}
		patches := []patch.FilePatch{}
		differences := store.ListChangeDifferences(command.Context(), published)
		err = patch.VisitPatches(command.Context(), store, differences, func(file patch.FilePatch) error {
			patches = append(patches, file)
			return nil
		})
		if err != nil {
			return err
		}
		if *flags.asJSON {
			return printJSON(command, struct {
				change.JSONPublished
				Differences []patch.FilePatch `json:"differences"`
			}{change.NewJSONPublished(published), patches})
		}
		output := []byte(formatChange(published) + "\n")
		for _, file := range patches {
			output = append(output, file.Text...)
		}
		return printText(command, "%s", output)
	}
	return command
}
