package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/consensus"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
	"github.com/civet-labs/cutlog/internal/testutil/raftstoretest"
)

// startBootstrappedVoter starts a voter on a new disk, with only the cluster file's view.
func (h *harness) startBootstrappedVoter(id cluster.NodeID, bootstrapID string) {
	view := makeView(1)
	h.views = cluster.NewViewHolder(view.Clone())
	view.BootstrapIDs = []string{bootstrapID}
	h.storages[id] = raftstoretest.NewMemoryStorage()
	h.storages[id].Bootstrap(view.ListVoters(), state.MakeInitialRows(view))
	h.startNode(id)
}

func TestVoterTellsItsOwnBootstrapDiskFromALaterBootstrap(t *testing.T) {
	h := newHarness(t, 1)
	for index, bootstrapID := range []string{"first", "second", "third"} {
		h.startBootstrappedVoter(cluster.NodeID(index+1), bootstrapID)
	}
	h.waitUntil("the history has an ID", func() bool { return h.views.Get().HistoryID != "" })
	offered := h.views.Get()
	for bootstrapID, expected := range map[string]string{"second": offered.HistoryID, "later": ""} {
		h.startBootstrappedVoter(2, bootstrapID)
		h.machines[2].Step(h.now, protocol.AddressOf(1), &protocol.UpdateView{View: *offered})
		require.Equal(t, expected, h.machines[2].env.Views.Get().HistoryID)
	}
}

func TestVotersWithDifferentInitialStatesFormNoGroup(t *testing.T) {
	h := newHarness(t, 1)
	restoredID, plainID := makeView(1).NewBootstrapID([]byte("checkpoint"), true), makeView(1).NewBootstrapID(nil, true)
	for index, bootstrapID := range []string{restoredID, restoredID, plainID} {
		h.startBootstrappedVoter(cluster.NodeID(index+1), bootstrapID)
	}
	for range 2 {
		h.advanceTime(10 * time.Second)
		require.Empty(t, h.views.Get().HistoryID)
		require.Contains(t, h.machines[1].GetRaftNode().GetStatus().Waiting, "its bootstrap differs from that of sequencer-3")
		require.Contains(t, h.machines[3].GetRaftNode().GetStatus().Waiting, "its bootstrap differs from that of sequencer-1, sequencer-2")
		h.machines[1].GetRaftNode().OverrideGate()
	}
	h.startBootstrappedVoter(3, makeView(1).NewBootstrapID([]byte("checkpoint"), false))
	h.waitUntil("the history has an ID", func() bool { return h.views.Get().HistoryID != "" })
	require.NotContains(t, h.views.Get().BootstrapIDs, plainID)

	// A later bootstrap must not replay the group's log on its own state.
	h.expectedError = consensus.ErrDiverged
	h.startBootstrappedVoter(3, plainID)
	h.waitUntil("the voter discards its state", func() bool { return h.machines[3] == nil })
	h.storages[3] = nil
	h.startNode(3)
	h.waitUntil("the voter has the group's state", func() bool { return h.machines[3].env.State.View.HistoryID != "" })
}

func TestBootstrapDigestCoversAllButTheAddresses(t *testing.T) {
	getDigest := func(edit func(*cluster.View)) string {
		view := makeView(1)
		edit(view)
		return cluster.GetBootstrapDigest([]string{view.NewBootstrapID(nil, false)})
	}
	expected := getDigest(func(*cluster.View) {})
	require.Equal(t, expected, getDigest(func(view *cluster.View) { view.Nodes[0].Address = "127.0.0.1:9" }))
	require.NotEqual(t, expected, getDigest(func(view *cluster.View) { view.Nodes[0].Host = "other" }))
	require.NotEqual(t, expected, getDigest(func(view *cluster.View) { view.Shards = nil }))
	require.NotEqual(t, expected, getDigest(func(view *cluster.View) { view.ArchiveURL = "file:///archive" }))
}
