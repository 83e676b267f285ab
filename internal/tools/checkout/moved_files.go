package checkout

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/linediff"
	"github.com/civet-labs/cutlog/internal/tools/checkout/deferredread"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// recordMovedFiles gives ConflictDeletedInStore to each new file with at least half of the content of one that both sides have deleted.
// A save of it would undo the store's deletion.
func (p *preflight) recordMovedFiles(ctx context.Context, deletedBases map[string]record, renames map[string]client.Entry) error {
	deleted, err := p.findDeletedContents(ctx, deletedBases, renames)
	if err != nil || len(deleted) == 0 {
		return err
	}
	loadIndex := sync.OnceValues(func() (*linediff.SimilarityIndex, error) { return p.loadDeletedIndex(ctx, deleted) })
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
			local, err := inspectPath(cursor, path, &record{})
			_, isMoved := deleted[local.sha256]
			if err == nil && !isMoved {
				index, err := loadIndex()
				if err != nil {
					return err
				}
				isMoved = index.HasSimilarText(local.content)
			}
			if isMoved {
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

// loadDeletedIndex omits a content that cannot be read.
func (p *preflight) loadDeletedIndex(ctx context.Context, deleted map[client.Hash]fileVersion) (*linediff.SimilarityIndex, error) {
	key := fmt.Sprintln("deleted contents", deleted)
	return deferredread.Read(ctx, key, func(ctx context.Context) (*linediff.SimilarityIndex, error) {
		var mutex sync.Mutex
		index := new(linediff.SimilarityIndex)
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(workerCount)
		for _, base := range deleted {
			group.Go(func() error {
				file, err := p.store.ReadVersion(ctx, base.path, base.version)
				mutex.Lock()
				defer mutex.Unlock()
				if index.AddText(file.Content); apierror.IsUnreadable(err) || isRemovedFromStore(err) {
					return nil
				}
				return err
			})
		}
		return index, group.Wait()
	})
}

// findDeletedContents returns, by hash, those deletedBases that the store has deleted too, without a rename.
// It omits the empty content, and any that another tracked file has, because a new file with that may be a copy.
func (p *preflight) findDeletedContents(
	ctx context.Context, deletedBases map[string]record, renames map[string]client.Entry,
) (map[client.Hash]fileVersion, error) {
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
	deleted := map[client.Hash]fileVersion{}
	for _, target := range targets {
		if hash := deletedBases[target.Path].sha256; target.Version == 0 && hash != (client.Hash{}) && hash != sha256.Sum256(nil) {
			deleted[hash] = fileVersion{target.Path, deletedBases[target.Path].version}
		}
	}
	return deleted, p.viewState(func(state *transaction) error {
		return state.records.ForEach(func(path, encoded []byte) error {
			base, err := decodeRecord(encoded)
			if _, isDeleted := deleted[base.sha256]; isDeleted && !p.isRemoved[string(path)] {
				delete(deleted, base.sha256)
			}
			return err
		})
	})
}
