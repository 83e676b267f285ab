package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/segments"
)

func (h *harness) requestPrefix(records string) {
	prefix := makePrefix(records)
	h.sendToLeader(protocol.AddressOf(indexerID),
		&protocol.RequestCut{Tails: []protocol.SegmentTail{{Segment: 1, Tail: prefix.Last, Hash: prefix.Hash}}})
	h.advanceTime(TickInterval)
}

func TestRecordIsCutWhileItsOtherHolderIsDownAndNoOtherChainFollows(t *testing.T) {
	h := newHarness(t, 1)
	opened := h.openAgent("a")
	h.stopNode(serverB)
	h.startNode(serverC)
	records := map[cluster.NodeID]string{serverA: "aY", serverC: ""}
	h.serveSeals(records, segments.RollGracePeriod+4*segments.FillTimeout)
	require.Equal(t, "aY", records[serverC])
	h.requestPrefix("aX")
	h.serveSeals(records, 3*segments.FillTimeout)
	requireOnlyCut := func() {
		last := h.getLastSegment()
		require.False(t, last.Closed)
		require.Equal(t, makePrefix("aY"), last.GetCutPrefix())
	}
	requireOnlyCut()

	// Before serverC lost its disk, it had agreed with serverB on other records.
	h.stopNode(h.waitForLeader().env.Self)
	h.advanceTime(2 * time.Second)
	h.requestPrefix("aXZ")
	h.sendToLeader(clientAddress, &protocol.ReleaseSegment{Agent: "a", Writer: 1, Segment: 1, End: 3, Acknowledgements: signEnd(opened, 3)})
	requireOnlyCut()

	h.startNode(serverB)
	records[serverB] = "aY"
	h.serveSeals(records, segments.RollGracePeriod+4*segments.FillTimeout)
	require.True(t, h.getLastSegment().Closed)
}

func TestHeldTailThatNoResolverRepeatsIsNotCut(t *testing.T) {
	h := newHarness(t, 1)
	first := h.openAgent("a")
	h.requestCut(h.rollSegment(first, 1).ID, 2)
	h.advanceTime(2 * time.Second)
	h.requestCut(first.ID, 1)
	require.EqualValues(t, 1, h.waitForLeader().env.State.LastPosition)
}

func TestFrozenSegmentWithThreeDifferentTailsIsClosed(t *testing.T) {
	h := newHarness(t, 1)
	h.openAgent("a")
	h.stopNode(serverB)
	h.startNode(serverC)
	records := map[cluster.NodeID]string{serverA: "XX", serverC: "Y"}
	h.serveSeals(records, segments.RollGracePeriod+4*segments.FillTimeout)
	require.True(t, h.getLastSegment().IsFrozen)

	h.startNode(serverB)
	records[serverB] = "ZZZ"
	h.serveSeals(records, 6*segments.FillTimeout)
	require.True(t, h.getLastSegment().Closed)
}
