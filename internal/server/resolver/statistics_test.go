package resolver

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
)

func TestStatisticsKeepTheContendedFileInBoundedMemory(t *testing.T) {
	var s statistics
	for round := range 10 * maxCountedPaths {
		counts := batchCounts{conflictPaths: []string{"hot", fmt.Sprint("cold", round)}}
		counts.byStatus[change.StatusConflict] = 2
		s.addBatch(time.Second, &counts, 7)
	}
	require.LessOrEqual(t, len(s.current.conflictsByPath), maxCountedPaths)
	summary := s.summarize(statisticsPeriod + 2*time.Second)
	require.Equal(t, "hot", summary.ContendedFiles[0].Path)
	require.Equal(t, uint64(20*maxCountedPaths), summary.ConflictCount)
	require.Zero(t, s.summarize(3*statisticsPeriod).ConflictCount)
}
