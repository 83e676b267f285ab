package checkout

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/access/contentcache"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

// The backoff between two attempts of SaveWithRebase.
const minRebaseBackoff, maxRebaseBackoff = 10 * time.Millisecond, time.Second

// SaveWithRebase is Save, repeated after a Sync to the head while the change loses and that sync has no conflict.
// It starts no attempt after deadline. It stops if an asserted file has changed, because the user has not seen that version.
func (c *Checkout) SaveWithRebase(
	ctx context.Context, store *client.Client, cache *contentcache.Cache, options SaveOptions, deadline time.Time,
) (*SaveResult, error) {
	options.rebases = true
	for delays := retry.NewBackoff(minRebaseBackoff, maxRebaseBackoff); ; {
		result, err := c.Save(ctx, store, options)
		if err != nil {
			return result, err
		}
		lost := cmp.Or(result.Receipt, result.Recovered)
		if lost == nil || lost.Status == client.StatusApplied || len(result.Unresolved) > 0 || hasConflictAt(lost, options.AssertedPaths) {
			return result, nil
		}
		if delay := delays.NextBackOff(); time.Now().Add(delay).After(deadline) || !retry.Sleep(ctx, delay) {
			return result, nil
		}
		asserted, err := c.listAssertedVersions(options.AssertedPaths)
		if err != nil {
			return nil, err
		}
		head, err := store.GetHead(ctx)
		if err != nil {
			return nil, err
		}
		synced, err := c.Sync(ctx, store, cache, head.Position)
		if err != nil {
			return nil, err
		}
		var unwrittenPaths []string
		for _, omission := range slices.Concat(synced.Blocked, synced.Undecodable) {
			unwrittenPaths = append(unwrittenPaths, omission.Path)
		}
		current, err := c.listAssertedVersions(options.AssertedPaths)
		// A carried edit may have left the selected paths.
		if result.Unresolved = synced.Conflicts; err != nil || len(synced.Conflicts) > 0 || !maps.Equal(current, asserted) ||
			hasConflictAt(lost, unwrittenPaths) || len(options.Paths) > 0 && len(synced.Renamed) > 0 {
			return result, err
		}
	}
}

func hasConflictAt(receipt *client.Receipt, paths []string) bool {
	return slices.ContainsFunc(receipt.Conflicts, func(conflict change.Conflict) bool { return isSelected(conflict.Path, paths) })
}
