package aggregation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// newReport reports segment 1 with the headers 1 through tail, each one byte: its sequence.
func newReport(tail uint64) *protocol.ReportTails {
	return newReportOfHashes([]change.RunningHash{1, 2, 3, 4}[:tail]...)
}

// newReportOfHashes reports segment 1 with one record for each hash, whose header is that hash as one byte.
func newReportOfHashes(hashes ...change.RunningHash) *protocol.ReportTails {
	report := protocol.SegmentReport{Segment: 1, First: 1, Tail: uint64(len(hashes)), HeadersFirst: 1, Hashes: hashes}
	for _, report.Hash = range hashes {
		report.Headers = append(report.Headers, []byte{byte(report.Hash)})
	}
	return &protocol.ReportTails{Segments: []protocol.SegmentReport{report}}
}

func TestOnlyRecordsThatTwoReplicasShareAreForwarded(t *testing.T) {
	aggregator := New()
	aggregator.Add(1, newReportOfHashes(1, 12, 13))
	aggregator.Add(2, newReportOfHashes(1, 2, 3))
	report := aggregator.TakeReport().Segments[0]
	require.EqualValues(t, 1, report.Durable)
	require.Equal(t, [][]byte{{1}}, report.Headers)

	aggregator.Add(3, newReportOfHashes(1, 2, 23))
	report = aggregator.TakeReport().Segments[0]
	require.Equal(t, protocol.Prefix{Last: 2, Hash: 2}, protocol.Prefix{Last: report.Durable, Hash: report.Hash})
	require.Equal(t, [][]byte{{2}}, report.Headers)
}

func TestHeadersOfTheDifferingReplicaAreDroppedBelowTheDurableTail(t *testing.T) {
	aggregator, repeat := New(), newReport(2)
	repeat.Segments[0].Headers = nil
	aggregator.Add(1, repeat)
	aggregator.Add(2, repeat)
	aggregator.Add(3, newReportOfHashes(11, 12))
	require.Empty(t, aggregator.TakeReport().Segments[0].Headers)
}

func TestReportsSecondHighestTailAndEachHeaderOnce(t *testing.T) {
	aggregator := New()
	aggregator.Add(1, newReport(3))
	aggregator.Add(1, newReport(3))
	require.Nil(t, aggregator.TakeReport(), "one replica is no quorum, however often it reports")

	aggregator.Add(2, newReport(2))
	expected := protocol.SegmentReport{
		Segment: 1, First: 1, Durable: 2, Hash: 2, HeadersFirst: 1, Headers: [][]byte{{1}, {2}}, Hashes: []change.RunningHash{1, 2},
	}
	require.Equal(t, []protocol.SegmentReport{expected}, aggregator.TakeReport().Segments)

	aggregator.Add(3, newReport(4))
	expected = protocol.SegmentReport{
		Segment: 1, First: 1, Durable: 3, Hash: 3, HeadersFirst: 3, Headers: [][]byte{{3}}, Hashes: []change.RunningHash{3},
	}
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
	aggregator.Tick(2 * round.HedgeDelay)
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
	aggregator.Tick(round.Retention)
	aggregator.Tick(2 * round.Retention)
	require.Zero(t, len(aggregator.current)+len(aggregator.previous))
}

func TestHeadersThatDoNotContinueTheForwardedOnesAreDropped(t *testing.T) {
	aggregator := New()
	aggregator.Add(1, newReportOfHashes(1, 2))
	aggregator.Add(2, newReportOfHashes(1, 2))
	aggregator.Add(3, newReportOfHashes(1, 12, 13))
	require.Len(t, aggregator.TakeReport().Segments[0].Headers, 2)
	aggregator.Add(2, newReportOfHashes(1, 12, 13)) // it has lost its disk, and has copied the third replica
	require.Empty(t, aggregator.TakeReport().Segments[0].Headers)
}
