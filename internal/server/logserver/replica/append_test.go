package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const largeBodyBytes = 2 << 20

func TestNothingCountsBeforeItsFlush(t *testing.T) {
	shard, a, _, _ := newTestShard(t, 1)
	first, second, sealed := shard.openSegment(), shard.openSegment(), shard.openSegment()
	a.sendRecords(first, 1, 2)
	a.sendRecords(first, 1, 1)
	a.sendRecords(second, 1, 1)
	a.sendRecords(sealed, 1, 1)
	a.seal(sealed, 0)
	a.Tick(shard.now)
	shard.requireAcknowledgement()
	require.Empty(t, takeMessages[protocol.ReportTails](shard))
	require.Empty(t, takeMessages[protocol.Sealed](shard))

	a.flush()
	response := protocol.Sealed{Segment: sealed.ID, Attempt: 7, Boot: a.Boot, Tail: 1, Hash: computeHash(sealed, 1)}
	require.Equal(t, []protocol.Sealed{response}, takeMessages[protocol.Sealed](shard))
	shard.requireAcknowledgement(makeTail(first, 2), makeTail(second, 1))
	expected := protocol.SegmentReport{Segment: 1, Log: 1, Shard: 1, First: 1, Tail: 2, HeadersFirst: 1,
		Hash: computeHash(first, 2), Hashes: listHashes(first, 2),
		Headers: [][]byte{makeRecord(1, 10).Header, makeRecord(2, 10).Header}}
	require.Equal(t, expected, takeMessages[protocol.ReportTails](shard)[0].Segments[0])

	a.sendRecords(first, 1, 1)
	shard.requireAcknowledgement(makeTail(first, 2))
}

func TestSealedSegmentIsNeverAcknowledged(t *testing.T) {
	shard, a, _, _ := newTestShard(t, 1)
	held, unseen := shard.openSegment(), shard.openSegment()
	a.sendRecords(held, 1, 1)
	a.flush()
	shard.requireAcknowledgement(makeTail(held, 1))
	for _, segment := range shard.segments {
		a.seal(segment, 0)
		a.sendRecords(segment, 1, 1)
	}
	a.flush()
	shard.requireRefusals(protocol.RefusedSealed, protocol.RefusedSealed)

	closeAndCut(held, 1)
	closeAndCut(unseen, 0)
	shard.runFor(2 * time.Second)
	require.Empty(t, a.segments.byID, "closed segments leave memory")
	a.sendRecords(unseen, 1, 1)
	a.seal(held, 0)
	a.sendRecords(held, 1, 2)
	shard.runFor(time.Second)
	shard.requireRefusals(protocol.RefusedSealed, protocol.RefusedSealed, protocol.RefusedSealed)
	shard.requireAcknowledgement()
	require.Empty(t, a.segments.byID)
}

func TestRestartedReplicaRefusesItsOldSegments(t *testing.T) {
	shard, a, _, _ := newTestShard(t, 1)
	segment := shard.openSegment()
	a.sendRecords(segment, 1, 3)
	a.flush()
	shard.requireAcknowledgement(makeTail(segment, 3))
	a.restart()
	a.sendRecords(segment, 3, 4)
	a.seal(segment, 0)
	require.Empty(t, takeMessages[protocol.Sealed](shard), "the disk has not been read")
	a.storage.CompleteReads(shard.now, a.Replica) // the tail, and then its links
	shard.runFor(tickLength)
	shard.requireRefusals(protocol.RefusedRestarted, protocol.RefusedRestarted)
	shard.requireAcknowledgement()
	expected := protocol.Sealed{Segment: 1, Attempt: 7, Boot: a.Boot, Tail: 3, Hash: computeHash(segment, 3)}
	require.Equal(t, []protocol.Sealed{expected}, takeMessages[protocol.Sealed](shard))
}

func TestReorderedAndLargeRecordsAreStoredInOrder(t *testing.T) {
	shard, a, _, _ := newTestShard(t, 1)
	segment := shard.openSegment()
	a.sendRecords(segment, 3, 4)
	a.sendRecord(segment, makeRecord(2, largeBodyBytes))
	require.False(t, a.storage.HasUnflushed())
	a.sendRecords(segment, 1, 1)
	for _, tail := range []uint64{1, 2, 4} { // one size class at a time
		a.flush()
		shard.requireAcknowledgement(makeTail(segment, tail))
	}
	a.requireRecords(segment, 4)
	require.Equal(t, admission{config: &a.Config}, a.admission)
}

func TestAdmissionIsBounded(t *testing.T) {
	shard, a, _, _ := newTestShard(t, 1)
	inOrder, reordered := shard.openSegment(), shard.openSegment()
	record := makeRecord(1, 1_000_000)
	for record.Sequence = 2; record.Sequence <= 36; record.Sequence++ {
		a.sendRecord(reordered, record)
	}
	for record.Sequence = 1; record.Sequence <= 69; record.Sequence++ {
		a.sendRecord(inOrder, record)
	}
	shard.requireRefusals(protocol.RefusedOverloaded, protocol.RefusedOverloaded)
	a.flush()
	a.sendRecords(inOrder, 69, 69)
	a.flush()
	require.Equal(t, makeTail(inOrder, 69), listTails(takeMessages[protocol.Acknowledge](shard)[1])[0])

	shard.servers[1].down, shard.servers[2].down = true, true
	shard.runFor(bufferTimeout + time.Second)
	require.Zero(t, a.admission.bufferedBytes)
}

func TestBadGrantDoesNotAffectTheSegment(t *testing.T) {
	shard, a, _, _ := newTestShard(t, 1)
	segment, other := shard.openSegment(), shard.openSegment()
	a.sendRecords(segment, 1, 1)
	for _, grant := range []protocol.Grant{
		nil, protocol.SignGrant([]byte("other key"), &segment.Segment), protocol.SignGrant(grantKey, &other.Segment),
	} {
		a.Step(shard.now, writerAddress, &protocol.Append{Segment: segment.ID, Grant: grant, Record: makeRecord(2, 10)})
		shard.requireRefusals(protocol.RefusedInvalid)
	}
	a.flush()
	shard.requireAcknowledgement(makeTail(segment, 1))
}

func TestInvalidRecordIsRefused(t *testing.T) {
	for expectedDetail, edit := range map[string]func(*protocol.Record){
		"checksum":        func(record *protocol.Record) { record.Body[0]++ },
		"header declares": func(record *protocol.Record) { record.Body = nil; record.Checksum = record.ComputeChecksum() },
		"malformed":       func(record *protocol.Record) { record.Header = nil; record.Checksum = record.ComputeChecksum() },
		"first sequence":  func(record *protocol.Record) { record.Sequence = 0 },
	} {
		shard, a, _, _ := newTestShard(t, 1)
		record := makeRecord(1, 10)
		edit(&record)
		a.sendRecord(shard.openSegment(), record)
		refusal := takeMessages[protocol.RefuseAppend](shard)[0]
		require.Equal(t, protocol.RefusedInvalid, refusal.Reason)
		require.Contains(t, refusal.Detail, expectedDetail)
		require.False(t, a.storage.HasUnflushed())
	}
}

func TestFullDiskRefusesAndLaterCatchesUp(t *testing.T) {
	shard, a, b, _ := newTestShard(t, 1)
	segment := shard.openSegment()
	a.storage.DiskFull = true
	a.sendRecords(segment, 1, 2)
	a.flush()
	a.sendRecords(shard.openSegment(), 1, 1)
	shard.requireRefusals(protocol.RefusedDiskFull, protocol.RefusedDiskFull)
	shard.requireAcknowledgement()
	require.True(t, a.GetHealth().DiskFull)

	b.sendRecords(segment, 1, 2)
	shard.runFor(time.Second)
	a.storage.DiskFull = false
	a.SetDiskFull(false)
	shard.runFor(time.Second)
	a.requireRecords(segment, 2)
}

func TestGracefulStopAcknowledgesAcceptedRecords(t *testing.T) {
	shard, a, _, _ := newTestShard(t, 1)
	segment := shard.openSegment()
	a.sendRecords(segment, 1, 1)
	a.BeginStop()
	a.sendRecords(shard.openSegment(), 1, 1)
	require.False(t, a.IsDrained())
	a.flush()
	require.True(t, a.IsDrained())
	shard.requireRefusals(protocol.RefusedStopping)
	shard.requireAcknowledgement(makeTail(segment, 1))
}

func TestTailsAreRepeatedUntilCut(t *testing.T) {
	shard, a, b, c := newTestShard(t, 1)
	b.down, c.down = true, true
	segment := shard.openSegment()
	a.sendRecords(segment, 1, 5)
	takeLastReport := func() protocol.ReportTails {
		shard.runFor(2 * time.Second)
		reports := takeMessages[protocol.ReportTails](shard)
		require.Greater(t, len(reports), 3)
		return reports[len(reports)-1]
	}
	expected := protocol.ReportTails{
		Repeated: true, Segments: []protocol.SegmentReport{{
			Segment: 1, Log: 1, Shard: 1, First: 1, Tail: 5, Hash: computeHash(segment, 5), HeadersFirst: 1, Hashes: listHashes(segment, 5),
		}},
	}
	require.Equal(t, expected, takeLastReport())

	segment.Closed, segment.End, segment.EndHash = true, 3, computeHash(segment, 3)
	expected.Segments[0] = protocol.SegmentReport{Segment: 1, Log: 1, Shard: 1, First: 1, Durable: 3, Hash: segment.EndHash}
	require.Equal(t, expected, takeLastReport())

	segment.Cut = 3
	shard.runFor(time.Second)
	takeMessages[protocol.ReportTails](shard)
	shard.runFor(time.Second)
	require.Empty(t, takeMessages[protocol.ReportTails](shard))
}

func TestReportsArePacedInALargeCluster(t *testing.T) {
	shard, a, _, _ := newTestShard(t, 1)
	view := shard.views.Get().Clone()
	view.Version++
	view.Shards = append(view.Shards, make([]cluster.Shard, 19)...)
	shard.views.Update(view)
	a.Tick(shard.now)
	segment := shard.openSegment()
	for sequence := range uint64(3) {
		a.sendRecords(segment, sequence+1, sequence+1)
		a.flush()
	}
	require.Len(t, takeMessages[protocol.ReportTails](shard), 1)
	require.Equal(t, 12*time.Millisecond, a.GetDeadline())
	shard.now = a.GetDeadline()
	a.Tick(shard.now)
	a.flush()
	report := takeMessages[protocol.ReportTails](shard)[0].Segments[0]
	require.EqualValues(t, 2, report.HeadersFirst)
	require.Equal(t, [][]byte{makeRecord(2, 10).Header, makeRecord(3, 10).Header}, report.Headers)

	// One flush takes a whole interval, and the next no time.
	for _, sequence := range []uint64{4, 5} {
		shard.now += 12 * time.Millisecond
		a.flush()
		a.sendRecords(segment, sequence, sequence)
	}
	a.flush()
	require.Len(t, takeMessages[protocol.ReportTails](shard), 1)
	require.Equal(t, shard.now+9*time.Millisecond, a.GetDeadline())
	a.Tick(a.GetDeadline())
	require.EqualValues(t, 5, takeMessages[protocol.ReportTails](shard)[0].Segments[0].Tail)
}

func TestStandbyAggregatorGetsHeadersOnlyAfterItAsks(t *testing.T) {
	const standby, primary = 7, 8
	shard, a, _, _ := newTestShard(t, 1)
	view := shard.views.Get().Clone()
	view.Version++
	view.Shards = append(view.Shards, cluster.Shard{ID: 2})
	view.Nodes = append(view.Nodes, cluster.Node{ID: standby, Role: cluster.Aggregator}, cluster.Node{ID: primary, Role: cluster.Aggregator})
	shard.views.Update(view)
	a.Tick(shard.now)
	segment := shard.openSegment()
	for index, expectedCounts := range [][]int{{1, 0}, {1, 1}} {
		a.sendRecords(segment, uint64(index+1), uint64(index+1))
		a.flush()
		reports := takeMessages[protocol.ReportTails](shard)
		require.Equal(t, expectedCounts, []int{len(reports[0].Segments[0].Headers), len(reports[1].Segments[0].Headers)})
		shard.now += tickLength
		a.Step(shard.now, standby, &protocol.WatchHeaders{})
	}
}

func TestSubscribedResolverGetsReportsUntilItsLeaseEnds(t *testing.T) {
	const resolver = 9
	shard, a, _, _ := newTestShard(t, 1)
	view := shard.views.Get().Clone()
	view.Version++
	view.Nodes = append(view.Nodes, cluster.Node{ID: 7, Role: cluster.Aggregator}, cluster.Node{ID: 8, Role: cluster.Aggregator},
		cluster.Node{ID: resolver, Role: cluster.Resolver})
	shard.views.Update(view)
	a.Tick(shard.now)
	segment := shard.openSegment()
	a.Step(shard.now, resolver, &protocol.WatchHeaders{})
	for index, expectedCount := range []int{3, 2} {
		a.sendRecords(segment, uint64(index+1), uint64(index+1))
		a.flush()
		require.Len(t, takeMessages[protocol.ReportTails](shard), expectedCount)
		shard.now += time.Second
	}
}

func TestFetchHeadersReturnsUndamagedPrefixes(t *testing.T) {
	shard, a, _, _ := newTestShard(t, 1)
	segment := shard.openSegment()
	a.sendRecords(segment, 1, 4)
	a.flush()
	a.storage.Damage(segment.ID, 3)
	a.Step(shard.now, indexerAddress,
		&protocol.FetchHeaders{Nonce: 9, Ranges: []protocol.SegmentRange{{Segment: 8, First: 1, Last: 1}, {Segment: 1, First: 2, Last: 9}}})
	shard.runFor(tickLength)
	expected := protocol.Headers{Nonce: 9, Runs: []protocol.HeaderRun{{
		Segment: 1, First: 2, Headers: [][]byte{makeRecord(2, 10).Header},
		Hashes: listHashes(segment, 2)[1:], PreviousHash: computeHash(segment, 1),
	}}}
	require.Equal(t, []protocol.Headers{expected}, takeMessages[protocol.Headers](shard))
}

func TestReportedHeadersStayConsecutiveWhenTheCutOvertakesTheTail(t *testing.T) {
	shard, a, _, _ := newTestShard(t, 1)
	a.reporter.nextReportAt = time.Millisecond
	segment := shard.openSegment()
	a.sendRecords(segment, 1, 1)
	a.flush()
	segment.Cut = 3
	a.Step(shard.now, sequencerAddress, &protocol.SegmentStates{Known: []protocol.SegmentState{*segment}})
	a.sendRecords(segment, 2, 4)
	a.flush()
	a.Tick(a.reporter.nextReportAt)
	report := takeMessages[protocol.ReportTails](shard)[0].Segments[0]
	require.NotEmpty(t, report.Headers)
	for index, header := range report.Headers {
		require.Equal(t, makeRecord(report.HeadersFirst+uint64(index), 10).Header, header)
	}
}
