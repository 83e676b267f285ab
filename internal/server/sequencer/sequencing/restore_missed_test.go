package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
	"github.com/civet-labs/cutlog/internal/server/sequencer/takeover"
	"github.com/civet-labs/cutlog/internal/testutil/raftstoretest"
)

// newDetachedVoter returns voter 3 on storage. The harness queues its messages, and delivers none to it.
func (h *harness) newDetachedVoter(storage *raftstoretest.MemoryStorage, view *cluster.View) *Machine {
	return NewMachine(Config{
		Self: 3, Storage: storage, Sender: harnessSender{h, protocol.AddressOf(3)}, Random: h.random, Views: cluster.NewNodeViewHolder(view),
	})
}

func TestVoterWithDiscardedCommitsStopsWhenItJoinsTheRestoredHistory(t *testing.T) {
	h := newHarness(t, 1)
	h.requestCut(h.openAgent("a").ID, 2)
	copies, point := h.cloneStorages(), h.waitForLeader().env.State.Terms.Progress.Last
	h.requestCut(h.openAgent("lost").ID, 2)
	oldDisk, oldView := h.storages[3].Clone(), h.views.Get()
	h.storages = copies
	h.beginRestore(point)
	restoredView := h.runSurvey(2).View

	voter := h.newDetachedVoter(oldDisk, oldView.MakePendingView(restoredView.HistoryID))
	require.NoError(t, voter.Process(h.now))
	h.queue = nil
	voter.env.Views.Offer(1, restoredView)
	voter.Step(h.now, protocol.AddressOf(1), &protocol.QueryGate{Nonce: 1})
	require.ErrorIs(t, voter.Process(h.now+time.Second), takeover.ErrRestoreMissed)
	require.Empty(t, h.queue, "it sends no gate query and no gate response")
}

func TestVoterWithoutAHistoryIDOrCommitPointStopsInARestoredHistory(t *testing.T) {
	h, storage := newRestoringHarness(t), raftstoretest.NewMemoryStorage()
	storage.Bootstrap(h.views.Get().ListVoters(), state.MakeInitialRows(makeView(1)))
	restoredView := h.runSurvey(2).View
	require.ErrorIs(t, h.newDetachedVoter(storage, restoredView).Process(h.now), takeover.ErrRestoreMissed)
	require.NoError(t, h.newDetachedVoter(raftstoretest.NewMemoryStorage(), restoredView).Process(h.now), "an empty voter joins")
}

func TestVotersThatLoggedARestoreKeepTheirStateAfterAPowerLoss(t *testing.T) {
	h := newRestoringHarness(t)
	h.views = cluster.NewViewHolder(h.runSurvey(2).View)
	h.restartWithOrigin(protocol.OriginInPlace)
	require.NotEqual(t, h.views.Get().HistoryID, h.machines[1].GetView().HistoryID, "the restore is in the log, but not applied")
	require.EqualValues(t, 2, h.waitForLeader().env.State.LastPosition)
}
