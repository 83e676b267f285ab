package sequencing

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

// These tests run the procedures of "Lost commits" in docs/backup.md.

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

// restartAsDeclaredRestore restarts every node on a declared copy, or empty if it is a voter without storage.
func (h *harness) restartAsDeclaredRestore() {
	view := h.views.Get()
	for _, node := range view.Nodes {
		report := h.heartbeats[node.ID].Witness
		report.HistoryID, report.Origin = view.HistoryID, protocol.OriginCopy
		if node.Role == cluster.Sequencer && h.storages[node.ID] == nil {
			report = protocol.WitnessReport{Origin: protocol.OriginEmpty}
		}
		h.startNode(node.ID)
		h.heartbeats[node.ID].Witness = report
		if machine := h.machines[node.ID]; machine != nil {
			machine.takeover.SetOrigin(report.Origin)
		}
	}
	h.advanceTime(30 * time.Second)
}

// restoreSurveyWait is the wait of a restore that has begun, because the harness's log servers report no records.
const restoreSurveyWait = "the cluster was restored from copies"

func TestRestoreBeginsIfTheVoterWithLostCommitsIsEmptied(t *testing.T) {
	h := newHarness(t, 1)
	delete(h.storages, h.startSoleWitnessOfLostCommits())
	h.restartAsDeclaredRestore()
	require.Contains(t, h.getTakeoverWait(), restoreSurveyWait)
}

func TestKnownIssueRestoreStallsIfAVoterKeepsTheLostCommits(t *testing.T) {
	h := newHarness(t, 1)
	h.startSoleWitnessOfLostCommits()
	h.restartAsDeclaredRestore()
	var gateWaits []string
	for _, machine := range h.listMachines() {
		if detail := machine.GetHealth().Detail; strings.Contains(detail, "at the start gate") {
			gateWaits = append(gateWaits, detail)
		}
	}
	knownissue.ExpectFailure(t, len(gateWaits) < 2, "a majority of the voters pass their start gates", gateWaits)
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
