package sequencing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/consensus"
)

// startDivergedVoter returns a voter whose last committed entry, the empty first one of a term, an override has replaced.
func (h *harness) startDivergedVoter() cluster.NodeID {
	h.openAgent("a") // causes a checkpoint, so that the election causes none
	lagging := h.waitForLeader().env.Self
	h.stopNode(lagging)
	h.waitForLeader()
	survivors := slices.DeleteFunc(h.views.Get().ListVoters(), func(id cluster.NodeID) bool { return id == lagging })
	emptied, diverged := survivors[0], survivors[1]
	h.stopNode(diverged)
	h.storages[diverged] = h.storages[diverged].Clone() // without the unflushed store, it applies only up to the logged commit index
	delete(h.storages, emptied)
	h.startNode(emptied)
	h.startNode(lagging)
	h.machines[lagging].OverrideGate()
	h.openAgent("b")
	h.startNode(diverged)
	h.advanceTime(10 * time.Second)
	return diverged
}

func TestDivergedVoterThatLostNoCommandRejoinsEmpty(t *testing.T) {
	h := newHarness(t, 1)
	h.expectedError = consensus.ErrDiverged
	diverged := h.startDivergedVoter()
	require.Nil(t, h.machines[diverged], "it has stopped with the expected error")

	delete(h.storages, diverged)
	h.startNode(diverged)
	h.waitUntil("the status has no problem", func() bool { return h.listProblems() == "" })
}
