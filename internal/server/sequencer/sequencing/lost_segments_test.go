package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestAgentWithALostChangeCannotSaveUntilTheChangeReturns(t *testing.T) {
	h := newHarness(t, 1)
	lost := h.openAgent("a")
	next := h.rollSegment(lost, 1)
	for _, replica := range lost.Replicas {
		require.Empty(t, h.takeSeals(serverA))
		h.sendToLeader(protocol.AddressOf(replica.Node), &protocol.ReportAbandoned{Lost: []protocol.SegmentID{lost.ID}})
		h.advanceTime(time.Second)
	}
	require.NotEmpty(t, h.takeSeals(serverA), "the open segment must stop acknowledging")
	require.Equal(t, lostSegmentCause, h.requestLogState(&protocol.OpenSegment{Agent: "a", Writer: 1, Previous: next.ID}).Waiting)
	h.requestCut(lost.ID, 1)
	require.EqualValues(t, 2, h.rollSegment(next, 1).First)
}
