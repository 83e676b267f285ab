package cli

import (
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/checkout"
)

// scanGCPercent suits a scan, whose live heap is so small that the default makes
// it collect continuously. It halves the time of a scan (journal/checkout-state.md).
const scanGCPercent = 800

func init() { registerCommand(groupDirectory, newChangesCommand) }

func newChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "changes", Short: "List the checkout's local edits", Args: refuseArguments,
		Long: "List what save would send. It needs the cluster only after an interrupted save.",
	}
	flags := addStoreFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		debug.SetGCPercent(scanGCPercent)
		local, err := flags.openCheckout()
		if err != nil {
			return err
		}
		defer local.Close()
		if err := flags.resolvePendingSave(local); err != nil {
			return err
		}
		changes, err := local.ListChanges(command.Context())
		if err == nil {
			err = sweepAndListPreserved(command, local)
		}
		if err := releaseCheckout(local, err); err != nil {
			return err
		}
		warnAboutSkipped(command, changes.Skipped)
		for _, edit := range changes.Files {
			if err := printLocalChange(command, edit, *flags.asJSON); err != nil {
				return err
			}
		}
		return nil
	}
	return command
}

func printLocalChange(command *cobra.Command, edit checkout.LocalChange, asJSON bool) error {
	switch {
	case asJSON:
		return printJSON(command, jsonPathNote{
			JSONPath: change.NewJSONPath(edit.Path), Kind: edit.Kind, Mode: edit.Mode, Conflict: edit.Conflict,
		})
	case edit.Conflict != "":
		return printText(command, "conflict %s (%s)\n", quoteText(edit.Path), conflictDescriptions[edit.Conflict])
	default:
		return printText(command, "%-8s %s\n", edit.Kind, quoteText(edit.Path))
	}
}
