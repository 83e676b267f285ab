package cli

import (
	"cmp"
	"fmt"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/access/contentcache"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/checkout"
)

func init() { registerCommand(groupDirectory, newSyncCommand) }

func newSyncCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "sync", Short: "Move the checkout to another position", Args: refuseArguments,
		Long: "Move the checkout forwards or backwards, and merge local edits into the new files.\nThe exit code is 3 if an edit conflicts.\n" +
			"A sync to an earlier position changes nothing, and exits with 1, if an edit would not survive the sync back.",
		Example: "  cutlog sync\n  cutlog sync --at import\n  cutlog sync --add go.mod --remove docs",
	}
	flags, at := addStoreFlags(command), addAtFlag(command)
	var added, removed []string
	command.Flags().StringArrayVar(&added, "add", nil, "also check out this `path`, a directory or a file; may be repeated")
	command.Flags().StringArrayVar(&removed, "remove", nil, "drop the prefixes at or below `path`, and delete their files; may be repeated")
	adoptsHistory := addAdoptHistoryFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		if err := resolvePathLists(&added, &removed); err != nil {
			return err
		}
		cache := flags.openOptionalCache()
		defer cache.Close()
		local, err := flags.openCheckout(checkout.Open)
		if err != nil {
			return err
		}
		defer local.Close()
		if *adoptsHistory {
			if err := flags.adoptHistory(local); err != nil {
				return err
			}
		}
		// The head is read afterwards, so that it includes an interrupted save.
		if err := flags.resolvePendingSave(local); err != nil {
			return err
		}
		store, positions, err := flags.openStore(*at)
		if err != nil {
			return err
		}
		defer store.Close()
		if err := checkCheckoutPrefixes(command, store, positions[0], added); err != nil {
			return err
		}
		if err := local.ChangePrefixes(command.Context(), store, added, removed, positions[0]); err != nil {
			return err
		}
		return flags.syncCheckout(local, store, cache, positions[0])
	}
	return command
}

func addAdoptHistoryFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("adopt-history", false, "continue on a restored cluster, if it has every version that this directory has")
}

func (f *storeFlags) adoptHistory(local *checkout.Checkout) error {
	store, _, err := f.openStore()
	if err != nil {
		return err
	}
	defer store.Close()
	return local.AdoptHistory(f.command.Context(), store)
}

// resolvePendingSave connects only if a save was interrupted.
func (f *storeFlags) resolvePendingSave(local *checkout.Checkout) error {
	if !local.HasPendingSave() {
		return nil
	}
	store, _, err := f.openStore()
	if err != nil {
		return err
	}
	defer store.Close()
	receipt, err := local.ResolvePendingSave(f.command.Context(), store)
	reportRecoveredSave(f.command, receipt)
	return err
}

// openContentCache returns nil if CUTLOG_CACHE_BYTES is 0.
func openContentCache() (*contentcache.Cache, error) {
	capacityBytes, err := strconv.ParseUint(cmp.Or(os.Getenv("CUTLOG_CACHE_BYTES"), strconv.Itoa(contentcache.DefaultCapacityBytes)), 10, 63)
	if err != nil {
		return nil, fmt.Errorf("CUTLOG_CACHE_BYTES is %q, expected a number of bytes without a unit", os.Getenv("CUTLOG_CACHE_BYTES"))
	}
	if capacityBytes == 0 {
		return nil, nil
	}
	directory, err := contentcache.GetDefaultDirectory()
	if err != nil {
		return nil, err
	}
	return contentcache.Open(directory, capacityBytes)
}

// openOptionalCache returns nil, with a warning, if the content cache does not open.
// It must precede openCheckout: the cache may be inside a mount, which creates no file while a command holds its lock.
func (f *storeFlags) openOptionalCache() *contentcache.Cache {
	cache, err := openContentCache()
	if err != nil {
		fmt.Fprintf(f.command.ErrOrStderr(), "cutlog: continuing without the content cache: %v\n", err)
	}
	return cache
}

func (f *storeFlags) syncCheckout(local *checkout.Checkout, store *client.Client, cache *contentcache.Cache, position uint64) error {
	result, err := local.Sync(f.command.Context(), store, cache, position)
	if err := releaseCheckout(local, err); err != nil {
		return err
	}
	warnAboutSkipped(f.command, result.Skipped)
	warnAboutSkipped(f.command, result.Undecodable)
	warnAboutSkipped(f.command, result.Withheld)
	warnAboutPreserved(f.command, result.Preserved)
	warnAboutRenames(f.command, result.Renamed)
	if *f.asJSON {
		err = printJSON(f.command, map[string]any{
			"from": result.From, "position": result.To, "written": result.WrittenCount, "deleted": result.DeletedCount,
			"merged": mapSlice(result.MergedPaths, change.NewJSONPath), "conflicts": mapSlice(result.Conflicts, newConflictNote),
			"blocked": mapSlice(result.Blocked, newOmissionNote), "skipped": mapSlice(result.Skipped, newOmissionNote),
			"preserved": mapSlice(result.Preserved, newOmissionNote), "withheld": mapSlice(result.Withheld, newOmissionNote),
			"undecodable": mapSlice(result.Undecodable, newOmissionNote),
			"renamed": mapSlice(result.Renamed, func(rename checkout.Rename) map[string]change.JSONPath {
				return map[string]change.JSONPath{"from": change.NewJSONPath(rename.From), "to": change.NewJSONPath(rename.To)}
			}),
		})
	} else {
		err = printText(f.command, "at position %d: %d written, %d deleted, %d merged\n",
			result.To, result.WrittenCount, result.DeletedCount, len(result.MergedPaths))
	}
	if err != nil {
		return err
	}
	err = newCheckoutConflictError("every other file is up to date", result.Conflicts, result.Blocked)
	if err == nil && len(result.Undecodable) > result.RedactedCount {
		err = apierror.New(apierror.UndecodableContent,
			"files that do not decode were not written (%d); every other file is up to date", len(result.Undecodable))
	} else if err == nil && result.RedactedCount > 0 {
		err = apierror.New(apierror.ContentRedacted,
			"files whose versions were redacted were not written (%d); every other file is up to date", result.RedactedCount)
	}
	if len(result.Conflicts)+len(result.Preserved)+len(result.Renamed) == 0 {
		return err
	}
	if err == nil {
		return markSyncReported(local.GetDirectory(), result)
	}
	return &acknowledgedError{err, func() error { return markSyncReported(local.GetDirectory(), result) }}
}

// markSyncReported must follow the output, so that a kill can repeat a report but not lose it.
func markSyncReported(directory string, result *checkout.SyncResult) error {
	local, err := checkout.Open(directory)
	if err != nil {
		return err
	}
	return releaseCheckout(local, local.MarkReported(result))
}

// acknowledgedError is an error for which Run calls acknowledge after it has printed it.
type acknowledgedError struct {
	error
	acknowledge func() error
}

func (e *acknowledgedError) Unwrap() error { return e.error }
