package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

var absentMembers = []cluster.NodeID{serverA, serverB, serverC}

// electLeaderWithUncommittedCut starts two voters on copies, beside a deposed leader whose log ends with a cut that they lack.
// absentMembers are down, and the indexer watches that leader's cuts.
func (h *harness) electLeaderWithUncommittedCut() (leader *Machine) {
	opened, leader := h.openAgent("a"), h.waitForLeader()
	var copied []cluster.NodeID
	for _, id := range h.views.Get().ListVoters() {
		if id != leader.env.Self {
			copied = append(copied, id)
			h.stopNode(id)
		}
	}
	h.requestCut(opened.ID, 2)
	for _, id := range absentMembers {
		h.stopNode(id)
	}
	h.advanceTime(5 * time.Second)
	require.Len(h.t, leader.node.ListUnappliedCommands(), 1)
	for _, id := range copied {
		h.startNode(id)
		h.machines[id].takeover.SetOrigin(protocol.OriginCopy)
		h.heartbeats[id].Witness = protocol.WitnessReport{HistoryID: h.views.Get().HistoryID, Origin: protocol.OriginCopy}
	}
	h.advanceTime(5 * time.Second)
	require.Contains(h.t, leader.GetHealth().Detail, "so it waits for logserver-1")
	return leader
}

// watchCuts returns the cuts that machine sends to the indexer within a second.
func (h *harness) watchCuts(machine *Machine) (cuts []protocol.Cut) {
	h.sendTo(machine, protocol.AddressOf(indexerID), &protocol.WatchCuts{Next: 1, Through: 100, Rewind: true})
	h.advanceTime(time.Second)
	for _, message := range takeMessages[*protocol.Cuts](h, protocol.AddressOf(indexerID)) {
		cuts = append(cuts, message.Cuts...)
	}
	return cuts
}

func TestVotersOnCopiesPublishNoInheritedCutWhileTheyWait(t *testing.T) {
	for name, endWait := range map[string]func(*harness, *Machine){
		"override": func(_ *harness, leader *Machine) { leader.OverrideGate() },
		"members start": func(h *harness, _ *Machine) {
			for _, id := range absentMembers {
				h.startNode(id)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1)
			leader := h.electLeaderWithUncommittedCut()
			for _, machine := range h.listMachines() {
				require.Empty(t, h.watchCuts(machine))
			}
			endWait(h, leader)
			require.Len(t, h.watchCuts(leader), 1)
		})
	}
}

// startWitnessOfAnotherTerm starts one of absentMembers, with a commit of a term that leader lacks.
func (h *harness) startWitnessOfAnotherTerm(leader *Machine) {
	laterPoint := leader.env.State.Terms.Progress.Last
	laterPoint.TermID += 2
	h.startNode(serverA)
	h.heartbeats[serverA].Witness = protocol.WitnessReport{HistoryID: h.views.Get().HistoryID, Point: laterPoint}
}

func TestOneWitnessStopsVotersOnCopiesWithInheritedEntries(t *testing.T) {
	h := newHarness(t, 1)
	h.startWitnessOfAnotherTerm(h.electLeaderWithUncommittedCut())
	h.advanceTime(time.Second)
	verdicts := takeMessages[*protocol.HistoryVerdict](h, protocol.AddressOf(serverA))
	require.NotEmpty(t, verdicts)
	require.True(t, verdicts[len(verdicts)-1].IsLost)
}

func TestKnownIssueVotersOnCopiesPublishAnInheritedCutBeforeTheyStop(t *testing.T) {
	h := newHarness(t, 1)
	leader := h.electLeaderWithUncommittedCut()
	h.startWitnessOfAnotherTerm(leader)
	cuts := h.watchCuts(leader)
	require.Contains(t, h.getTakeoverWait(), "the sequencers have lost commits")
	knownissue.ExpectFailure(t, len(cuts) == 0, "no cut is sent that the lost commits may have replaced", cuts)
}
