package checkout

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/access/contentcache"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// A chunk is one worker's content request and its run of neighbouring files.
const (
	minChunkPaths = 16
	maxChunkPaths = 256
	maxChunkBytes = 4 << 20
)

// action is what a sync did to a local file.
type action uint8

const (
	actionKeep action = iota
	actionWrite
	actionDelete
	actionMerge
	actionSkip
	// actionAwaitRepair leaves a path whose target does not decode.
	actionAwaitRepair
)

// update moves one path from its base to its target.
type update struct {
	// target has version 0 if the file is absent.
	target client.Entry
	base   record

	action action
	// signature is set only if the local file now equals the target.
	signature signature
	conflict  ConflictKind
	// blockReason, if set, says why the base has to stay as it is.
	blockReason string
	// replacement is set if a staged file is to replace the local file, which had replacedSignature.
	replacement       *replacement
	replacedSignature signature
}

func (u *update) buildRecord() record {
	return record{getEntryState(&u.target), u.target.Version, u.signature}
}

// applyBatch applies updates, which are sorted by path, and records the results.
func (r *syncRun) applyBatch(ctx context.Context, updates []update) error {
	if len(updates) == 0 {
		return nil
	}
	deletions, writes, err := r.classifyUpdates(updates)
	if err != nil {
		return err
	}
	if r.metadata.SyncTarget == nil {
		if err := r.updateState(func(state *transaction) error { state.SyncTarget = &r.target; return nil }); err != nil {
			return err
		}
	}
	if err := r.resetStagingDirectory(); err != nil {
		return err
	}
	if r.isResumed {
		if err := r.recoverRemovedFiles(updates); err != nil {
			return err
		}
	}
	changed := slices.Concat(deletions, writes)
	if !r.wasEmpty {
		if err := r.recordFormerRules(changed); err != nil {
			return err
		}
	}
	if r.formerRules, _, err = r.loadLocalRules(); err != nil {
		return err
	}
	// Deletions come first: a file may become a directory, or the reverse.
	if err := r.processUpdates(ctx, deletions, r.deleteFile); err != nil {
		return err
	}
	if err := r.pruneDirectories(deletions); err != nil {
		return err
	}
	if err := r.processChunks(ctx, writes, r.writeChunk); err != nil {
		return err
	}
	if err := r.installStagedFiles(ctx, writes); err != nil {
		return err
	}
	if err := r.flushUpdates(changed); err != nil {
		return err
	}
	return r.commitBatch(updates)
}

// flushUpdates must precede the commit of the updates' records. A file that is less
// durable than its record would pass for a local edit after a power loss.
func (c *Checkout) flushUpdates(updates []*update) error {
	var paths []string
	for _, current := range updates {
		if current.blockReason == "" {
			paths = append(paths, current.target.Path)
		}
	}
	return localfs.FlushPaths(c.root, paths)
}

// classifyUpdates loads the bases, and returns the updates that need work in the directory.
func (r *syncRun) classifyUpdates(updates []update) (deletions, writes []*update, err error) {
	err = r.viewState(func(state *transaction) (err error) {
		for index := range updates {
			current := &updates[index]
			if err := change.ValidatePath(current.target.Path); err != nil {
				return err
			}
			if current.base, err = state.getRecord(current.target.Path); err != nil {
				return err
			}
			switch target := getEntryState(&current.target); {
			case target == current.base.fileState:
				current.signature = current.base.signature
			case isReservedPath(current.target.Path):
				current.action, current.blockReason = actionSkip, "the name "+localfs.StateDirectory+" is reserved for a checkout's state"
			case target.isAbsent():
				deletions = append(deletions, current)
			default:
				writes = append(writes, current)
			}
		}
		return nil
	})
	return deletions, writes, err
}

// processChunks splits updates into chunks and processes them in parallel.
func (r *syncRun) processChunks(
	ctx context.Context, updates []*update, process func(context.Context, *localfs.Cursor, []*update) error,
) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	pathLimit := min(max(len(updates)/workerCount, minChunkPaths), maxChunkPaths)
	for len(updates) > 0 && groupContext.Err() == nil {
		count := 0
		for chunkBytes := uint64(0); count < min(pathLimit, len(updates)) && chunkBytes < maxChunkBytes; count++ {
			chunkBytes += updates[count].target.Size
		}
		chunk := updates[:count]
		updates = updates[count:]
		group.Go(func() error {
			cursor := localfs.NewCursor(r.root)
			defer cursor.Close()
			return process(groupContext, cursor, chunk)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func (r *syncRun) processUpdates(ctx context.Context, updates []*update, process func(*localfs.Cursor, *update) error) error {
	return r.processChunks(ctx, updates, func(_ context.Context, cursor *localfs.Cursor, chunk []*update) error {
		for _, current := range chunk {
			if err := process(cursor, current); err != nil {
				return fmt.Errorf("update %q: %w", current.target.Path, err)
			}
		}
		return nil
	})
}

func (r *syncRun) writeChunk(ctx context.Context, cursor *localfs.Cursor, chunk []*update) error {
	contents, err := r.fetchContents(ctx, chunk)
	if err != nil {
		return err
	}
	for index, current := range chunk {
		if current.action == actionAwaitRepair {
			continue
		}
		if err := r.writeFile(ctx, cursor, current, contents[index]); err != nil {
			return fmt.Errorf("update %q: %w", current.target.Path, err)
		}
	}
	return nil
}

// fetchContents returns the targets' contents. The cache and the client both verify them.
func (r *syncRun) fetchContents(ctx context.Context, chunk []*update) ([][]byte, error) {
	contents := make([][]byte, len(chunk))
	var missingEntries []client.Entry
	var missingIndexes []int
	for index, current := range chunk {
		var isCached bool
		if contents[index], isCached = r.cache.ReadContent(r.makeCacheKey(&current.target), current.target.Size); !isCached {
			missingEntries, missingIndexes = append(missingEntries, current.target), append(missingIndexes, index)
		}
	}
	items := make([]contentcache.Item, 0, len(missingEntries))
	skipEntry := func(_ client.Entry, err error) {
		skipped := chunk[missingIndexes[0]]
		skipped.action, skipped.blockReason, missingIndexes = actionAwaitRepair, apierror.From(err).Message, missingIndexes[1:]
	}
	for file, err := range r.store.ReadDecodableEntries(ctx, slices.Values(missingEntries), skipEntry) {
		if err != nil {
			return nil, err
		}
		contents[missingIndexes[0]], missingIndexes = file.Content, missingIndexes[1:]
		items = append(items, contentcache.Item{Key: r.makeCacheKey(&file.Entry), Content: file.Content})
	}
	r.cache.AddItems(items)
	return contents, nil
}

// makeCacheKey names the version, because content with its declared hash does not show that it decodes.
func (r *syncRun) makeCacheKey(entry *client.Entry) contentcache.Key {
	return contentcache.NewKey(fmt.Appendln(nil, r.store.GetHistoryID(), entry.Version, entry.Path), entry.SHA256)
}

func (r *syncRun) commitBatch(updates []update) error {
	now, err := r.readFileSystemClock()
	if err != nil {
		return err
	}
	return r.updateState(func(state *transaction) error {
		unaligned := state.Bucket(unalignedBucket)
		for index := range updates {
			current := &updates[index]
			if current.blockReason != "" {
				if err := state.markUnaligned(current.target.Path); err != nil {
					return err
				}
				continue
			}
			current.signature = current.signature.discardIfRacy(now)
			if err := r.commitUpdate(state, current); err != nil {
				return err
			}
			if err := unaligned.Delete([]byte(current.target.Path)); err != nil {
				return err
			}
		}
		return state.clearBucket(stagedBucket)
	})
}

func (r *syncRun) commitUpdate(state *transaction, applied *update) error {
	path := applied.target.Path
	switch {
	case applied.conflict != "":
		r.result.Conflicts = append(r.result.Conflicts, Conflict{path, applied.conflict})
		if err := state.setConflict(path, applied.conflict); err != nil {
			return err
		}
	case applied.action == actionWrite:
		r.result.WrittenCount++
	case applied.action == actionDelete:
		r.result.DeletedCount++
	case applied.action == actionMerge:
		r.result.MergedPaths = append(r.result.MergedPaths, path)
	}
	next := applied.buildRecord()
	return state.setRecord(path, applied.base.fileState, &next)
}
