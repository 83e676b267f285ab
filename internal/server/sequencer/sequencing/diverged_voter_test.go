package sequencing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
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

func TestStatusNamesTheRemedyForADivergedVoter(t *testing.T) {
	h := newHarness(t, 1)
	diverged := h.startDivergedVoter()
	require.Contains(t, h.listProblems(), `is not in the leader's log, so it cannot catch up; see "A diverged voter" in docs/status.md`)

	delete(h.storages, diverged)
	h.startNode(diverged)
	h.waitUntil("the status has no problem", func() bool { return h.listProblems() == "" })
}

func TestKnownIssueVoterWithAReplacedEmptyEntryDoesNotCatchUp(t *testing.T) {
	h := newHarness(t, 1)
	health := h.machines[h.startDivergedVoter()].GetHealth()
	require.NotContains(t, health.Detail, "start gate")
	knownissue.ExpectFailure(t, health.Ready, "the voter catches up, because it has applied no lost command", health.Detail)
}
