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
	if kind := t.getConflict(path); kind != "" && kind != ConflictMarkers {
		deleted.sha256 = client.Hash{} // equal to no target, so that the conflict returns with the file
	}
	return t.Bucket(deletionsBucket).Put([]byte(newPath), codec.Append(nil, &deleted))
}

// pruneDeferredDeletions forgets the deletions that the store has made too, up to the position of Head.
// Before LatestPosition it forgets none, because the deleted file may be one that the store added again.
func (t *transaction) pruneDeferredDeletions() error {
	if t.Head.Position < t.LatestPosition {
		return nil
	}
	for path, encoded := range t.readBucket(deletionsBucket) {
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
