package history

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// scanStepLength positions are scanned in one turn. Scans take turns on one processor, so a short one never waits for a long one.
const scanStepLength = 4096

// maxScanLength positions before a change are scanned at most. Their summaries fit in the cache. Only the slots find an earlier winner.
const maxScanLength = 256 * scanStepLength

var errScanLimit = errors.New("a winner may precede the scanned positions")

// winnerScan finds the winners of a query without the slots, by reading the history backwards.
type winnerScan struct {
	*winnerQuery
	winners winnerPositions
	// pendingPaths holds the absent paths whose deletion has not been seen, and pendingDirectories
	// the directories whose first file may be in earlier positions, each with its key in a summary.
	pendingPaths, pendingDirectories map[string]pathHash
	// finished holds the directories whose creation has been seen.
	finished map[string]bool
	// files holds the last write of each path below the directories.
	files map[string]fileWrite
}

type fileWrite struct {
	position uint64
	isPut    bool
}

func (h *History) scanForWinners(ctx context.Context, query *winnerQuery) (winnerPositions, error) {
	scan := winnerScan{
		winnerQuery: query, winners: winnerPositions{}, pendingPaths: map[string]pathHash{}, pendingDirectories: map[string]pathHash{},
		finished: map[string]bool{}, files: map[string]fileWrite{},
	}
	for path := range query.absentPaths {
		scan.pendingPaths[path] = hashPath(path)
	}
	knownFiles := map[string]*firstFile{}
	for directory := range query.directories {
		scan.pendingDirectories[directory] = hashPath(truncateDirectory(directory))
		if cursor, found := h.directoryCursors.Peek(directory); found {
			knownFiles[directory] = cursor.first.Load()
		}
	}
	for through := query.position; through > 0 && len(scan.pendingPaths)+len(scan.pendingDirectories) > 0; {
		if query.position-through >= h.maxScanLength {
			return nil, errScanLimit
		}
		var err error
		if through, err = h.scanRange(ctx, &scan, through); err != nil {
			return nil, err
		}
		for directory := range scan.pendingDirectories {
			if scan.finished[directory] || scan.addFirstFile(knownFiles[directory], through) {
				delete(scan.pendingDirectories, directory)
			}
		}
	}
	firstFiles := map[string]*firstFile{}
	for _, path := range slices.Sorted(maps.Keys(scan.files)) {
		write := scan.files[path]
		if !write.isPut {
			continue
		}
		for directory := range scan.listDirectoriesAbove(path) {
			if firstFiles[directory] == nil {
				// This result cancels the lookup in the slots, which would otherwise start again for each collision.
				firstFiles[directory] = &firstFile{query.position, write.position, path}
				h.getDirectoryCursor(directory).first.Store(firstFiles[directory])
			}
			if scan.winners[directory] == 0 && !query.deletedPaths[path] {
				scan.winners[directory] = write.position
			}
		}
	}
	return scan.winners, nil
}

// scanRange covers the range of one summary, up to through, and returns the position before it.
// It reads blocks again only where they have writes below a pending directory.
func (h *History) scanRange(ctx context.Context, scan *winnerScan, through uint64) (after uint64, _ error) {
	if err := h.scanPermits.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer h.scanPermits.Release(1)
	summary, err := h.loadSummary(ctx, through)
	if err != nil {
		return 0, err
	}
	for path, hash := range scan.pendingPaths {
		if position := summary.findDeletion(hash, through); position != 0 {
			scan.winners[path] = position
			delete(scan.pendingPaths, path)
		}
	}
	request := protocol.ReadBlocks{From: through + 1}
	for _, hash := range scan.pendingDirectories {
		if writes, found := summary.directoryWrites[hash]; found {
			request.From = min(request.From, summary.after+uint64(writes.first))
			request.To = max(request.To, min(summary.after+uint64(writes.last), through))
		}
	}
	for reader := (blockReader{history: h, remaining: request, isForWinners: true}); !reader.remaining.IsEmpty(); {
		source, err := reader.readBlock(ctx)
		if err != nil {
			return 0, err
		}
		for row := range source.ListRows() {
			if row.Position <= scan.position {
				scan.addRow(row)
			}
		}
	}
	return summary.start, nil
}

// addFirstFile takes a directory's first file at an earlier position, if the scan, which has covered the
// positions above after, has reached that. It reports whether the file is still a candidate: no earlier write can then be the winner.
func (s *winnerScan) addFirstFile(known *firstFile, after uint64) bool {
	if known == nil || known.position < after || known.position > s.position {
		return false
	}
	if s.files[known.path].position <= known.version {
		s.files[known.path] = fileWrite{known.version, true}
	}
	return s.files[known.path].isPut && !s.deletedPaths[known.path]
}

// addRow does not depend on the order of the rows. It ignores the directories that are not pending, whose later writes were skipped.
func (s *winnerScan) addRow(row *protocol.SlotRow) {
	if row.Kind == protocol.CreateDirectoryRow && s.directories[row.Key] {
		s.finished[row.Key] = true
	}
	if !row.WritesFile() {
		return
	}
	for directory := range s.listDirectoriesAbove(row.Key) {
		if _, isPending := s.pendingDirectories[directory]; isPending && row.Position > s.files[row.Key].position {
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
