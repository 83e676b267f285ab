package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSpareThatReturnsSucceedsARemovedVoter(t *testing.T) {
	h := newHarness(t, 1)
	spare := h.addNode("sequencer-4", markSpare)
	h.stopNode(spare)
	h.stopNode(3)
	h.advanceTime(5 * time.Second)
	h.drainNode("sequencer-3")
	h.waitForVoters(1, 2)
	h.startNode(spare)
	h.waitForVoters(1, 2, spare)

	unneeded := h.addNode("sequencer-5", markSpare)
	h.advanceTime(5 * time.Second)
	require.NotContains(t, h.waitForLeader().env.State.View.ListVoters(), unneeded)
	require.Empty(t, h.listProblems())
}
