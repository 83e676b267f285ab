package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/tools/diff/patch"
)

func init() { registerCommand(groupRead, newDiffCommand) }

func newDiffCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "diff FROM [TO]", Short: "Print the net difference between two positions", Args: cobra.RangeArgs(1, 2),
		Long:    "Print a patch that git apply accepts. FROM and TO are positions or tags; TO defaults to the head.",
		Example: "  cutlog diff import --prefix src\n  cutlog diff import --stat\n  cutlog diff 100 200 | git apply",
	}
	flags := addStoreFlags(command)
	prefixFlag := command.Flags().String("prefix", "", "only the files inside this `directory`")
	printsStatistics := command.Flags().Bool("stat", false, "print the number of added and deleted lines of each file, instead of the patch")
	allowEmptyValues(command, "prefix")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		prefix, err := resolvePath(*prefixFlag)
		if err != nil {
			return err
		}
		store, positions, err := flags.openStore(arguments[0], getOptionalArgument(arguments, 1))
		if err != nil {
			return err
		}
		defer store.Close()
		ctx, cancel := context.WithTimeout(command.Context(), flags.timeout)
		defer cancel()
		err = checkDirectory(ctx, prefix, store.NewSnapshot(positions[1]), store.NewSnapshot(positions[0]))
		if err := warnAboutPath(command, err); err != nil {
			return err
		}
		differences := store.NewSnapshot(positions[0]).ListDifferences(command.Context(), positions[1], prefix)
		var statistics []patch.FileStatistics
		err = patch.VisitPatches(command.Context(), store, differences, func(file patch.FilePatch) error {
			switch {
			case !*printsStatistics && *flags.asJSON:
				return printJSON(command, file)
			case !*printsStatistics:
				return printText(command, "%s", file.Text)
			case len(file.Text) == 0:
			case *flags.asJSON:
				return printJSON(command, file.CountLines())
			default:
				statistics = append(statistics, file.CountLines())
			}
			return nil
		})
		if err != nil {
			return err
		}
		return printText(command, "%s", patch.FormatStatistics(statistics))
	}
	return command
}
