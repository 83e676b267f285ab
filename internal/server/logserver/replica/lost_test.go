package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// markLost closes segment at 4, with two records cut.
func markLost(segment *protocol.SegmentState) {
	closeAndCut(segment, 2)
	segment.IsLost, segment.End, segment.EndHash = true, 4, computeHash(segment, 4)
}

func TestDrainCopiesTheCutRecordsOfALostSegment(t *testing.T) {
	shard, a, b, draining := newTestShard(t, 1)
	lost := shard.openSegment()
	draining.sendRecords(lost, 1, 3)
	for sequence := range uint64(2) {
		a.sendRecord(lost, makeRecord(sequence+1, 11)) // a broken writer's other records
	}
	b.sendRecord(lost, makeRecord(1, 12))
	markLost(lost)
	members := []*testServer{a, b, shard.drainThirdServer()}

	draining.down = true
	shard.runFor(3 * time.Second)
	for _, member := range members {
		require.False(t, member.canProve(lost), "server %d", member.id)
		require.NotZero(t, member.GetHealth().UnderReplicatedSegments)
	}
	draining.down = false
	shard.runFor(3 * time.Second)
	for _, member := range members {
		expected := protocol.Proof{Nonce: 7, Boot: member.Boot, ListedThrough: 1, Lost: []protocol.SegmentTail{makeTail(lost, 2)}}
		require.Equal(t, []protocol.Proof{expected}, member.requestProofs(lost.ID))
		require.True(t, holdsAnchor(member.storage, lost.ID, lost.GetCutPrefix()))
		require.Zero(t, member.GetHealth().UnderReplicatedSegments)
	}
}

func TestLostRecordsAreCopiedAndReportedWhenTheirHolderReturns(t *testing.T) {
	shard, a, _, holder := newTestShard(t, 1)
	lost := shard.openSegment()
	holder.sendRecords(lost, 1, 4)
	holder.flush()
	holder.restart()
	takeMessages[protocol.ReportTails](shard)
	holder.down = true
	markLost(lost)
	shard.runFor(3 * time.Second)
	require.Empty(t, takeMessages[protocol.ReportTails](shard))

	holder.down = false
	shard.runFor(3 * time.Second)
	a.requireRecords(lost, 4)
	require.True(t, a.canProve(lost))
	require.Empty(t, a.requestProofs(lost.ID)[0].Lost)
	require.EqualValues(t, 4, takeMessages[protocol.ReportTails](shard)[0].Segments[0].Durable)
}

func TestEndWhoseOnlyCopyIsDamagedIsReportedAsLost(t *testing.T) {
	shard, holder, _, _ := newTestShard(t, 1)
	lost := shard.openSegment()
	holder.sendRecords(lost, 1, 1)
	holder.flush()
	require.True(t, holder.storage.Damage(lost.ID, 1))
	holder.HandleDamage(shard.now, protocol.SegmentRange{Segment: lost.ID, First: 1, Last: 1})
	lost.Closed, lost.End, lost.EndHash = true, 1, computeHash(lost, 1)
	shard.runFor(3 * time.Second)
	reporters := map[protocol.Address]bool{}
	for _, sent := range shard.outbox {
		if report, isReport := sent.message.(*protocol.ReportAbandoned); isReport && len(report.Lost) > 0 {
			reporters[sent.from] = true
		}
	}
	require.Len(t, reporters, 3)
}
