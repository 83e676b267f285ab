package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/access/contentcache"
	"github.com/civet-labs/cutlog/internal/tools/checkout"
)

func init() { registerCommand(groupDirectory, newSaveCommand) }

func newSaveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "save [PATH...]", Short: "Save the checkout's local edits as one change",
		Long: "Save all local edits, or those at or below each PATH, as one atomic change. After a crash,\n" +
			"run it again: the change appears once. On a conflict the exit code is 3 and the edits stay.",
		Example: "  cutlog save -m 'Rename Foo to Bar'\n  cutlog save --resolved logo.png",
	}
	flags, agent := addStoreFlags(command), addAgentFlag(command, "a name that is unique to the checkout")
	flags.usesDeltas = true
	var options checkout.SaveOptions
	addMessageFlag(command, &options.Message)
	command.Flags().StringArrayVar(&options.ResolvedPaths, "resolved", nil,
		"resolve the conflicts at or below `path` with what is there now; may be repeated")
	command.Flags().StringArrayVar(&options.IncludedPaths, "include", nil,
		"also save the formerly ignored files at or below `path`, or the ignored file that it names; may be repeated")
	command.Flags().BoolVar(&options.AllowDeletions, "allow-deletions", false,
		"save the deletions that may be half of a move: beside an omitted path, of a submodule, or of a file that an ignore rule matches")
	command.Flags().StringArrayVar(&options.AssertedPaths, "assert", nil,
		"lose if a file at or below `path` has changed in the store since the checkout got it; may be repeated")
	command.Flags().BoolVar(&options.AssertsReads, "assert-read", false,
		"in a mount, --assert every stored file that was read since the last save of all edits")
	rebases := command.Flags().Bool("rebase", false, "if the save loses, sync and repeat it while it merges cleanly, until --timeout")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		debug.SetGCPercent(scanGCPercent)
		options.Paths = arguments
		if err := resolvePathLists(&options.Paths, &options.ResolvedPaths, &options.IncludedPaths, &options.AssertedPaths); err != nil {
			return err
		}
		var cache *contentcache.Cache
		if *rebases {
			cache = flags.openOptionalCache()
			defer cache.Close()
		}
		local, err := flags.openCheckout(checkout.Open)
		if err != nil {
			return err
		}
		defer local.Close()
		if options.Agent, _, err = flags.selectAgentName(*agent, local.GetSettings().Agent); err != nil {
			return err
		}
		if err := sweepAndListPreserved(command, local); err != nil {
			return err
		}
		store, _, err := flags.openStore()
		if err != nil {
			return err
		}
		defer store.Close()
		result, err := flags.saveCheckout(local, store, cache, options, *rebases)
		if err := releaseCheckout(local, checkout.AdviseSync(err)); err != nil {
			return err
		}
		if result.HasUnseenConflicts {
			return reportUnseenConflicts(command, local.GetDirectory(), result, len(options.ResolvedPaths) > 0)
		} else if result.Synced == nil {
			return printSaveResult(command, result, *flags.asJSON)
		}
		warnAboutPreserved(command, result.Synced.Preserved)
		err = printSaveResult(command, result, *flags.asJSON) // a conflict, because the last attempt lost
		return &acknowledgedError{err, func() error { return markSyncReported(local.GetDirectory(), result.Synced) }}
	}
	return command
}

func (f *storeFlags) saveCheckout(
	local *checkout.Checkout, store *client.Client, cache *contentcache.Cache, options checkout.SaveOptions, rebases bool,
) (*checkout.SaveResult, error) {
	timeout := max(f.timeout, defaultWriteTimeout)
	if rebases {
		timeout += f.timeout // the last attempt gets the time of a single save
	}
	ctx, cancel := context.WithTimeout(f.command.Context(), timeout)
	defer cancel()
	if !rebases {
		return local.Save(ctx, store, options)
	}
	return local.SaveWithRebase(ctx, store, cache, options, time.Now().Add(f.timeout))
}

// reportUnseenConflicts prints result, and only then lets a later --resolved cover its conflicts.
func reportUnseenConflicts(command *cobra.Command, directory string, result *checkout.SaveResult, hasResolvedPaths bool) error {
	err := printSaveResult(command, result, false) // unresolved conflicts have no JSON form
	if hasResolvedPaths {
		err = fmt.Errorf("%w\n--resolved covers only conflicts that an earlier sync or save has listed; review these, and save again", err)
	}
	return &acknowledgedError{err, func() error {
		local, err := checkout.Open(directory)
		if err != nil {
			return err
		}
		return releaseCheckout(local, local.MarkSeen(result.Unresolved))
	}}
}

func reportRecoveredSave(command *cobra.Command, receipt *client.Receipt) {
	if receipt != nil {
		fmt.Fprintf(command.ErrOrStderr(), "cutlog: the interrupted save has status %s at position %d\n", receipt.Status, receipt.Position)
	}
}

func printSaveResult(command *cobra.Command, result *checkout.SaveResult, asJSON bool) error {
	warnAboutSkipped(command, result.Skipped)
	reportRecoveredSave(command, result.Recovered)
	warnAboutRenames(command, result.Renamed)
	for _, cause := range result.StopCauses {
		command.PrintErrf("cutlog: the rebase stopped at %s: %s\n", quoteText(cause.Path), cause.Reason)
	}
	if len(result.Unresolved) > 0 {
		return newCheckoutConflictError("nothing was saved, because conflicts are unresolved", result.Unresolved, nil)
	}
	receipt := cmp.Or(result.Receipt, result.Recovered)
	switch {
	case receipt == nil && asJSON:
		return printJSON(command, map[string]string{"status": "unchanged"})
	case receipt == nil:
		return printText(command, "nothing to save\n")
	}
	if result.Receipt != nil && receipt.Status == client.StatusApplied {
		for _, path := range result.DeletedPaths {
			command.PrintErrln("cutlog: deleted", quoteText(path))
		}
	}
	err := printReceipt(command, *receipt, asJSON)
	if errors.Is(err, errConflict) {
		return fmt.Errorf("%w\nyour edits are kept; run `cutlog sync` to merge, and save again", err)
	}
	return err
}
