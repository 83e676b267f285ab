package checkpoints

import (
	"cmp"
	"context"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// listEvictionFiles returns the EvictedLogs entries of catalog, oldest first.
func listEvictionFiles(catalog *checkpoint.Catalog) []checkpoint.Entry {
	files := slices.DeleteFunc(slices.Clone(catalog.Root.Entries), func(e checkpoint.Entry) bool { return e.Kind != checkpoint.EvictedLogs })
	slices.SortFunc(files, func(a, b checkpoint.Entry) int { return cmp.Compare(a.First, b.First) })
	return files
}

// evictionUpload archives the logs that were evicted between two checkpoints. It reads only the store, also to merge files.
type evictionUpload struct {
	// Only its Storage and Limits are used, which never change.
	*controller.Environment
	attempt, last uint64
}

// uploadFiles returns edit with the files through eviction u.last.
func (u *evictionUpload) uploadFiles(
	ctx context.Context, store archive.Store, previous *checkpoint.Catalog, edit checkpoint.Edit,
) (checkpoint.Edit, error) {
	edit.Added, edit.Removed = slices.Clip(edit.Added), slices.Clip(edit.Removed)
	files, first := listEvictionFiles(previous), uint64(1)
	if len(files) > 0 {
		first = files[len(files)-1].Through + 1
	}
	// A merge adds at least half to a file, so a log is uploaded about ten times, and the number of files does not grow with time.
	for count := u.last + 1 - first; count > 0 && len(files) > 0; files = files[:len(files)-1] {
		merged := files[len(files)-1]
		if merged.RecordCount > 2*count || merged.RecordCount+count > uint64(u.Limits.ArchivedLogCount) {
			break
		}
		edit.Removed, first, count = append(edit.Removed, merged.MakeRemoval(merged.Slots)), merged.First, count+merged.RecordCount
	}
	for first <= u.last {
		logs, through, err := state.ReadEvictions(u.Storage, first, u.last, u.Limits.ArchivedLogCount)
		entry := checkpoint.Entry{Kind: checkpoint.EvictedLogs, First: first, Through: through, RecordCount: uint64(len(logs))}
		if err == nil {
			entry.File, err = store.WriteValue(ctx, u.attempt, &logs)
		}
		if err != nil {
			return edit, err
		}
		edit.Added, first = append(edit.Added, entry), through+1
	}
	return edit, nil
}
