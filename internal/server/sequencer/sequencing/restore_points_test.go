package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/checkpoints"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/testutil/archivetest"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
)

// runPolls repeats a call such as (*Machine).PollBackup until it ends.
func (h *harness) runPolls(poll func(*Machine, *protocol.ProgressRequest, func(*protocol.Progress, error))) *protocol.Progress {
	progress := new(protocol.Progress)
	h.waitUntil("the command ends", func() bool {
		var err error
		progress, err = callLeader(h, poll, protocol.ProgressRequest{Goal: progress.Goal})
		require.NoError(h.t, err)
		return progress.WaitsFor == ""
	})
	return progress
}

// backUp saves through position tail, and returns the checkpoint of a backup.
func (h *harness) backUp(tail uint64) checkpoint.Checkpoint {
	h.requestCut(1, tail)
	progress := h.runPolls((*Machine).PollBackup)
	require.Equal(h.t, &protocol.Progress{Goal: progress.Goal, Position: tail}, progress)
	return h.readMarker()
}

func (h *harness) findStateKey(target checkpoint.Checkpoint) string {
	catalog, err := h.getStore().ReadCatalog(h.t.Context(), target, new(checkpoint.Catalog))
	require.NoError(h.t, err)
	file, _ := checkpoints.FindStateFile(catalog)
	return formatObjectKey(file)
}

func (h *harness) hasObject(key string) bool { return h.bucket.GetObjects()[key] != nil }

func TestObjectsOutliveTheirPointsByTheGracePeriod(t *testing.T) {
	const interval = 4 * time.Second
	h := newArchiveHarness(t, 1, controller.Limits{CheckpointInterval: time.Second, RestorePointInterval: interval})
	h.requestCut(1, 1)
	hourlyKey := h.findStateKey(h.waitForCheckpoint().Checkpoint)
	h.requestCut(1, 2)
	plainKey := h.findStateKey(h.waitForCheckpoint().Checkpoint)
	backupKey := h.findStateKey(h.backUp(3))
	start := h.now
	for _, expected := range []struct {
		key      string
		lifetime time.Duration
	}{{plainKey, 0}, {hourlyKey, checkpoint.HourlyLifetime * interval}, {backupKey, checkpoint.BackupLifetime * interval}} {
		h.advanceTime(start + expected.lifetime + interval/2 - h.now)
		require.True(t, h.hasObject(expected.key), "the grace period after %v has not passed", expected.lifetime)
		h.advanceTime(3*interval + expected.lifetime/10) // the clock omits the time from each manifest to its marker
		require.False(t, h.hasObject(expected.key), "%v have passed", expected.lifetime)
	}
}

func TestCheckpointsWithinAnHourListNoOldObjects(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{CheckpointInterval: time.Second})
	h.backUp(1)
	h.advanceTime(time.Second)
	h.bucket.SetFaults(func(operation buckettest.Operation, key string) buckettest.Fault {
		require.False(t, operation == buckettest.List && key == "packs/")
		return buckettest.NoFault
	})
	for tail := range uint64(40) {
		h.requestCut(1, 2+tail)
		h.waitForCheckpoint()
	}
}

func TestLostObjectHoldsTrimmingUntilItIsRebuilt(t *testing.T) {
	h := newArchiveHarness(t, 2, controller.Limits{})
	intact, damaged := h.backUp(3), h.backUp(5)
	h.bucket.GetObjects()[h.findStateKey(damaged)][0]++
	h.editResult = func(_ cluster.NodeID, result *protocol.ArchiveResult) {
		if result.Kind == protocol.SlotJob {
			result.IsDone, result.Failure = false, "the disk is slow"
		}
	}
	h.runPolls((*Machine).PollScrub)
	h.restartLeader()
	require.Regexp(t, "does not match its checksum.*nothing is trimmed.*the disk is slow", h.runPolls((*Machine).PollBackup).Failure)
	require.Contains(t, h.listProblems(), "the archive has lost data of the last checkpoint")
	for _, machine := range h.machines {
		require.True(t, machine.env.State.Damage.HoldsTrimming())
	}

	h.editResult = nil
	rebuilt := h.backUp(6)
	for _, entry := range archivetest.ListEntries(t, h.getStore(), intact) {
		if entry.Kind == checkpoint.RowLayer {
			require.Contains(t, h.listObjectKeys(rebuilt), formatObjectKey(entry.File), "only what follows the intact point is uploaded again")
		}
	}
	damage := h.waitForLeader().env.State.Damage
	require.False(t, damage.HoldsTrimming())
	require.Equal(t, []uint64{damaged.Number}, damage.Points)
	require.NotContains(t, h.listProblems(), "archive")
}

func TestOnlyAnOperatorEndsTheHoldIfNoNodeHasACopy(t *testing.T) {
	h := newArchiveHarness(t, 2, controller.Limits{})
	key := h.listLayerKeys(h.backUp(3))[0]
	data := h.bucket.GetObjects()[key]
	require.NoError(t, h.bucket.Delete(t.Context(), key))
	h.failRebuilds()
	require.Regexp(t, key+".*no node has a copy", h.runPolls((*Machine).PollBackup).Failure)
	h.requestCut(1, 9)
	h.advanceTime(time.Minute)
	require.EqualValues(t, 9, h.readMarker().Head.Position)
	require.True(t, h.waitForLeader().env.State.Damage.HoldsTrimming())
	require.Contains(t, h.listProblems(), "`cutlog cluster accept-data-loss archive`")

	require.NoError(t, h.acceptArchiveLoss())
	h.restartLeader()
	h.advanceTime(time.Minute)
	require.False(t, h.waitForLeader().env.State.Damage.HoldsTrimming())
	require.Contains(t, h.listProblems(), "an operator has accepted the loss")

	require.NoError(t, h.bucket.Create(t.Context(), key, data))
	h.backUp(10)
	require.Zero(t, h.waitForLeader().env.State.Damage)
}

func TestScrubReadsACheckpointWhoseMarkerIsBeingWritten(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	h.backUp(3)
	isCreated := false
	h.bucket.SetFaults(func(operation buckettest.Operation, key string) buckettest.Fault {
		isCreated = isCreated || operation == buckettest.Create && key == "markers/00000000000000000002"
		if isCreated && operation == buckettest.List && key == "markers/00000000000000000002" {
			return buckettest.Fail
		}
		return buckettest.NoFault
	})
	h.requestCut(1, 5)
	h.waitUntil("the marker exists", func() bool { return isCreated })
	h.bucket.GetObjects()[h.findStateKey(h.waitForLeader().GetPreparedCheckpoint())][0]++
	request := protocol.ProgressRequest{}
	for range 20 {
		progress, err := callLeader(h, (*Machine).PollScrub, request)
		require.NoError(t, err)
		require.NotEmpty(t, progress.WaitsFor)
		request.Goal = progress.Goal
		h.advanceTime(100 * time.Millisecond)
	}
	h.bucket.SetFaults(nil)
	h.waitUntil("the damage is known", func() bool { return len(h.waitForLeader().env.State.Damage.CorruptFiles) > 0 })
}

func TestArchiveThatIsEmptiedDuringAnAttemptIsRebuilt(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	h.backUp(3)
	h.editResult = func(_ cluster.NodeID, result *protocol.ArchiveResult) {
		if result.Kind == protocol.SlotJob && !h.isRebuilding {
			h.bucket = new(buckettest.Memory)
			result.IsDone, result.Failure = false, "the last checkpoint does not exist"
		}
	}
	h.requestCut(1, 9)
	h.advanceTime(time.Minute)
	require.Contains(t, h.listProblems(), "`cutlog backup --rebuild`")

	h.editResult = nil
	require.Empty(t, h.runPolls((*Machine).PollRebuild).Failure)
	require.EqualValues(t, 9, h.readMarker().Head.Position)
}

func TestEachFailingJobStartsAPass(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	for _, position := range []uint64{10, 20} {
		h.editResult = nil
		last := h.backUp(position)
		h.runPolls((*Machine).PollScrub)
		h.bucket.GetObjects()[h.findStateKey(last)][0]++
		h.editResult = func(_ cluster.NodeID, result *protocol.ArchiveResult) {
			if result.Kind == protocol.SlotJob && !h.isRebuilding {
				result.IsDone, result.Failure = false, "a file of the last checkpoint is corrupt"
			}
		}
		h.requestCut(1, position+1)
		h.advanceTime(time.Minute)
		require.Equal(t, position+1, h.readMarker().Head.Position)
	}
}
