package history

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// scanStepLength positions are scanned in one turn. Scans take turns on one processor, so a short one never waits for a long one.
	scanStepLength = 4096
	// The result for a directory is kept only if its files take at most maxCachedResultBytes, at fileWriteBytes and the path for each.
	maxCachedResultBytes, fileWriteBytes = 128 << 10, 64
)

// scanResult ends later scans for the same path at position. It has the last deletion of an absent path, or the files below a directory.
type scanResult struct {
	position, deletion uint64
	files              map[string]fileWrite
}

type scanKey struct {
	path        string
	isDirectory bool
}

// winnerScan finds the winners of a query without the slots, by reading the history backwards.
type winnerScan struct {
	*winnerQuery
	winners winnerPositions
	// unfinished holds the absent paths whose deletion has not been seen, and the directories whose creation has not, with any earlier result.
	unfinished map[scanKey]scanResult
	// files holds the last write of each path below the directories.
	files map[string]fileWrite
}

type fileWrite struct {
	position uint64
	isPut    bool
}

func (h *History) scanForWinners(ctx context.Context, query *winnerQuery) (winnerPositions, error) {
	caches := h.pathCaches.Load()
	scan := winnerScan{query, winnerPositions{}, map[scanKey]scanResult{}, map[string]fileWrite{}}
	for index, paths := range []map[string]bool{query.absentPaths, query.directories} {
		for path := range paths {
			key := scanKey{path, index == 1}
			if scan.unfinished[key], _ = caches.scanResults.Get(key); scan.unfinished[key].position > query.position {
				scan.unfinished[key] = scanResult{}
			}
		}
	}
	earlierResults := maps.Clone(scan.unfinished)
	for through := query.position; scan.mergeResults(through); {
		after := through - min(through, scanStepLength)
		if oldest := h.slots.GetRetention().Oldest; after < oldest && oldest <= through {
			after = oldest - 1 // only the slots have an earlier winner
		}
		for _, earlier := range scan.unfinished {
			after = max(after, earlier.position)
		}
		if err := h.scanRange(ctx, &scan, protocol.ReadBlocks{From: after + 1, To: through}); err != nil {
			return nil, err
		}
		through = after
	}
	filesBelow := map[string]map[string]fileWrite{}
	for _, path := range slices.Sorted(maps.Keys(scan.files)) {
		write := scan.files[path]
		if !write.isPut {
			continue
		}
		for directory := range scan.listDirectoriesAbove(path) {
			if filesBelow[directory] == nil {
				// This result cancels the lookup in the slots, which would otherwise start again for each collision.
				caches.getDirectoryCursor(directory).first.Store(&firstFile{query.position, write.position, path})
				filesBelow[directory] = map[string]fileWrite{}
			}
			if filesBelow[directory][path] = write; scan.winners[directory] == 0 && !query.deletedPaths[path] {
				scan.winners[directory] = write.position
			}
		}
	}
	// A result is replaced rarely, because concurrent queries come out of order, and cannot use that of a later position.
	for key, earlier := range earlierResults {
		if query.position >= earlier.position+scanStepLength && computeFileBytes(filesBelow[key.path]) <= maxCachedResultBytes {
			caches.scanResults.Add(key, scanResult{query.position, scan.winners[key.path], filesBelow[key.path]})
		}
	}
	return scan.winners, nil
}

func computeFileBytes(files map[string]fileWrite) (byteCount int) {
	for path := range files {
		byteCount += fileWriteBytes + len(path)
	}
	return byteCount
}

// mergeResults finishes the paths whose earlier result covers the positions through through. It reports whether others remain.
func (s *winnerScan) mergeResults(through uint64) bool {
	for key, earlier := range s.unfinished {
		if earlier.position < through {
			continue
		}
		if delete(s.unfinished, key); !key.isDirectory && earlier.deletion != 0 {
			s.winners[key.path] = earlier.deletion
		}
		for path, write := range earlier.files {
			if write.position > s.files[path].position {
				s.files[path] = write
			}
		}
	}
	return len(s.unfinished) > 0
}

func (h *History) scanRange(ctx context.Context, scan *winnerScan, request protocol.ReadBlocks) error {
	if err := h.scanPermits.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.scanPermits.Release(1)
	for reader := (blockReader{history: h, remaining: request, isForWinners: true}); !reader.remaining.IsEmpty(); {
		source, err := reader.readBlock(ctx)
		if err != nil {
			return err
		}
		for row := range source.ListRows() {
			if row.Position <= scan.position {
				scan.addRow(row)
			}
		}
	}
	return nil
}

// addRow does not depend on the order of the rows.
func (s *winnerScan) addRow(row *protocol.SlotRow) {
	if row.Kind == protocol.CreateDirectoryRow && s.directories[row.Key] {
		delete(s.unfinished, scanKey{row.Key, true})
	}
	if !row.WritesFile() {
		return
	}
	if row.Kind == protocol.DeleteRow && s.absentPaths[row.Key] {
		delete(s.unfinished, scanKey{row.Key, false})
		s.winners[row.Key] = max(s.winners[row.Key], row.Position)
	}
	for range s.listDirectoriesAbove(row.Key) {
		if row.Position > s.files[row.Key].position {
			s.files[row.Key] = fileWrite{row.Position, row.Kind == protocol.PutRow}
		}
	}
}

// listDirectoriesAbove yields the query's directories that contain path.
func (q *winnerQuery) listDirectoriesAbove(path string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for length := 0; length < len(path) && len(q.directories) > 0; length++ {
			if path[length] == '/' && q.directories[path[:length]] && !yield(path[:length]) {
				return
			}
		}
	}
}
