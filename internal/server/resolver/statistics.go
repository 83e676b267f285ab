package resolver

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
)

const (
	statisticsPeriod = 30 * time.Second
	// maxCountedPaths bounds a period's table. When it is full, the counts are
	// decremented, which keeps the paths that conflict most (Misra and Gries).
	maxCountedPaths          = 1024
	maxCountedPathsPerChange = 16
	contendedFileCount       = 20
)

// batchCounts summarizes one batch of resolved changes.
type batchCounts struct {
	byStatus      [change.StatusInvalid + 1]uint64
	conflictPaths []string
}

func countOutcomes(resolved *block.Block) (counts batchCounts) {
	for index := range resolved.Records {
		record := &resolved.Records[index]
		counts.byStatus[record.Status]++
		for _, conflict := range record.Conflicts[:min(len(record.Conflicts), maxCountedPathsPerChange)] {
			if conflict.Reason != change.PreviousNotApplied {
				counts.conflictPaths = append(counts.conflictPaths, record.Header.Operations[conflict.Operation].Path)
			}
		}
	}
	return counts
}

type period struct {
	start                       time.Duration
	appliedCount, conflictCount uint64
	conflictsByPath             map[string]uint64
}

func (p *period) countConflict(path string) {
	if p.conflictsByPath[path]++; len(p.conflictsByPath) <= maxCountedPaths {
		return
	}
	for counted, count := range p.conflictsByPath {
		if p.conflictsByPath[counted] = count - 1; count == 1 {
			delete(p.conflictsByPath, counted)
		}
	}
}

// statistics covers the current period and the one before it.
type statistics struct {
	mutex             sync.Mutex
	current, previous period
	fileCount         int
}

func (s *statistics) rotatePeriods(now time.Duration) {
	switch age := now - s.current.start; {
	case s.current.conflictsByPath == nil || age >= 2*statisticsPeriod:
		s.previous, s.current = period{start: now}, period{start: now, conflictsByPath: map[string]uint64{}}
	case age >= statisticsPeriod:
		s.previous, s.current = s.current, period{start: s.current.start + statisticsPeriod, conflictsByPath: map[string]uint64{}}
	}
}

func (s *statistics) addBatch(now time.Duration, counts *batchCounts, fileCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.rotatePeriods(now)
	s.fileCount = fileCount
	s.current.appliedCount += counts.byStatus[change.StatusApplied]
	s.current.conflictCount += counts.byStatus[change.StatusConflict]
	for _, path := range counts.conflictPaths {
		s.current.countConflict(path)
	}
}

func (s *statistics) getFileCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.fileCount
}

func (s *statistics) summarize(now time.Duration) protocol.Statistics {
	s.mutex.Lock()
	s.rotatePeriods(now)
	current, previous, conflictsByPath := s.current, s.previous, maps.Clone(s.current.conflictsByPath)
	summary := protocol.Statistics{
		FileCount: uint64(s.fileCount), WindowMilliseconds: uint64(max(now-previous.start, 0).Milliseconds()),
		AppliedCount: current.appliedCount + previous.appliedCount, ConflictCount: current.conflictCount + previous.conflictCount,
	}
	s.mutex.Unlock()
	for path, count := range previous.conflictsByPath { // no longer written
		conflictsByPath[path] += count
	}
	for path, count := range conflictsByPath {
		summary.ContendedFiles = append(summary.ContendedFiles, protocol.ContendedFile{Path: path, ConflictCount: count})
	}
	slices.SortFunc(summary.ContendedFiles, func(left, right protocol.ContendedFile) int {
		return cmp.Or(cmp.Compare(right.ConflictCount, left.ConflictCount), cmp.Compare(left.Path, right.Path))
	})
	summary.ContendedFiles = summary.ContendedFiles[:min(len(summary.ContendedFiles), contendedFileCount)]
	return summary
}
