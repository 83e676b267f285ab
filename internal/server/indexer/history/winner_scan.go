package history

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// scanStepLength positions are scanned in one turn. Scans take turns on one processor, so a short one never waits for a long one.
const scanStepLength = 4096

// winnerScan finds the winners of a query without the slots, by reading the history backwards.
type winnerScan struct {
	*winnerQuery
	winners winnerPositions
	// finished holds the absent paths whose deletion has been seen, and the directories whose creation has.
	finished map[string]bool
	// files holds the last write of each path below the directories.
	files map[string]fileWrite
}

type fileWrite struct {
	position uint64
	isPut    bool
}

func (h *History) scanForWinners(ctx context.Context, query *winnerQuery) (winnerPositions, error) {
	scan := winnerScan{query, winnerPositions{}, map[string]bool{}, map[string]fileWrite{}}
	for through := query.position; through > 0 && len(scan.finished) < len(query.absentPaths)+len(query.directories); {
		after := through - min(through, scanStepLength)
		if err := h.scanRange(ctx, &scan, protocol.ReadBlocks{From: after + 1, To: through}); err != nil {
			return nil, err
		}
		through = after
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

func (h *History) scanRange(ctx context.Context, scan *winnerScan, request protocol.ReadBlocks) error {
	if err := h.scanPermits.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.scanPermits.Release(1)
	for reader := (blockReader{history: h, remaining: request}); !reader.remaining.IsEmpty(); {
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
		s.finished[row.Key] = true
	}
	if !row.WritesFile() {
		return
	}
	if row.Kind == protocol.DeleteRow && s.absentPaths[row.Key] {
		s.finished[row.Key], s.winners[row.Key] = true, max(s.winners[row.Key], row.Position)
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
