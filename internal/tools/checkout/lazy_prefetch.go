package checkout

import (
	"context"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/tools/checkout/mountlock"
	"github.com/civet-labs/cutlog/internal/tools/checkout/pathrules"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// maxPrefetchBytes bounds the contents that a sync holds in memory. It reads the others during its step.
const maxPrefetchBytes = 256 << 20

// moveLazily calls move in one step of the mount, after it has fetched what move needs.
func (r *syncRun) moveLazily(ctx context.Context, move func(context.Context) error) error {
	if err := r.lazy.keepWorkingDirectory(ctx, r.store); err != nil {
		return err
	}
	return r.runResumable(ctx, func(ctx context.Context) error {
		claims, err := r.lazy.loadClaims()
		if r.UnlockMount(); err == nil {
			err = r.prefetchUpdates(ctx, claims)
		}
		if err == nil && r.mount != nil {
			err = r.mount.PreparePosition(r.lazy.target.GetPosition())
		}
		if err == nil {
			err = r.lockMount(mountlock.AccessTree)
		}
		// Programs may have edited more files since. A read for them has to fail before the first write.
		if err == nil {
			claims, err = r.lazy.loadClaims()
		}
		if err == nil {
			err = r.prefetchUpdates(ctx, claims)
		}
		if err != nil {
			return err
		}
		r.result.Blocked, r.result.Skipped, r.result.Undecodable, r.result.RedactedCount = nil, nil, nil, 0 // each attempt finds them
		return move(ctx)
	})
}

// prefetchUpdates reads the target's listings and contents, and the bases and attributes of the merges. It does not use the state.
func (r *syncRun) prefetchUpdates(ctx context.Context, claims *lazyClaims) error {
	survey, err := r.lazy.surveyTarget(ctx, claims)
	if err != nil {
		return err
	}
	var updates []*update
	var totalBytes uint64
	for _, path := range slices.Sorted(maps.Keys(survey.files)) {
		target, base := survey.files[path], claims.records[path]
		if base.version != target.Version && totalBytes+2*target.Size <= maxPrefetchBytes {
			totalBytes += 2 * target.Size // the base of a merge has about the same size
			updates = append(updates, &update{target: target, base: base})
		}
	}
	rules := pathrules.NewStored(ctx, r.store, r.lazy.target.GetPosition())
	return r.processChunks(ctx, updates, func(ctx context.Context, cursor *localfs.Cursor, chunk []*update) error {
		contents, err := r.fetchContents(ctx, chunk)
		for index := 0; err == nil && index < len(chunk); index++ {
			if current := chunk[index]; current.action != actionAwaitRepair {
				r.lazy.contents.Store(current.target.Path, contents[index])
				err = r.prefetchMerge(ctx, cursor, rules, current)
			}
		}
		return err
	})
}

func (r *syncRun) prefetchMerge(ctx context.Context, cursor *localfs.Cursor, rules *pathrules.Rules, u *update) error {
	local, _ := inspectPath(cursor, u.target.Path, &u.base) // the sync reports an error
	if local.isAbsent() || u.keepsState() || local.fileState == u.base.fileState || local.fileState == getEntryState(&u.target) {
		return nil
	}
	if u.base.isRegular() {
		_, err := readBase(ctx, r.store, u.target.Path, u.base.version)
		if err == nil {
			_, err = u.isFileReplaced(ctx, r.store)
		}
		if err != nil && !apierror.IsUnreadable(err) && !isRemovedFromStore(err) {
			return err
		}
	}
	_, err := rules.GetMergeDriver(u.target.Path)
	return err
}

// statFiles is client.Snapshot.StatFiles at the target, from the listings of the survey.
func (l *lazySync) statFiles(ctx context.Context, paths []string) ([]client.Entry, error) {
	entries := make([]client.Entry, len(paths))
	for index, path := range paths {
		entry, err := l.target.FindEntry(ctx, path)
		if err != nil {
			return nil, err
		} else if entries[index].Path = path; entry != nil && !entry.IsDirectory {
			entries[index] = entry.Entry
		}
	}
	return entries, nil
}
