package history

import (
	"context"
	"iter"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/civet-labs/cutlog/internal/model/change"
)

const cachedDirectoryCount = 1024

// firstFile is the first file below a directory, in byte order, at position.
type firstFile struct {
	position, version uint64
	path              string
}

// directoryCursor lets a listing start at the directory's last known first file. A listing from
// the start passes every deleted file before that, which would be repeated for each collision.
type directoryCursor struct {
	// permit makes concurrent lookups wait for the first one's result.
	permit *semaphore.Weighted
	first  atomic.Pointer[firstFile]
}

func (h *History) getDirectoryCursor(directory string) *directoryCursor {
	created := &directoryCursor{permit: semaphore.NewWeighted(1)}
	if existing, found, _ := h.directoryCursors.PeekOrAdd(directory, created); found {
		return existing
	}
	return created
}

// findFirstFile returns the version of the first file below directory that the query's change does not delete, or 0.
func (h *History) findFirstFile(ctx context.Context, query *winnerQuery, directory string) (uint64, error) {
	cursor := h.getDirectoryCursor(directory)
	if err := cursor.permit.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer cursor.permit.Release(1)
	isFirst, position := true, h.selectTree(query)
	for entry, err := range h.listFiles(ctx, position, directory, cursor.first.Load()) {
		if err != nil {
			return 0, err
		}
		if isFirst {
			cursor.first.Store(&firstFile{position, entry.Version, entry.Path})
		}
		if isFirst = false; !query.deletedPaths[entry.Path] {
			return entry.Version, nil
		}
	}
	return 0, nil
}

// listFiles yields the paths and versions below directory in byte order. Those
// through known.path follow from the differences between known.position and position.
func (h *History) listFiles(ctx context.Context, position uint64, directory string, known *firstFile) iter.Seq2[change.Entry, error] {
	if known == nil || known.position < h.slots.GetRetention().Oldest {
		return h.slots.ListFiles(ctx, position, directory, "")
	}
	return func(yield func(change.Entry, error) bool) {
		last := &change.Entry{Path: known.path, Version: known.version}
		for difference, err := range h.slots.ListDifferences(ctx, known.position, position, directory) {
			if err != nil {
				yield(change.Entry{}, err)
				return
			}
			if difference.Path == known.path {
				last = difference.New
			}
			if difference.Path >= known.path {
				break
			}
			if difference.New != nil && !yield(*difference.New, nil) {
				return
			}
		}
		if last == nil || yield(*last, nil) {
			h.slots.ListFiles(ctx, position, directory, known.path)(yield)
		}
	}
}
