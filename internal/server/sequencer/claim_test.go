package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestEndThatNoReplicaHoldsIsNotCommitted(t *testing.T) {
	for name, request := range map[string]protocol.Message{
		"release": &protocol.ReleaseSegment{Agent: "a", Writer: 1, Segment: 1, End: 5},
		"roll":    &protocol.OpenSegment{Agent: "a", Writer: 1, Previous: 1, End: 5},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1)
			opened := h.openAgent("a")
			h.sendToLeader(clientAddress, request)
			require.Empty(t, h.inboxes[clientAddress])
			h.answerSeal(serverA, 2)
			h.answerSeal(serverB, 2)
			takeOneMessage[*protocol.LogState](h, clientAddress)
			require.EqualValues(t, 2, h.waitForLeader().state.segments[opened.ID].End)
			require.EqualValues(t, 3, h.rollSegment(opened, 5).First)
		})
	}
}

func TestRollNeedsOnlyOneHolderWhenTheOthersAreSilent(t *testing.T) {
	h := newHarness(t, 2)
	roll := &protocol.OpenSegment{Agent: "a", Writer: 1, Previous: h.openAgent("a").ID, End: 5}
	h.sendToLeader(clientAddress, roll)
	require.Contains(t, h.requestLogState(roll).Waiting, "logserver-1, logserver-2, logserver-3")
	require.EqualValues(t, 5, h.answerSeal(serverA, 5).FillThrough)
	require.Empty(t, h.inboxes[clientAddress])
	h.advanceTime(time.Second)
	requireGrantFrom(h, 6)
}
