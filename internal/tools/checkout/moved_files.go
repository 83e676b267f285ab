package checkout

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/checkout/deferredread"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// recordMovedFiles gives ConflictDeletedInStore to each new file with the content of one that both sides have deleted.
// A save of it would undo the store's deletion.
func (p *preflight) recordMovedFiles(ctx context.Context, deletedBases map[string]record, renames map[string]client.Entry) error {
	isDeleted, err := p.findDeletedContents(ctx, deletedBases, renames)
	if err != nil || len(isDeleted) == 0 {
		return err
	}
	cursor := localfs.NewCursor(p.root)
	defer cursor.Close()
	entries, err := listEntries(cursor, "")
	if err != nil {
		return err
	}
	var movedPaths []string
	for _, entry := range entries {
		if isRepositoryName(entry.Name()) {
			continue
		}
		paths, err := p.listUnsavedFiles(entry.Name())
		if err := ignoreUnreadable(err); err != nil {
			return err
		}
		err = p.viewState(func(state *transaction) error {
			paths = slices.DeleteFunc(paths, func(path string) bool { return state.isTracked(path) || state.getConflict(path) != "" })
			return nil
		})
		if err != nil {
			return err
		}
		for _, path := range paths {
			// A file that cannot be read cannot be saved either.
			if local, err := inspectPath(cursor, path, &record{}); err == nil && isDeleted[local.sha256] {
				movedPaths = append(movedPaths, path)
			}
		}
	}
	if len(movedPaths) == 0 {
		return nil
	}
	return p.updateState(func(state *transaction) (err error) {
		state.SyncTarget = new(p.target)
		for _, path := range movedPaths {
			err = errors.Join(err, state.addUnreportedConflict(path, ConflictDeletedInStore, 0))
		}
		return err
	})
}

// findDeletedContents returns the hashes of those deletedBases that the store has deleted too, without a rename.
// It omits the empty content, and any that another tracked file has, because a new file with that may be a copy.
func (p *preflight) findDeletedContents(
	ctx context.Context, deletedBases map[string]record, renames map[string]client.Entry,
) (map[client.Hash]bool, error) {
	paths := slices.DeleteFunc(slices.Sorted(maps.Keys(deletedBases)), func(path string) bool {
		return renames[path].Version != 0 || p.isDeletionBlocked[path] || !deletedBases[path].isRegular()
	})
	if len(paths) == 0 || p.isBeforeLatest() {
		return nil, nil
	}
	key := fmt.Sprintln("deleted", p.target.Position, paths)
	targets, err := deferredread.Read(ctx, key, func(ctx context.Context) ([]client.Entry, error) {
		return p.store.NewSnapshot(p.target.Position).StatFiles(ctx, paths)
	})
	if err != nil {
		return nil, err
	}
	isDeleted := map[client.Hash]bool{}
	for _, target := range targets {
		if hash := deletedBases[target.Path].sha256; target.Version == 0 && hash != (client.Hash{}) && hash != sha256.Sum256(nil) {
			isDeleted[hash] = true
		}
	}
	return isDeleted, p.viewState(func(state *transaction) error {
		return state.records.ForEach(func(path, encoded []byte) error {
			base, err := decodeRecord(encoded)
			if isDeleted[base.sha256] && !p.isRemoved[string(path)] {
				delete(isDeleted, base.sha256)
			}
			return err
		})
	})
}
