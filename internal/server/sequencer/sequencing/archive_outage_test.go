package sequencing

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
)

// startArchiveOutage returns a function that reports whether a log server, which knows the last checkpoint, may not trim.
func (h *harness) startArchiveOutage(failArchive func()) (isNodeHeld func() bool) {
	tracker := archive.NewTracker(h.views, nil)
	isNodeHeld = func() bool {
		h.advanceTime(time.Second)
		for _, update := range takeMessages[*protocol.UpdateCheckpoint](h, protocol.AddressOf(serverA)) {
			tracker.OfferUpdate(update)
		}
		h.heartbeats[serverA].Health.CheckpointNumber = tracker.GetCheckpoint().Number
		return tracker.IsTrimmingHeld()
	}
	require.False(h.t, isNodeHeld())
	failArchive()
	h.requestCut(1, 5)
	require.False(h.t, isNodeHeld(), "one failed request is no outage")
	h.advanceTime(10 * time.Second)
	require.True(h.t, isNodeHeld())
	require.Zero(h.t, h.waitForLeader().env.State.Damage)
	return isNodeHeld
}

func TestOutageHoldsTrimmingUntilTheArchiveIsListed(t *testing.T) {
	for _, hasNewLeader := range []bool{false, true} {
		h := newArchiveHarness(t, 1, controller.Limits{})
		h.backUp(3)
		isNodeHeld := h.startArchiveOutage(func() { h.failArchiveRequests(buckettest.ErrInjected) })
		if hasNewLeader {
			h.confirmVoters(1, 2, 3)
			h.restartLeader()
		}
		h.advanceTime(10 * time.Minute)
		require.Contains(t, h.listProblems(), "nothing is trimmed until the archive is known to have its objects, and it cannot be read")

		h.bucket.SetFaults(func(operation buckettest.Operation, key string) buckettest.Fault {
			if operation == buckettest.List && strings.TrimSuffix(key, "/") == "packs" {
				return buckettest.Fail
			}
			return buckettest.NoFault
		})
		h.advanceTime(time.Minute)
		require.EqualValues(t, 5, h.readMarker().Head.Position)
		require.True(t, isNodeHeld())
		h.bucket.SetFaults(nil)
		h.waitUntil("the hold ends", func() bool { return !isNodeHeld() })
		h.waitForCheckpoint()
		require.False(t, h.waitForLeader().env.State.HasOutageUpdate())
	}
}

func TestArchiveWithoutResponsesHoldsTrimming(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	h.backUp(3)
	isNodeHeld := h.startArchiveOutage(func() { h.heldSequencer = h.waitForLeader().env.Self })
	h.heldSequencer = 0
	h.waitUntil("the hold ends", func() bool { return !isNodeHeld() })
}

func TestLossDuringAnOutageContinuesItsHold(t *testing.T) {
	for _, isEmptied := range []bool{false, true} {
		h := newArchiveHarness(t, 1, controller.Limits{})
		keys := h.listLayerKeys(h.backUp(3))
		h.failRebuilds()
		isNodeHeld := h.startArchiveOutage(func() {
			require.NoError(t, h.bucket.Delete(t.Context(), keys...))
			h.failArchiveRequests(buckettest.ErrInjected)
		})
		if h.bucket.SetFaults(nil); isEmptied {
			h.bucket = new(buckettest.Memory)
		}
		for range 60 {
			require.True(t, isNodeHeld())
		}
		require.True(t, h.waitForLeader().env.State.Damage.HoldsTrimming())
	}
}

func TestAcceptanceOfAnOutageDoesNotCoverTheNext(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	h.backUp(3)
	isNodeHeld := h.startArchiveOutage(func() { h.failArchiveRequests(buckettest.ErrInjected) })
	require.NoError(t, h.acceptArchiveLoss())
	h.advanceTime(time.Minute)
	require.False(t, isNodeHeld())

	h.bucket.SetFaults(nil)
	h.advanceTime(time.Minute)
	h.failArchiveRequests(buckettest.ErrInjected)
	h.requestCut(1, 7)
	h.advanceTime(10 * time.Second)
	require.True(t, isNodeHeld())
}

func TestReplacedNodeKeepsItsDataDuringAnOutage(t *testing.T) {
	h := newArchiveHarness(t, 2, controller.Limits{})
	h.backUp(3)
	require.True(t, h.replaceIndexer())
	h.startArchiveOutage(func() { h.failArchiveRequests(buckettest.ErrInjected) })
	require.ErrorContains(t, h.submitRejoin(protocol.WitnessReport{}), "its rejoin waits for the end of the archive's outage")
}
