package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestPartitionedReportsFitRequestsAndKeepEveryTail(t *testing.T) {
	require.Len(t, partitionReports(nil), 1)
	var report protocol.UncutTails
	for id := range protocol.SegmentID(50_000) {
		report.Tails = append(report.Tails, protocol.SegmentTail{Segment: id, Tail: 1 << 40})
	}
	tailCount := 0
	for _, request := range partitionReports([]protocol.UncutTails{report, report, report}) {
		require.Less(t, len(codec.Append(nil, request)), protocol.MaxRequestBytes)
		require.Len(t, request.Reports, 3)
		for _, tail := range request.Reports[2].Tails {
			require.True(t, request.IncludesSegment(tail.Segment))
			tailCount++
		}
	}
	require.Len(t, report.Tails, tailCount)
}
