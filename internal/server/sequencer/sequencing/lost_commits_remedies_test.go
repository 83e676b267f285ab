package sequencing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/takeover"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

// These tests run the procedures of "Lost commits" in docs/restore-copies.md.

// recordWitnessedPoint makes the node id report the commit point that machine has applied.
func (h *harness) recordWitnessedPoint(id cluster.NodeID, machine *Machine) {
	historyID, progress, _ := machine.GetCommits()
	h.heartbeats[id].Witness = protocol.WitnessReport{HistoryID: historyID, Point: progress.Last}
}

// startSoleWitnessOfLostCommits overrides the gate of a lagging voter, and then starts the only node that has seen the later commits.
// The indexer witnesses the term that the override begins. That term has no other command.
func (h *harness) startSoleWitnessOfLostCommits() (returning cluster.NodeID) {
	h.openAgent("a")
	lagging := h.waitForLeader().env.Self
	h.stopNode(lagging)
	h.openAgent("b")
	h.advanceTime(time.Second)
	survivors := slices.DeleteFunc(h.views.Get().ListVoters(), func(id cluster.NodeID) bool { return id == lagging })
	emptied, returning := survivors[0], survivors[1]
	h.stopNode(returning)
	delete(h.storages, emptied)
	h.startNode(emptied)
	h.startNode(lagging)
	h.machines[lagging].OverrideGate()
	leader := h.waitForLeader()
	h.advanceTime(5 * time.Second)
	h.recordWitnessedPoint(indexerID, leader)

	h.startNode(returning)
	h.recordWitnessedPoint(returning, h.machines[returning])
	h.advanceTime(5 * time.Second)
	require.Contains(h.t, h.getTakeoverWait(), "the sequencers have lost commits")
	require.NotContains(h.t, h.machines[returning].GetHealth().Detail, "lost commits")
	return returning
}

func TestRestoreAfterLostCommitsNeedsNoVoterToBeEmptied(t *testing.T) {
	for _, isEmptied := range []bool{false, true} {
		h := newHarness(t, 1)
		returning := h.startSoleWitnessOfLostCommits()
		if isEmptied {
			delete(h.storages, returning)
		}
		h.expectedError = takeover.ErrRestoreMissed
		h.beginRestore(protocol.CommitPoint{})
		require.Nil(t, h.serveSurvey(func(_ cluster.NodeID, query *protocol.QueryStoredTails) *protocol.StoredTails {
			return &protocol.StoredTails{Nonce: query.Nonce, Tails: make([]uint64, len(query.Segments))}
		}))
		h.requireNamedPosition("they had lost commits", 0)
		h.machines[returning].env.Views.Update(h.views.Get())
		h.advanceTime(5 * time.Second)
		require.Equal(t, isEmptied, h.machines[returning] != nil, "only a voter with the lost commits stops, to discard them")
		require.True(t, h.hasServingLeader())
	}
}

func TestKnownIssueDiskOfTheSoleWitnessDoesNotEndTheLoss(t *testing.T) {
	for name, isOverrideWitnessed := range map[string]bool{"witnessed term": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1)
			returning := h.startSoleWitnessOfLostCommits()
			if !isOverrideWitnessed {
				h.startNode(indexerID)
			}
			for _, id := range h.views.Get().ListVoters() {
				if id != returning {
					delete(h.storages, id)
				}
				h.startNode(id)
			}
			h.machines[returning].OverrideGate()
			h.advanceTime(30 * time.Second)
			if !isOverrideWitnessed {
				require.True(t, h.hasServingLeader())
				return
			}
			knownissue.ExpectFailure(t, h.hasServingLeader(), "the cluster serves, because the override published nothing", h.getTakeoverWait())
			require.Contains(t, h.getTakeoverWait(), "indexer-1 has seen commits that they lack")
		})
	}
}
