package checkout

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/linediff"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// A program may read a file before a sync, and write it afterwards. A plain checkout sees no reads, so it remembers the replaced base,
// and makes a conflict of an edit that may derive from it (journal/bugs/edit-across-a-sync-undid-it.md).

const (
	// replacedBaseLifetime is how long a replacedBase stays if its file has no edit.
	replacedBaseLifetime = time.Hour
	// maxClockTick bounds the wait for the file system's clock.
	maxClockTick = 20 * time.Millisecond
)

// replacedBase is the base that a path had before a sync.
type replacedBase struct {
	fileState
	version uint64
	// installed and inode describe the file that the sync wrote.
	installed fileState
	inode     uint64
	// commitTime is syncRun.commitTime, or 0 if that is unknown. unixSeconds is the process's clock.
	commitTime, unixSeconds uint64
}

// Code implements codec.Value.
func (b *replacedBase) Code(c *codec.Coder) {
	b.fileState.Code(c)
	codec.Uint(c, &b.version)
	b.installed.Code(c)
	codec.Uint(c, &b.inode)
	codec.Uint(c, &b.commitTime)
	codec.Uint(c, &b.unixSeconds)
}

// putReplacedBase deletes the entry of path unless replaced is a regular file of a plain checkout.
func (t *transaction) putReplacedBase(path string, replaced *replacedBase) error {
	if t.IsLazy || !replaced.isRegular() {
		return t.Bucket(replacedBucket).Delete([]byte(path))
	}
	replaced.unixSeconds = uint64(time.Now().Unix())
	return t.Bucket(replacedBucket).Put([]byte(path), codec.Append(nil, replaced))
}

func (r *syncRun) recordReplacedBase(state *transaction, applied *update) error {
	var replaced replacedBase
	if applied.keepsState() {
		return nil
	} else if written := applied.replacement; written != nil && applied.conflict == "" && !applied.isBeforeLatest {
		replaced = replacedBase{applied.base.fileState, applied.base.version, written.staged, written.stagedInode, r.commitTime, 0}
	}
	return state.putReplacedBase(applied.target.Path, &replaced)
}

// finishReplacedBases forgets the expired bases of unedited files. When it returns, a new file is younger than r.commitTime.
func (r *syncRun) finishReplacedBases(now time.Time) error {
	cursor := localfs.NewCursor(r.root)
	defer cursor.Close()
	var expiredPaths []string
	var needsTick bool
	err := r.viewState(func(state *transaction) error {
		return state.Bucket(replacedBucket).ForEach(func(path, encoded []byte) error {
			var replaced replacedBase
			if err := codec.Decode(encoded, &replaced); err != nil || now.Sub(time.Unix(int64(replaced.unixSeconds), 0)) < replacedBaseLifetime {
				needsTick = needsTick || replaced.commitTime == r.commitTime
				return err
			}
			base, err := state.getRecord(string(path))
			if local, err := inspectPath(cursor, string(path), &base); err == nil && local.fileState == base.fileState {
				expiredPaths = append(expiredPaths, string(path))
			}
			return err
		})
	})
	for start := time.Now(); needsTick && time.Since(start) < maxClockTick; {
		if timestamp, err := r.touchClockFile(); err != nil || timestamp > r.commitTime {
			break
		}
		time.Sleep(time.Millisecond)
	}
	if err != nil || len(expiredPaths) == 0 {
		return err
	}
	return r.updateState(func(state *transaction) (err error) {
		for _, path := range expiredPaths {
			err = errors.Join(err, state.Bucket(replacedBucket).Delete([]byte(path)))
		}
		return err
	})
}

// loadReplacedBase returns nil if path has none, or has a conflict already.
func (c *Checkout) loadReplacedBase(path string) (replaced *replacedBase, err error) {
	err = c.viewState(func(state *transaction) error {
		encoded := state.Bucket(replacedBucket).Get([]byte(path))
		if encoded == nil || state.getConflict(path) != "" {
			return nil
		}
		replaced = new(replacedBase)
		return codec.Decode(encoded, replaced)
	})
	return replaced, err
}

// isStaleEdit reports whether local, the edited file at path, may derive from the base that preceded base.
// It then has nothing of the difference between those, and either has the former lines or was created before the sync ended.
func (c *Checkout) isStaleEdit(ctx context.Context, store *client.Client, path string, base *record, local *localFile) (bool, error) {
	replaced, err := c.loadReplacedBase(path)
	if replaced == nil || err != nil || !local.isRegular() || local.fileState == replaced.installed {
		return false, err
	}
	var isOlder bool
	cursor := localfs.NewCursor(c.root)
	defer cursor.Close()
	if directory, name, err := cursor.OpenParent(path); err == nil && localfs.GetInode(local.info) != replaced.inode {
		birthTime := localfs.GetBirthTime(directory, name)
		isOlder = birthTime != 0 && birthTime <= replaced.commitTime
	}
	if base.sha256 == replaced.sha256 {
		return isOlder && local.mode != base.mode, nil
	}
	former, err := readBase(ctx, store, path, replaced.version)
	var synced []byte
	if err == nil && base.isRegular() {
		synced, err = readBase(ctx, store, path, base.version)
	}
	switch {
	case apierror.IsUnreadable(err), isRemovedFromStore(err):
		return isOlder || local.sha256 == replaced.sha256, nil
	case err != nil:
		return false, err
	case !base.isRegular():
		var index linediff.SimilarityIndex
		index.AddText(former)
		return isOlder || index.HasSimilarText(local.content), nil
	}
	hasChange, hasFormerLines := linediff.TraceChange(former, synced, local.content)
	return !hasChange && (isOlder || hasFormerLines), nil
}

// recordStaleEdits gives a conflict to those of edits for which isStaleEdit holds.
func (c *Checkout) recordStaleEdits(ctx context.Context, store *client.Client, edits []LocalChange) error {
	if c.metadata.IsLazy {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	isStale := make([]bool, len(edits))
	for index, edit := range edits {
		group.Go(func() error {
			if replaced, err := c.loadReplacedBase(edit.Path); replaced == nil || edit.Conflict != "" {
				return err
			}
			cursor := localfs.NewCursor(c.root)
			defer cursor.Close()
			local, err := inspectPath(cursor, edit.Path, &edit.base)
			if err == nil {
				isStale[index], err = c.isStaleEdit(ctx, store, edit.Path, &edit.base, &local)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil || !slices.Contains(isStale, true) {
		return err
	}
	return c.updateState(func(state *transaction) (err error) {
		for index := range edits {
			if edit := &edits[index]; isStale[index] {
				edit.Conflict = map[bool]ConflictKind{false: ConflictStaleEdit, true: ConflictDeletedInStore}[edit.base.isAbsent()]
				err = errors.Join(err, state.addUnreportedConflict(edit.Path, edit.Conflict, 0))
			}
		}
		return err
	})
}
