package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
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
	require.Empty(t, h.waitForLeader().state.liveSegments)
	require.EqualValues(t, 4, h.rollSegment(opened, 3).First)
}
