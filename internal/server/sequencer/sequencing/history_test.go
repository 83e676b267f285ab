package sequencing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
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
