package checkout

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/access/contentcache"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

// SaveWithRebase is Save, repeated after a Sync to the head while the change loses and that sync leaves it whole.
// It waits for a turn before each sync, but not beyond deadline.
// It never syncs an asserted file, because the user has not seen that version.
func (c *Checkout) SaveWithRebase(
	ctx context.Context, store *client.Client, cache *contentcache.Cache, options SaveOptions, deadline time.Time,
) (*SaveResult, error) {
	options.rebases = true
	assertedPaths, err := c.listAssertedPaths(options)
	if err != nil {
		return nil, err
	}
	var renamed []Rename
	turnContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for pacer := store.NewRetryPacer(); ; {
		result, err := c.Save(ctx, store, options)
		if err != nil {
			return result, err
		}
		result.Renamed = renamed
		lost := cmp.Or(result.Receipt, result.Recovered)
		if lost == nil || lost.Status == client.StatusApplied || len(result.Unresolved) > 0 || hasConflictAt(lost, assertedPaths) {
			return result, nil
		}
		if c.UnlockMount(); pacer.WaitForTurn(turnContext, *lost) != nil {
			for _, conflict := range lost.Conflicts[:min(1, len(lost.Conflicts))] {
				result.StopCauses = []Omission{{conflict.Path, "every attempt lost until --timeout ended"}}
			}
			return result, ctx.Err()
		}
		head, err := store.GetHead(ctx)
		if err != nil {
			return nil, err
		}
		result.StopCauses, err = c.findFailedAssertions(ctx, store, head.Position, options)
		if err != nil || len(result.StopCauses) > 0 {
			return result, err
		}
		synced, err := c.syncIncluding(ctx, store, cache, head.Position, options.IncludedPaths)
		if err != nil {
			return nil, err
		}
		renamed = synced.Renamed
		result.Renamed, result.StopCauses = renamed, listStopCauses(synced, lost, options.Paths)
		if result.Unresolved, _, err = c.listUnresolved(synced.Conflicts, options.ResolvedPaths); err != nil {
			return nil, err
		}
		if len(result.Unresolved)+len(result.StopCauses) > 0 {
			result.Synced = synced
			return result, nil
		}
		options.hasCheckedPaths = options.hasCheckedPaths || result.Receipt != nil
	}
}

// checkRebaseIsComplete refuses a rebase that omits a newly ignored file, because the sync of a killed rebase may have ignored it.
func checkRebaseIsComplete(options SaveOptions, changes *LocalChanges) error {
	paths := listOmittedPaths(changes.Skipped, reasonNewlyIgnored)
	if !options.rebases || len(paths) == 0 {
		return nil
	}
	return fmt.Errorf("%s was an unsaved edit until a rule that ignores it arrived; %s",
		gitformat.QuotePath(paths[0]), formatInclusionAdvice(paths, options, changes.rules.excludes))
}

// listStopCauses returns the paths for which the next attempt would lose like lost, or would lack a part of that change.
func listStopCauses(synced *SyncResult, lost *client.Receipt, selectedPaths []string) (causes []Omission) {
	for _, unwritten := range slices.Concat(synced.Blocked, synced.Undecodable, synced.Skipped) {
		if hasConflictAt(lost, []string{unwritten.Path}) {
			causes = append(causes, Omission{unwritten.Path, "it was not written, because " + unwritten.Reason})
		}
	}
	for _, omission := range synced.Withheld {
		// A withheld path was ignored, so it was no part of the change.
		if omission.Reason != reasonWithheld && (len(selectedPaths) == 0 || overlapsSelection(omission.Path, selectedPaths)) {
			causes = append(causes, omission)
		}
	}
	for _, rename := range synced.Renamed {
		if rename.crossesSelection(selectedPaths) {
			causes = append(causes, Omission{rename.From, "its edit has moved into or out of the paths to save"})
		}
	}
	return causes
}

// hasConflictAt also accepts a conflict above one of paths, as of a path_collision.
func hasConflictAt(receipt *client.Receipt, paths []string) bool {
	return slices.ContainsFunc(receipt.Conflicts, func(conflict change.Conflict) bool { return overlapsSelection(conflict.Path, paths) })
}
