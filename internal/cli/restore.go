package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/checkout"
)

func init() { registerCommand(groupDirectory, newRestoreCommand) }

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restore PATH...", Short: "Discard the checkout's local edits", Args: cobra.MinimumNArgs(1),
		Long: "Return the files at or below each PATH to the versions that were last synced or saved.\n" +
			"After a conflict, that is the store's side. New files stay.",
		Example: "  cutlog restore logo.png\n  cutlog restore .",
	}
	flags := addStoreFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		paths, err := resolvePaths(arguments)
		if err != nil {
			return err
		}
		local, err := flags.openCheckout(checkout.Open)
		if err != nil {
			return err
		}
		defer local.Close()
		if err := flags.resolvePendingSave(local); err != nil {
			return err
		}
		store, _, err := flags.openStore()
		if err != nil {
			return err
		}
		defer store.Close()
		result, err := local.Restore(command.Context(), store, paths)
		if err := releaseCheckout(local, checkout.AdviseSync(err)); err != nil {
			return err
		}
		return printRestoreResult(command, result, *flags.asJSON)
	}
	return command
}

func printRestoreResult(command *cobra.Command, result *checkout.RestoreResult, asJSON bool) (err error) {
	if asJSON {
		err = printJSON(command, map[string]any{
			"restored": mapSlice(result.RestoredPaths, change.NewJSONPath), "blocked": mapSlice(result.Blocked, newOmissionNote),
		})
	} else {
		var text []byte
		for _, path := range result.RestoredPaths {
			text = fmt.Appendf(text, "restored %s\n", quoteText(path))
		}
		err = printText(command, "%s", cmp.Or(string(text), "nothing was restored\n"))
	}
	return cmp.Or(err, newCheckoutConflictError("every other file is restored", nil, result.Blocked))
}
