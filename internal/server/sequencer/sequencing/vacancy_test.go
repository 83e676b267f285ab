package sequencing

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovalOfAVacantIndexerActivatesASpare(t *testing.T) {
	h := startIndexers(t, 4)
	lost := h.views.Get().Groups[1].Members
	for _, id := range lost {
		h.stopNode(id)
	}
	h.waitUntil("the group is replaced", func() bool { return h.isRemoved(lost[0]) && h.isRemoved(lost[1]) })
	h.replaceAfter = 0 // so that no repair fills the vacancy first
	for _, id := range h.views.Get().ListVoters() {
		h.startNode(id)
	}
	h.waitForLeader()
	spare := h.addSpare("indexer-5", "")
	h.advanceTime(heartbeatInterval)
	replaced, _ := h.views.Get().FindNode(lost[0])
	require.NoError(t, h.removeNode(replaced.Name))
	successor, _ := h.views.Get().FindNode(spare)
	require.False(t, successor.Spare)
}
