package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
)

func newCheckpointedHarness(t *testing.T) *harness {
	h := newArchiveHarness(t, 1, controller.Limits{})
	h.requestCut(1, 5)
	h.waitForCheckpoint()
	return h
}

// confirmVoters makes voters report a leader's verdict, as a node does that has run since one served.
func (h *harness) confirmVoters(voters ...cluster.NodeID) {
	for _, id := range voters {
		h.heartbeats[id].Witness = protocol.WitnessReport{HistoryID: h.views.Get().HistoryID, IsConfirmed: true}
	}
}

func TestRollbackOfEveryNodeIsFoundByTheMarker(t *testing.T) {
	h := newCheckpointedHarness(t)
	earlier := h.cloneStorages()
	h.requestCut(1, 9)
	h.waitForCheckpoint()
	h.storages = earlier
	h.failRequests(buckettest.List, "markers/")
	h.restartWithOrigin(protocol.OriginInPlace)
	h.advanceTime(time.Minute)
	require.False(t, h.hasServingLeader())
	require.Regexp(t, "commit marker.*"+buckettest.ErrInjected.Error()+".*cutlog node override-gate sequencer-", h.getTakeoverWait())

	h.bucket.SetFaults(nil)
	h.advanceTime(5 * time.Second)
	require.Contains(t, h.getTakeoverWait(), "lost commits: they end at position 5, and the archive has a checkpoint at position 9")

	h.failRequests(buckettest.List, "markers/")
	h.restartWithOrigin(protocol.OriginInPlace)
	for range 10 {
		h.advanceTime(time.Second)
		for _, machine := range h.listMachines() {
			machine.OverrideGate()
		}
	}
	require.False(t, h.hasServingLeader(), "the loss is recorded")
}

func TestOperatorOverridesTheWaitForAnEmptiedArchive(t *testing.T) {
	h := newCheckpointedHarness(t)
	h.bucket = new(buckettest.Memory)
	h.restartWithOrigin(protocol.OriginInPlace)
	overrideAll := func() {
		for _, machine := range h.listMachines() {
			machine.OverrideGate()
		}
	}
	overrideAll()
	h.advanceTime(time.Minute)
	require.Contains(t, h.getTakeoverWait(), "the archive lacks this cluster's checkpoints", "that override was of the start gate")

	overrideAll()
	h.requestCut(1, 9)
	require.EqualValues(t, 9, h.waitForLeader().env.State.LastPosition)
}

func TestOrdinaryElectionNeedsNoArchive(t *testing.T) {
	h := newCheckpointedHarness(t)
	h.confirmVoters(h.findFollower().env.Self)
	h.failRequests(buckettest.List, "")
	h.restartLeader()
	h.requestCut(1, 9)
	require.EqualValues(t, 9, h.waitForLeader().env.State.LastPosition)
}
