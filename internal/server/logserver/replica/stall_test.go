package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestIdleWriterLearnsOfTheRecoveryOfItsSegment(t *testing.T) {
	shard, a, _, _ := newTestShard(t, 1)
	segment := shard.openSegment()
	a.sendRecords(segment, 1, 1)
	a.flush()
	a.seal(segment, 0)
	closeAndCut(segment, 1)
	shard.runFor(2 * time.Second)
	shard.requireRefusals(protocol.RefusedSealed)
}

func TestReplicaWithDamageAcrossTheCutRespondsToASeal(t *testing.T) {
	shard, a, b, c := newTestShard(t, 1)
	segment := shard.openSegment()
	for server, last := range map[*testServer]uint64{a: 7, b: 5, c: 5} {
		server.sendRecords(segment, 1, last)
		server.flush()
	}
	segment.Cut, segment.CutHash = 5, computeHash(segment, 5)
	for _, server := range shard.servers {
		server.restart()
	}
	a.storage.Damage(segment.ID, 5)
	a.storage.Damage(segment.ID, 6)
	shard.runFor(2 * time.Second)
	a.seal(segment, 0)
	shard.runFor(2 * time.Second)
	require.NotEmpty(t, takeMessages[protocol.Sealed](shard))
	_, err := a.storage.ReadRecord(segment.ID, 5)
	require.NoError(t, err)
}

func TestRecordAboveTheResponseLimitIsPulledAlone(t *testing.T) {
	const maxBytes = 2000
	shard, a, _, _ := newTestShard(t, 1)
	segment := shard.openSegment()
	a.sendRecords(segment, 1, 1)
	a.sendRecord(segment, makeRecord(2, 2*maxBytes))
	a.flush()
	countRecords := func(ranges ...protocol.SegmentRange) (counts []int) {
		for _, run := range readRecords(a.storage, &protocol.PullRecords{Ranges: ranges}, maxBytes).Runs {
			counts = append(counts, len(run.Records))
		}
		return counts
	}
	small, large := protocol.SegmentRange{Segment: 1, First: 1, Last: 1}, protocol.SegmentRange{Segment: 1, First: 2, Last: 2}
	require.Equal(t, []int{1}, countRecords(protocol.SegmentRange{Segment: 1, First: 1, Last: 2}))
	require.Equal(t, []int{1}, countRecords(small, large), "an empty run would deny the large record")
	require.Equal(t, []int{1}, countRecords(large))
}

func TestNewIdleSegmentsDoNotStarveTheScan(t *testing.T) {
	var idle idleSegments
	var queried []protocol.SegmentID
	for id := protocol.SegmentID(1); id <= 20; id++ {
		added := new(segment)
		added.ID = id
		if idle.addSegment(added); id >= 5 {
			queried = idle.appendNextIDs(queried, 1)
		}
	}
	require.Contains(t, queried, protocol.SegmentID(1))
}

func TestRepeatedAcknowledgementIsBoundedAndCountsInTheSendQueue(t *testing.T) {
	shard, a, _, _ := newTestShard(t, 1)
	segment := shard.openSegment()
	a.sendRecords(segment, 1, maxAcknowledgedTails+10)
	a.flush()
	takeMessages[protocol.Acknowledge](shard)
	a.sendRecords(segment, 1, 1)
	repeated := takeMessages[protocol.Acknowledge](shard)[0]
	require.Len(t, repeated.Tails, maxAcknowledgedTails)
	require.GreaterOrEqual(t, repeated.GetPayloadSize(), len(protocol.AppendMessage(nil, &repeated)))
}

func TestEndThatNoMemberHoldsIsReportedAsLost(t *testing.T) {
	shard, a, _, _ := newTestShard(t, 1)
	held, lost := shard.openSegment(), shard.openSegment()
	a.sendRecords(held, 1, 1)
	for _, segment := range shard.segments {
		segment.Closed, segment.End, segment.EndHash = true, 1, computeHash(segment, 1)
	}
	shard.runFor(3 * time.Second)
	reports := takeMessages[protocol.ReportAbandoned](shard)
	require.NotEmpty(t, reports)
	for _, report := range reports {
		require.Equal(t, []protocol.SegmentID{lost.ID}, report.Lost)
	}
}
