package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// startCopiesBesideAnUncommittedCut starts two voters on copies, beside a deposed leader whose log ends with a cut that they lack.
func (h *harness) startCopiesBesideAnUncommittedCut() (leader *Machine) {
	opened, leader := h.openAgent("a"), h.waitForLeader()
	var copied []cluster.NodeID
	for _, id := range h.views.Get().ListVoters() {
		if id != leader.env.Self {
			copied = append(copied, id)
			h.stopNode(id)
		}
	}
	h.requestCut(opened.ID, 2)
	h.advanceTime(5 * time.Second)
	require.Len(h.t, leader.node.ListUnappliedCommands(), 1)
	for _, id := range copied {
		h.startNode(id)
		h.heartbeats[id].Witness = protocol.WitnessReport{HistoryID: h.views.Get().HistoryID, Origin: protocol.OriginCopy}
	}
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

func TestVotersOnCopiesPublishNoInheritedCut(t *testing.T) {
	for _, hasSeenLaterTerm := range []bool{false, true} {
		h := newHarness(t, 1)
		deposed := h.startCopiesBesideAnUncommittedCut()
		if hasSeenLaterTerm {
			laterPoint := deposed.env.State.Terms.Progress.Last
			laterPoint.TermID += 2
			h.heartbeats[serverA].Witness = protocol.WitnessReport{HistoryID: h.views.Get().HistoryID, Point: laterPoint}
		}
		h.advanceTime(10 * time.Second)
		for _, machine := range h.listMachines() {
			require.Empty(t, h.watchCuts(machine))
			if machine != deposed {
				require.Contains(t, machine.GetHealth().Detail, "`cutlog cluster restore-copies`")
			}
		}
	}
}
