package checkout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/access/contentcache"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/checkout/deferredread"
	"github.com/civet-labs/cutlog/internal/tools/checkout/storedtree"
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
	// deletedBase is the path's entry in deletionsBucket.
	deletedBase fileState
	// isBeforeLatest means that the checkout has synced or saved a position after the target's.
	isBeforeLatest bool
	// carried is set in the two updates that move a local edit along a rename.
	carried *carriedEdit

	action action
	// signature is set only if the local file now equals the target.
	signature signature
	conflict  ConflictKind
	// localHash is the SHA-256 of the local file if conflict is ConflictDeletedInStore.
	localHash client.Hash
	// isLocalEqual means that the local file equaled the target before the sync.
	isLocalEqual bool
	// blockReason, if set, says why the base has to stay as it is.
	blockReason string
	// isRedacted means that the cause of actionAwaitRepair is a redaction of the target.
	isRedacted bool
	// replacement is set if the tree has to change. The signatures are those of its two files.
	replacement                        *replacement
	stagedSignature, replacedSignature signature
}

// keepsState reports whether the update changes at most the version.
func (u *update) keepsState() bool { return u.base.fileState == getEntryState(&u.target) }

func compareUpdates(left, right update) int {
	return strings.Compare(left.target.Path, right.target.Path)
}

func (u *update) buildRecord() record {
	return record{getEntryState(&u.target), u.target.Version, u.signature}
}

// applyBatch applies updates, which are sorted by path, and records the results.
func (r *syncRun) applyBatch(ctx context.Context, updates []update) (err error) {
	if len(updates) == 0 {
		return nil
	}
	deletions, writes, err := r.classifyUpdates(updates)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.discardUnusedStagedFiles()) }()
	changed := slices.DeleteFunc(slices.Concat(deletions, writes), (*update).keepsState)
	// The batch after a full one may have writes.
	if len(updates) >= maxBatchPaths || len(changed) > len(deletions) {
		if err := r.checkFileCreation(); err != nil {
			return err
		}
	}
	if !r.wasEmpty {
		if err := r.recordFormerRules(changed); err != nil {
			return err
		}
	}
	if r.withheld, err = loadWithheldSet(r.Checkout); err != nil {
		return err
	}
	// Deletions come first: a file may become a directory, or the reverse.
	if err := r.processUpdates(ctx, deletions, r.deleteFile); err != nil {
		return err
	}
	if err := r.installStagedFiles(ctx, deletions); err != nil {
		return err
	}
	r.aliases = r.newAliasDetector()
	r.stagedTree = r.selectStagedTree()
	defer func() { r.stagedTree = "" }()
	if err := r.processChunks(ctx, writes, r.writeChunk); err != nil {
		return err
	}
	if err := r.installStagedFiles(ctx, writes); err != nil {
		return err
	}
	// Pruning comes last, so that a directory whose only file is renamed keeps its inode.
	if err := r.pruneAfterUpdates(changed); err != nil {
		return err
	}
	if err := r.flushUpdates(changed); err != nil {
		return err
	}
	return r.commitBatch(updates)
}

func (r *syncRun) pruneAfterUpdates(updates []*update) error {
	var deletedPaths []string
	newModes := map[string]client.Mode{}
	for _, current := range updates {
		if getEntryState(&current.target).isAbsent() {
			deletedPaths = append(deletedPaths, current.target.Path)
		}
		// A submodule with a deferred deletion must not retain the directory that the batch has emptied.
		if current.blockReason == "" && current.deletedBase.isAbsent() {
			newModes[current.target.Path] = current.target.Mode
		}
	}
	return r.pruneDirectories(deletedPaths, newModes)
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
			key := []byte(current.target.Path)
			deleted, err := decodeRecord(state.Bucket(deletionsBucket).Get(key))
			if err != nil {
				return err
			}
			current.deletedBase = deleted.fileState
			current.isBeforeLatest = r.isBeforeLatest() || r.target.Position < current.base.version
			switch target := getEntryState(&current.target); {
			case current.keepsState():
				current.signature = current.base.signature
				// The hash is only what the writer declared, so the version is read to show that it decodes.
				if current.target.Version != current.base.version || string(state.Bucket(unalignedBucket).Get(key)) == undecodableBase {
					writes = append(writes, current)
				}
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
	stagingCursor := localfs.NewCursor(r.root)
	defer stagingCursor.Close()
	for index, current := range chunk {
		if current.action == actionAwaitRepair || current.keepsState() {
			continue
		}
		if err := r.writeFile(ctx, cursor, stagingCursor, current, contents[index]); err != nil {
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
	var missingPaths []string
	for index, current := range chunk {
		var isCached bool
		if contents[index], isCached = r.findCachedContent(&current.target); !isCached {
			missingEntries, missingIndexes = append(missingEntries, current.target), append(missingIndexes, index)
			missingPaths = append(missingPaths, current.target.Path)
		}
	}
	if len(missingEntries) == 0 {
		return contents, nil
	}
	downloads, err := deferredread.ReadOnce(ctx, "targets "+strings.Join(missingPaths, "\x00"), func(ctx context.Context) ([]download, error) {
		return r.downloadContents(ctx, missingEntries)
	})
	for index, downloaded := range downloads {
		if contents[missingIndexes[index]] = downloaded.content; downloaded.decodeError != nil {
			skipped := chunk[missingIndexes[index]]
			skipped.isRedacted = errors.Is(downloaded.decodeError, client.ErrContentRedacted)
			skipped.action, skipped.blockReason = actionAwaitRepair, apierror.From(downloaded.decodeError).Message
		}
	}
	return contents, err
}

func (r *syncRun) findCachedContent(entry *client.Entry) (_ []byte, isCached bool) {
	if r.lazy != nil {
		if content, isCached := r.lazy.contents.Load(entry.Path); isCached {
			return content.([]byte), true
		}
	}
	return r.cache.ReadContent(storedtree.MakeCacheKey(r.store, entry), entry.Size)
}

// download is the content of an entry, or the reason why it does not decode.
type download struct {
	content     []byte
	decodeError error
}

func (r *syncRun) downloadContents(ctx context.Context, entries []client.Entry) (downloads []download, _ error) {
	items := make([]contentcache.Item, 0, len(entries))
	skipEntry := func(_ client.Entry, err error) { downloads = append(downloads, download{decodeError: err}) }
	for file, err := range r.store.ReadDecodableEntries(ctx, slices.Values(entries), skipEntry) {
		if err != nil {
			return nil, err
		}
		downloads = append(downloads, download{content: file.Content})
		items = append(items, contentcache.Item{Key: storedtree.MakeCacheKey(r.store, &file.Entry), Content: file.Content})
	}
	r.cache.AddItems(items)
	return downloads, nil
}

func (r *syncRun) commitBatch(updates []update) error {
	now, err := r.readFileSystemClock()
	if r.commitTime = now; now == 0 && err == nil && r.lazy == nil {
		r.commitTime, err = r.touchClockFile()
	}
	if err != nil {
		return err
	}
	return r.updateState(func(state *transaction) error {
		state.SyncTarget = new(r.target)
		unaligned := state.Bucket(unalignedBucket)
		for index := range updates {
			current := &updates[index]
			if current.blockReason != "" {
				if err := state.commitBlockedUpdate(current); err != nil {
					return err
				}
				continue
			}
			current.signature = current.signature.discardIfRacy(now)
			if err := r.commitUpdate(state, current); err != nil {
				return err
			}
			err := unaligned.Delete([]byte(current.target.Path))
			// Without a record, the path would be lazy at Head. It stays claimed until Head moves.
			if r.lazy != nil && current.target.Version == 0 {
				err = errors.Join(err, state.markUnaligned(current.target.Path))
			}
			if err != nil {
				return err
			}
		}
		return state.clearBucket(stagedBucket)
	})
}

func (t *transaction) commitBlockedUpdate(blocked *update) error {
	path := blocked.target.Path
	if t.IsLazy && blocked.action == actionAwaitRepair && blocked.base.isAbsent() && blocked.deletedBase.isAbsent() {
		return t.Bucket(unalignedBucket).Put([]byte(path), []byte(unreadableTarget))
	}
	if !blocked.keepsState() {
		return t.markUnaligned(path)
	}
	// The base has the content that the undecodable version declares. With that version, a save can repair it.
	return errors.Join(t.replaceRecord(path, new(blocked.buildRecord())), t.Bucket(unalignedBucket).Put([]byte(path), []byte(undecodableBase)))
}

func (r *syncRun) commitUpdate(state *transaction, applied *update) error {
	path := applied.target.Path
	switch {
	case applied.conflict == ConflictDeletedInStore:
		err := state.addFileLabel(path, applied.localHash)
		if !r.withheld.rules.isExcluded(path, false) {
			err = errors.Join(err, state.Bucket(newlyIgnoredBucket).Put([]byte(path), []byte(excludableConflict)))
		}
		if err != nil {
			return err
		}
		fallthrough
	case applied.conflict != "":
		if err := state.addUnreportedConflict(path, applied.conflict, applied.target.Version); err != nil {
			return err
		}
	case applied.isLocalEqual:
		if err := state.resolveConflict(path, applied.target.SHA256); err != nil {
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
	return errors.Join(state.setRecord(path, applied.base.fileState, &next), r.recordReplacedBase(state, applied))
}
