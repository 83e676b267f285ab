package checkout

import (
	"errors"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

const reasonDeferredDeletion = "its unsaved deletion applies after a sync to a position that has the file; `cutlog restore` discards it"

// deferDeletion keeps the unsaved deletion of path until a sync brings a file to newPath, which differs after a rename.
func (t *transaction) deferDeletion(path, newPath string, deleted record) error {
	if kind := t.getConflict(path); kind.needsResolvedFlag() && kind != ConflictRenamedInStore {
		deleted.sha256 = client.Hash{} // equal to no target, so that the conflict returns with the file
	}
	return t.Bucket(deletionsBucket).Put([]byte(newPath), codec.Append(nil, &deleted))
}

// setRenameConflict starts or ends ConflictRenamedInStore at path. One that continues is not reported again.
func (t *transaction) setRenameConflict(path string, isBlocked bool) error {
	switch hasConflict := t.getConflict(path) == ConflictRenamedInStore; {
	case isBlocked == hasConflict:
		return nil
	case isBlocked:
		return t.addUnreportedConflict(path, ConflictRenamedInStore, 0)
	}
	return t.setConflict(path, "")
}

// addDeferredDeletions lists a deferred deletion as an edit if it has ConflictRenamedInStore, and otherwise as an omission.
func (s *scanner) addDeferredDeletions(state *transaction) error {
	for _, path := range state.listDeferredDeletions(s.selectedPaths) {
		base, err := decodeRecord(state.Bucket(deletionsBucket).Get([]byte(path)))
		switch {
		case err != nil:
			return err
		case state.getConflict(path) != ConflictRenamedInStore:
			s.addSkipped(path, reasonDeferredDeletion)
		case s.lacksFile(path):
			s.addChange(LocalChange{Path: path, Kind: Deleted, base: base}, nil)
		}
	}
	return nil
}

// isRenameConflict reports whether edit deletes a path that the store lacks already, so that a save or a restore only discards it.
func isRenameConflict(edit LocalChange) bool { return edit.Conflict == ConflictRenamedInStore }

// discardRenameConflicts ends each printed ConflictRenamedInStore in resolvedPaths, with its deletion.
func (c *Checkout) discardRenameConflicts(resolvedPaths []string) error {
	if len(resolvedPaths) == 0 {
		return nil
	}
	return c.updateState(func(state *transaction) (err error) {
		for _, path := range state.listDeferredDeletions(resolvedPaths) {
			if state.getConflict(path) == ConflictRenamedInStore && !state.isUnseen(path) {
				err = errors.Join(err, state.Bucket(deletionsBucket).Delete([]byte(path)), state.setConflict(path, ""))
			}
		}
		return err
	})
}

// pruneDeferredDeletions forgets the deletions that the store has made too, up to the position of Head.
// Before LatestPosition it forgets none, because the deleted file may be one that the store added again.
func (t *transaction) pruneDeferredDeletions() error {
	if t.Head.Position < t.LatestPosition {
		return nil
	}
	for path, encoded := range t.readBucket(deletionsBucket) {
		if t.getConflict(path) == ConflictRenamedInStore {
			continue
		}
		deleted, err := decodeRecord([]byte(encoded))
		if err == nil && deleted.version <= t.Head.Position && !t.hasPathAtOrBelow(unalignedBucket, path) {
			err = t.Bucket(deletionsBucket).Delete([]byte(path))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listDeferredDeletions returns the sorted paths of deletionsBucket that are in selectedPaths, or all if that is empty.
func (t *transaction) listDeferredDeletions(selectedPaths []string) []string {
	paths := slices.Sorted(maps.Keys(t.readBucket(deletionsBucket)))
	return slices.DeleteFunc(paths, func(path string) bool { return len(selectedPaths) > 0 && !isSelected(path, selectedPaths) })
}

// discardDeferredDeletions deletes the entries of listDeferredDeletions, and returns their paths.
func (t *transaction) discardDeferredDeletions(selectedPaths []string) (paths []string, err error) {
	paths = t.listDeferredDeletions(selectedPaths)
	for _, path := range paths {
		err = errors.Join(err, t.Bucket(deletionsBucket).Delete([]byte(path)))
	}
	return paths, err
}
