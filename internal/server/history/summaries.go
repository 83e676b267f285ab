package history

import (
	"cmp"
	"context"
	"hash/maphash"
	"strings"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// summaryEntryBytes is the memory for one deletion or one directory of a rangeSummary.
const summaryEntryBytes = 56

// pathHash stands for a path. At 128 bits with secret seeds, collisions are negligible.
type pathHash [2]uint64

var pathSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func hashPath(path string) pathHash {
	return pathHash{maphash.String(pathSeeds[0], path), maphash.String(pathSeeds[1], path)}
}

// rangeSummary is what scans need of up to scanStepLength positions, so that they read those only once.
// It covers the positions above after and up to through, which it stores as offsets from after. History.scanPermits guards it.
type rangeSummary struct {
	after, through uint64
	// start is after, unless the positions through start had been collected, and are omitted.
	start uint64
	// lastDeletions has the last deletion of each path, and earlierDeletions the one before each deletion, if any.
	lastDeletions    map[pathHash]uint16
	earlierDeletions map[deletionKey]uint16
	// directoryWrites has the first and the last write below each directory.
	directoryWrites map[pathHash]offsetRange
}

type deletionKey struct {
	path   pathHash
	offset uint16
}

type offsetRange struct{ first, last uint16 }

// loadSummary returns the summary of the range that contains position, complete at least through position.
func (h *History) loadSummary(ctx context.Context, position uint64) (*rangeSummary, error) {
	retention := h.slots.GetRetention()
	if err := retention.CheckChange(position); err != nil {
		return nil, err // only the slots have an earlier winner
	}
	summaries, after := h.searchCaches.Load().summaries, (position-1)/scanStepLength*scanStepLength
	summary, found := summaries.findValue(after)
	if !found {
		start := max(after, retention.GetLastExpired())
		summary = &rangeSummary{after, start, start, map[pathHash]uint16{}, map[deletionKey]uint16{}, map[pathHash]offsetRange{}}
	}
	reader := blockReader{history: h, remaining: protocol.ReadBlocks{From: summary.through + 1, To: position}, isForWinners: true}
	for summary.through < position {
		source, err := reader.readBlock(ctx)
		if err != nil {
			return nil, err
		}
		through := min(source.Through.Position, after+scanStepLength)
		for row := range source.ListRows() {
			if summary.through < row.Position && row.Position <= through && row.WritesFile() {
				summary.addWrite(row)
			}
		}
		summary.through = through
		entryCount := len(summary.lastDeletions) + len(summary.earlierDeletions) + len(summary.directoryWrites)
		summaries.addValue(after, summary, entryCount*summaryEntryBytes)
	}
	return summary, nil
}

// addWrite takes the rows in position order.
func (s *rangeSummary) addWrite(row *protocol.SlotRow) {
	offset := uint16(row.Position - s.after)
	if row.Kind == protocol.DeleteRow {
		path := hashPath(row.Key)
		if earlier := s.lastDeletions[path]; earlier != 0 {
			s.earlierDeletions[deletionKey{path, offset}] = earlier
		}
		s.lastDeletions[path] = offset
	}
	for path := truncateDirectory(getParent(row.Key)); path != ""; path = getParent(path) {
		directory := hashPath(path)
		writes := s.directoryWrites[directory]
		if writes.last == offset { // an earlier row of the change has added the ancestors
			break
		}
		s.directoryWrites[directory] = offsetRange{cmp.Or(writes.first, offset), offset}
	}
}

func getParent(path string) string { return path[:max(strings.LastIndexByte(path, '/'), 0)] }

// truncateDirectory returns the ancestor that stands for a deep directory in a summary, which bounds the entries of one write.
func truncateDirectory(directory string) string {
	const maxDepth = 16
	for depth := strings.Count(directory, "/") + 1; depth > maxDepth; depth-- {
		directory = getParent(directory)
	}
	return directory
}

// findDeletion returns the last deletion of path in the range, up to through, or 0.
func (s *rangeSummary) findDeletion(path pathHash, through uint64) uint64 {
	for offset := s.lastDeletions[path]; offset != 0; offset = s.earlierDeletions[deletionKey{path, offset}] {
		if position := s.after + uint64(offset); position <= through {
			return position
		}
	}
	return 0
}
