package sequencing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/segments"
)

func TestTailThatCannotBeCopiedIsDroppedOnlyIfItWasNeverAcknowledged(t *testing.T) {
	for _, hasRestarted := range []bool{false, true} {
		h, _ := fenceWriter(t)
		if hasRestarted {
			h.startNode(serverC)
		}
		for end := h.now + 4*segments.FillTimeout; h.now < end; h.advanceTime(TickInterval) {
			h.serveSealsOf(serverA, map[cluster.NodeID]string{serverA: "ab"})
			h.serveSealsOf(serverB, map[cluster.NodeID]string{serverB: "a"})
			h.serveSealsOf(serverC, map[cluster.NodeID]string{serverC: "a"})
		}
		if hasRestarted {
			require.False(t, h.waitForLeader().env.State.Segments[1].Closed, "the restarted replica may have lost the second record")
		} else {
			h.requireEnd("a")
		}
	}
}

func TestRequestPastTheEndOfAFullyCutSegmentGetsAResponse(t *testing.T) {
	h := newHarness(t, 1)
	opened := h.openAgent("a")
	h.rollSegment(opened, 2)
	h.requestCut(opened.ID, 5)
	h.requestCut(opened.ID+2, 5)
	require.Empty(t, takeMessages[*protocol.RetiredSegments](h, protocol.AddressOf(indexerID)))
	h.requestCut(opened.ID, 5)
	expected := &protocol.RetiredSegments{Segments: []protocol.SegmentID{opened.ID}, LastNumber: 1}
	require.Equal(t, expected, takeOneMessage[*protocol.RetiredSegments](h, protocol.AddressOf(indexerID)))
}
