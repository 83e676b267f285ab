package checkout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/client"
)

// ChangePrefixes removes the prefixes at or below removed, and adds added. The checkout then counts as interrupted,
// until a Sync to position has written and deleted the files. It refuses to remove a local edit.
func (c *Checkout) ChangePrefixes(ctx context.Context, store *client.Client, added, removed []string, position uint64) error {
	if c.metadata.IsLazy && len(removed) > 0 {
		return errors.New("a mount always has the whole tree, so --remove does not apply")
	}
	previous := c.GetSettings().Prefixes
	next, err := c.computePrefixes(added, removed)
	if err != nil || slices.Equal(next, previous) {
		return err
	}
	if position != c.GetPosition() && position < max(c.metadata.LatestPosition, c.GetPosition()) {
		return fmt.Errorf("the prefixes cannot change on the way to an earlier position; run `cutlog sync --at %d` first", position)
	}
	if err := cmp.Or(c.checkSyncIsFinished(), c.VerifyHistory(ctx, store)); err != nil {
		return err
	}
	if err := c.checkLeavingPaths(ctx, removed, next); err != nil {
		return err
	}
	paths, err := listArrivingPaths(ctx, store.NewSnapshot(c.GetPosition()), previous, next)
	isExpired := errors.Is(err, client.ErrPositionExpired)
	if err != nil && !isExpired {
		return err
	}
	return c.updateState(func(state *transaction) (err error) {
		state.ComparesRecords = isExpired
		state.Prefixes, state.SyncTarget = encodePrefixes(next), new(state.Head)
		cursor := state.records.Cursor()
		for key, _ := cursor.First(); key != nil && len(removed) > 0; key, _ = cursor.Next() {
			if !isSelected(string(key), next) {
				paths = append(paths, string(key))
			}
		}
		slices.Sort(paths)
		for _, path := range paths {
			err = errors.Join(err, state.markUnaligned(path))
		}
		return err
	})
}

func encodePrefixes(prefixes []string) (encoded [][]byte) {
	for _, prefix := range prefixes {
		encoded = append(encoded, []byte(prefix))
	}
	return encoded
}

func (c *Checkout) computePrefixes(added, removed []string) ([]string, error) {
	previous := c.GetSettings().Prefixes
	for _, path := range removed {
		// The interrupted command may have removed it.
		if !slices.ContainsFunc(previous, func(prefix string) bool { return isAtOrBelow(prefix, path) }) && c.metadata.SyncTarget == nil {
			return nil, fmt.Errorf("%q is not one of the checkout's prefixes, which are %q; "+
				"to keep a part of a prefix, --remove that prefix and --add the part", path, previous)
		}
	}
	next := slices.Concat(slices.DeleteFunc(previous, func(prefix string) bool { return isSelected(prefix, removed) }), added)
	if len(next) == 0 {
		return nil, errors.New("a checkout needs a prefix; --add another path in the same command")
	}
	return normalizePrefixes(next)
}

// checkLeavingPaths refuses the local edits below removed that the prefixes next do not keep.
func (c *Checkout) checkLeavingPaths(ctx context.Context, removed, next []string) error {
	if len(removed) == 0 {
		return nil
	}
	changes, err := c.scanPaths(ctx, removed, nil)
	if err != nil {
		return err
	}
	var trackedPaths, newPaths []string
	isSavable := true
	for _, path := range listOmittedPaths(changes.Skipped, reasonDeferredDeletion) {
		changes.Files = append(changes.Files, LocalChange{Path: path, Conflict: ConflictDeletedLocally}) // no save accepts it here
	}
	for _, edit := range changes.Files {
		switch {
		case isSelected(edit.Path, next):
			continue
		case edit.isNewFile:
			newPaths = append(newPaths, edit.Path)
		default:
			trackedPaths = append(trackedPaths, edit.Path)
		}
		isSavable = isSavable && edit.Conflict == ""
	}
	paths := slices.Sorted(slices.Values(slices.Concat(trackedPaths, newPaths)))
	if len(paths) == 0 {
		return nil
	}
	advice := fmt.Sprintf("run `%s` to discard them", formatDiscardCommand(trackedPaths, newPaths))
	if isSavable {
		options := SaveOptions{Paths: paths, AllowDeletions: true}
		advice = fmt.Sprintf("run `cutlog save %s` to save them, or %s", formatSaveArguments(options), advice)
	}
	return fmt.Errorf("nothing was changed, because these unsaved edits would leave the checkout:%s\nin the checkout's root, %s",
		formatPathList(paths), advice)
}

// listArrivingPaths returns the files of snapshot that are inside the prefixes next, and outside previous.
func listArrivingPaths(ctx context.Context, snapshot client.Snapshot, previous, next []string) (paths []string, _ error) {
	for _, prefix := range next {
		if isSelected(prefix, previous) {
			continue
		}
		for entry, err := range snapshot.ListFiles(ctx, prefix) {
			if err != nil {
				return nil, err
			} else if !isSelected(entry.Path, previous) {
				paths = append(paths, entry.Path)
			}
		}
	}
	return paths, nil
}

// listPrefixUpdates returns an update for each prefix that is or was a file, if its record is not the version at position.
// A listing of differences covers only the paths below a prefix.
func (r *syncRun) listPrefixUpdates(ctx context.Context, position uint64) (map[string]update, error) {
	prefixes, updates := r.GetSettings().Prefixes, map[string]update{}
	if prefixes[0] == "" {
		return nil, nil
	}
	entries, err := r.store.NewSnapshot(position).StatFiles(ctx, prefixes)
	for _, entry := range entries {
		if base, err := r.loadRecord(entry.Path); err != nil {
			return nil, err
		} else if base.version != entry.Version {
			updates[entry.Path] = update{target: entry}
		}
	}
	return updates, err
}
