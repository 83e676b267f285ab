package sequencing

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/bucket"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/testutil/archivetest"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
)

func (h *harness) acceptArchiveLoss() error {
	return h.submit((*Machine).AcceptDataLoss, protocol.ControlRequest{Name: protocol.ArchiveLossName})
}

func (h *harness) isTrimmingHeld() bool { return h.waitForLeader().env.State.HoldsTrimming() }

// unmountArchive saves through position tail, so that a checkpoint finds the empty archive.
func (h *harness) unmountArchive(tail uint64) {
	h.bucket = new(buckettest.Memory)
	h.requestCut(1, tail)
	h.advanceTime(2 * controller.DefaultCheckpointInterval)
}

func (h *harness) failRebuilds() {
	h.editResult = func(_ cluster.NodeID, result *protocol.ArchiveResult) {
		if result.Kind == protocol.SlotJob && h.isRebuilding {
			result.IsDone, result.Failure = false, "trimmed"
		}
	}
}

func TestEmptiedArchiveHoldsTrimmingUntilItReturns(t *testing.T) {
	for _, hasNewLeader := range []bool{false, true} {
		h := newArchiveHarness(t, 1, controller.Limits{})
		h.backUp(3)
		mounted := h.bucket
		if hasNewLeader {
			h.bucket = new(buckettest.Memory)
			h.confirmVoters(1, 2, 3)
			h.stopNode(h.waitForLeader().env.Self)
			h.waitForLeader()
		}
		h.unmountArchive(5)
		require.True(t, h.isTrimmingHeld())
		require.Regexp(t, "`cutlog backup --rebuild`; nothing is trimmed", h.listProblems())
		require.ErrorContains(t, h.acceptArchiveLoss(), "no rebuild has failed yet")
		require.Empty(t, h.bucket.GetObjects())

		h.bucket = mounted
		h.advanceTime(time.Minute)
		require.Zero(t, h.waitForLeader().env.State.Damage)
		require.EqualValues(t, 5, h.readMarker().Head.Position)
	}
}

func (h *harness) failArchiveRequests(err error) {
	h.bucket.FailureError = err
	h.bucket.SetFaults(func(buckettest.Operation, string) buckettest.Fault { return buckettest.Fail })
}

func TestLostStorageHoldsTrimmingUntilItReturns(t *testing.T) {
	for _, failure := range []error{bucket.ErrNoBucket, syscall.ESTALE, syscall.EIO, syscall.ENOTDIR} {
		for _, isAttemptRunning := range []bool{false, true} {
			h := newArchiveHarness(t, 1, controller.Limits{})
			h.backUp(3)
			h.requestCut(1, 5)
			if isAttemptRunning {
				h.stallJobs(protocol.SlotJob)
				h.advanceTime(2 * controller.DefaultCheckpointInterval)
			}
			h.failArchiveRequests(failure)
			h.advanceTime(controller.DefaultCheckpointInterval + 5*time.Second)
			require.True(t, h.isTrimmingHeld(), "%v, isAttemptRunning=%v", failure, isAttemptRunning)
			require.Contains(t, h.listProblems(), failure.Error()+"; nothing is trimmed")

			h.editResult = nil
			h.bucket.SetFaults(nil)
			h.advanceTime(time.Minute)
			require.Zero(t, h.waitForLeader().env.State.Damage)
			require.EqualValues(t, 5, h.readMarker().Head.Position)
		}
	}
}

func TestLossDuringAFailingAttemptHoldsTrimming(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	h.backUp(3)
	h.editResult = func(_ cluster.NodeID, result *protocol.ArchiveResult) {
		if result.Kind == protocol.SlotJob {
			result.IsDone, result.Failure = false, "no space left on device"
		}
	}
	h.requestCut(1, 5)
	h.advanceTime(2 * time.Minute)
	require.Contains(t, h.listProblems(), "no space left on device")
	require.False(t, h.isTrimmingHeld())

	h.bucket = new(buckettest.Memory)
	h.advanceTime(10 * time.Second)
	require.True(t, h.isTrimmingHeld())
}

func TestRebuildCommandClaimsAnEmptyArchiveOnlyOnce(t *testing.T) {
	for _, isFinished := range []bool{false, true} {
		h := newArchiveHarness(t, 1, controller.Limits{})
		h.backUp(3)
		h.unmountArchive(5)
		if !isFinished {
			h.stallJobs(protocol.SlotJob)
		}
		progress := new(protocol.Progress)
		pollRebuild := func() (err error) {
			progress, err = callLeader(h, (*Machine).PollRebuild, protocol.ProgressRequest{Goal: progress.Goal})
			return err
		}
		h.waitUntil("the archive is claimed", func() bool {
			require.NoError(t, pollRebuild())
			return isFinished && progress.WaitsFor == "" || !isFinished && len(h.bucket.GetObjects()) > 0
		})
		require.NoError(t, pollRebuild())
		h.unmountArchive(7)
		require.NotContains(t, h.bucket.GetObjects(), "identity/history")
	}
}

func TestAcceptanceDoesNotCoverALaterLoss(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	require.ErrorContains(t, h.acceptArchiveLoss(), "not known to have lost data")
	keys := h.listLayerKeys(h.backUp(3))
	require.NoError(t, h.bucket.Delete(t.Context(), keys[0]))
	h.failRebuilds()
	require.NotEmpty(t, h.runPolls((*Machine).PollBackup).Failure)
	require.NoError(t, h.acceptArchiveLoss())
	h.requestCut(1, 5)
	h.advanceTime(time.Minute)
	require.False(t, h.isTrimmingHeld())

	require.NoError(t, h.bucket.Delete(t.Context(), h.listLayerKeys(h.readMarker())...))
	h.runPolls((*Machine).PollScrub)
	require.True(t, h.isTrimmingHeld())
}

func (h *harness) listLayerKeys(target checkpoint.Checkpoint) (keys []string) {
	for _, entry := range archivetest.ListEntries(h.t, h.getStore(), target) {
		if entry.Kind == checkpoint.RowLayer {
			keys = append(keys, formatObjectKey(entry.File))
		}
	}
	return keys
}
