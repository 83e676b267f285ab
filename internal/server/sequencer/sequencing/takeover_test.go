package sequencing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func (h *harness) bootstrapAllVoters() {
	for id := range cluster.NodeID(3) {
		h.startBootstrappedVoter(id+1, string(rune('a'+id)))
	}
}

// restartWithOrigin restarts every node.
func (h *harness) restartWithOrigin(origin protocol.DirectoryOrigin) {
	view := h.views.Get()
	for _, node := range view.Nodes {
		h.startNode(node.ID)
		h.heartbeats[node.ID].Witness = protocol.WitnessReport{HistoryID: view.HistoryID, Origin: origin}
	}
}

func (h *harness) hasServingLeader() bool {
	return slices.ContainsFunc(h.listMachines(), func(m *Machine) bool { return m.leader != nil })
}

func (h *harness) getTakeoverWait() string {
	for _, m := range h.listMachines() {
		if m.takeover.IsPending() {
			return m.GetHealth().Detail
		}
	}
	return ""
}

func TestRevocationsThatAnyHostRecordsJoinTheView(t *testing.T) {
	const earlyID, lateID = "0123456789abcdef", "fedcba9876543210"
	h := newHarness(t, 1)
	h.bootstrapAllVoters()
	h.heartbeats[serverA].RecordedRevocations = []string{earlyID}
	require.Equal(t, []string{earlyID}, h.waitForLeader().GetView().RevokedTokens, "the leader confirms no view before that")

	h.heartbeats[serverB].RecordedRevocations = []string{lateID}
	h.advanceTime(time.Second)
	require.Equal(t, []string{earlyID, lateID}, h.views.Get().RevokedTokens)
}

func TestNewHistoryIsOfferedToSilentMembersBeforeItIsReady(t *testing.T) {
	h := newHarness(t, 1)
	h.bootstrapAllVoters()
	h.stopNode(serverA)
	h.waitUntil("the silent member is offered the history ID", func() bool {
		offers := takeMessages[*protocol.UpdateView](h, protocol.AddressOf(serverA))
		return slices.ContainsFunc(offers, func(offer *protocol.UpdateView) bool { return offer.View.HistoryID != "" })
	})
	h.advanceTime(time.Second)
	require.False(t, h.hasServingLeader())
	for _, m := range h.listMachines() {
		require.False(t, m.GetHealth().Ready)
	}
	h.waitForLeader()
}

func TestWitnessThatReturnsLateStopsTheLeaderForGood(t *testing.T) {
	for name, addEvidence := range map[string]func(*protocol.Heartbeat){
		"position":       func(heartbeat *protocol.Heartbeat) { heartbeat.Health.Position = 3 },
		"longer term":    func(heartbeat *protocol.Heartbeat) { heartbeat.Witness.Point.CommandCount += 100 },
		"another leader": func(heartbeat *protocol.Heartbeat) { heartbeat.Witness.Point.TermID += 2 },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1)
			h.requestCut(h.openAgent("a").ID, 2)
			heartbeat := h.heartbeats[indexerID]
			heartbeat.Health.Position = 2
			heartbeat.Witness = protocol.WitnessReport{HistoryID: h.views.Get().HistoryID, Point: h.waitForLeader().env.State.Terms.Progress.Last}
			h.advanceTime(time.Second)
			require.True(t, h.hasServingLeader())

			addEvidence(heartbeat)
			h.advanceTime(time.Second)
			require.False(t, h.hasServingLeader())
			verdicts := takeMessages[*protocol.HistoryVerdict](h, protocol.AddressOf(indexerID))
			require.True(t, verdicts[len(verdicts)-1].IsLost)

			h.restartWithOrigin(protocol.OriginInPlace)
			h.advanceTime(5 * time.Second)
			require.Contains(t, h.getTakeoverWait(), "the sequencers have lost commits: they end at position 2, and indexer-1 has seen")
		})
	}
}
