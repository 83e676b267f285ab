package aggregation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// newReport reports segment 1 with the headers 1 through tail, each one byte: its sequence.
func newReport(tail uint64) *protocol.ReportTails {
	report := protocol.SegmentReport{Segment: 1, First: 1, Tail: tail, HeadersFirst: 1}
	for sequence := uint64(1); sequence <= tail; sequence++ {
		report.Headers = append(report.Headers, []byte{byte(sequence)})
	}
	return &protocol.ReportTails{Segments: []protocol.SegmentReport{report}}
}

func TestReportsSecondHighestTailAndEachHeaderOnce(t *testing.T) {
	aggregator := New()
	aggregator.Add(1, newReport(3))
	aggregator.Add(1, newReport(3))
	require.Nil(t, aggregator.TakeReport(), "one replica is no quorum, however often it reports")

	aggregator.Add(2, newReport(2))
	expected := protocol.SegmentReport{Segment: 1, First: 1, Durable: 2, HeadersFirst: 1, Headers: [][]byte{{1}, {2}, {3}}}
	require.Equal(t, []protocol.SegmentReport{expected}, aggregator.TakeReport().Segments)

	aggregator.Add(3, newReport(4))
	expected = protocol.SegmentReport{Segment: 1, First: 1, Durable: 3, HeadersFirst: 4, Headers: [][]byte{{4}}}
	require.Equal(t, []protocol.SegmentReport{expected}, aggregator.TakeReport().Segments)
}

func TestForwardsRepeatsOfAnUnchangedTail(t *testing.T) {
	aggregator := New()
	aggregator.Add(1, newReport(1))
	aggregator.Add(2, newReport(1))
	aggregator.TakeReport()
	report := newReport(1)
	aggregator.Add(3, report)
	require.Nil(t, aggregator.TakeReport())
	report.Repeated = true
	aggregator.Add(3, report)
	require.EqualValues(t, 1, aggregator.TakeReport().Segments[0].Durable)

	aggregator.Add(2, report)
	require.Nil(t, aggregator.TakeReport(), "the members' repeats are merged")
	aggregator.Tick(minRepeatInterval)
	aggregator.Add(2, report)
	require.NotNil(t, aggregator.TakeReport())
}

func TestOneReplicaSufficesWithinAClosedEnd(t *testing.T) {
	aggregator := New()
	aggregator.Add(9, &protocol.ReportTails{Segments: []protocol.SegmentReport{{Segment: 1, First: 1, Durable: 5}}})
	require.EqualValues(t, 5, aggregator.TakeReport().Segments[0].Durable)
}

func TestForgetsIdleSegments(t *testing.T) {
	aggregator := New()
	aggregator.Add(1, newReport(1))
	aggregator.Tick(generationLength)
	aggregator.Tick(2 * generationLength)
	require.Zero(t, len(aggregator.current)+len(aggregator.previous))
}
