package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/liveness"
)

func TestAbandonedSegmentIsClosedAndItsWriterCanContinue(t *testing.T) {
	h := newHarness(t, 1)
	opened := h.openAgent("a")
	report := &protocol.ReportAbandoned{Segments: []protocol.SegmentID{opened.ID, opened.ID + 1}}
	h.sendToLeader(protocol.AddressOf(serverA), report, report)
	h.sendToLeader(protocol.AddressOf(indexerID), report)
	h.advanceTime(time.Second)
	require.Empty(t, h.takeSeals(serverA), "one replica may be cut off from the writer")

	h.sendToLeader(protocol.AddressOf(serverB), report)
	h.advanceTime(time.Second)
	h.respondToSeal(serverA, 3)
	h.respondToSeal(serverB, 3)
	h.requestCut(opened.ID, 3)
	require.Empty(t, h.waitForLeader().env.State.LiveSegments)
	require.EqualValues(t, 4, h.rollSegment(opened, 3).First)
}

func TestSegmentsOfASilentGatewayStayOpen(t *testing.T) {
	h := newHarness(t, 1)
	gateway := h.addNode("gateway-9", nil)
	h.requestLogState(&protocol.AcquireLog{Agent: "a", Writer: 1, Gateway: gateway})
	opened := h.verifyGrant(h.requestLogState(&protocol.OpenSegment{Agent: "a", Writer: 1}))
	reportAbandonment := func() []*protocol.Seal {
		h.advanceTime(2 * liveness.DownTimeout)
		for _, replica := range opened.Replicas {
			h.sendToLeader(protocol.AddressOf(replica.Node), &protocol.ReportAbandoned{Segments: []protocol.SegmentID{opened.ID}})
		}
		h.advanceTime(time.Second)
		return h.takeSeals(serverA)
	}
	h.stopNode(gateway)
	require.Empty(t, reportAbandonment())
	h.startNode(gateway)
	require.NotEmpty(t, reportAbandonment())
}
