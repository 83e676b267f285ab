package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// drainThirdServer replaces server 3 with the spare, which it returns.
func (h *testShard) drainThirdServer() *testServer {
	view := h.views.Get().Clone()
	view.Version++
	view.Nodes[3].Spare, view.Shards[0].Members[2] = false, 4
	view.Drains = []cluster.Drain{{Node: 3, Shard: 1, LastSegment: uint64(len(h.segments))}}
	h.views.Update(view)
	return h.servers[3]
}

func (s *testServer) requestProofs(lastSegment protocol.SegmentID) []protocol.Proof {
	s.Step(s.shard.now, sequencerAddress, &protocol.RequestProof{Nonce: 7, Shard: 1, LastSegment: lastSegment})
	return takeMessages[protocol.Proof](s.shard)
}

func (s *testServer) canProve(segment *protocol.SegmentState) bool {
	return s.requestProofs(segment.ID)[0].IsComplete(segment.ID)
}

func TestOnlyCopyIsPulledFromDrainingServer(t *testing.T) {
	h, a, b, draining := newTestShard(t, 1)
	segment := h.openSegment()
	draining.sendRecords(segment, 1, 3)
	draining.flush()
	closeAndCut(segment, 3)
	require.Empty(t, h.servers[3].requestProofs(segment.ID), "a spare has no shard")
	members := []*testServer{a, b, h.drainThirdServer()}

	draining.down = true
	h.runFor(3 * time.Second)
	for _, member := range members {
		expected := protocol.Proof{Nonce: 7, Boot: member.Boot, ListedThrough: 1, IncompleteSegments: 1, MissingRecords: 3}
		require.Equal(t, []protocol.Proof{expected}, member.requestProofs(segment.ID))
	}
	draining.down = false
	h.runFor(3 * time.Second)
	for _, member := range members {
		member.requireRecords(segment, 3)
		require.True(t, member.canProve(segment))
	}
}

func TestProofExcludesOpenUncheckedAndDamagedSegments(t *testing.T) {
	h, a, _, _ := newTestShard(t, 1)
	segment := h.openSegment()
	a.sendRecords(segment, 1, 3)
	h.runFor(2 * time.Second)
	require.False(t, a.canProve(segment), "open")
	closeAndCut(segment, 3)
	h.runFor(6 * time.Second)
	require.True(t, a.canProve(segment))

	a.restart()
	require.False(t, a.canProve(segment), "not compared with the disk in this boot")
	h.runFor(time.Second)
	require.True(t, a.canProve(segment))

	a.HandleDamage(h.now, protocol.SegmentRange{Segment: segment.ID, First: 2, Last: 2})
	require.False(t, a.canProve(segment), "damaged")
	h.runFor(time.Second)
	require.True(t, a.canProve(segment))
}

func TestDrainingServerCopiesNoNewSegment(t *testing.T) {
	h, a, _, draining := newTestShard(t, 1)
	spare := h.drainThirdServer()
	segment := h.openSegment()
	a.sendRecords(segment, 1, 3)
	segment.Cut = 3
	h.runFor(3 * time.Second)
	spare.requireRecords(segment, 3)
	draining.requireRecords(segment, 0)
	require.Empty(t, draining.GetHealth().Detail)
}
