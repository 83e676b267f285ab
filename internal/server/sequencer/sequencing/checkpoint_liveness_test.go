package sequencing

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/server/sequencer/checkpoints"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
)

// requireCheckpoint cuts one log at position, which a checkpoint must cover within MaxArchiveLag.
func (h *harness) requireCheckpoint(position uint64) {
	h.t.Helper()
	h.requestCut(1, position)
	h.advanceTime(checkpoints.MaxArchiveLag)
	require.Equal(h.t, position, h.waitForLeader().env.State.Committed.Head.Position, h.listProblems())
}

func TestCheckpointsContinueIfTheArchiveRefusesDeletions(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{RestorePointInterval: time.Minute})
	h.failRequests(buckettest.Delete, "")
	for position := range uint64(5) {
		h.requireCheckpoint(position + 1)
	}
	require.Contains(t, h.listProblems(), "the archive cannot shrink")
}

func TestLostMarkerIsWrittenAgainBesideEarlierOnes(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	h.requireCheckpoint(1)
	h.requireCheckpoint(2)
	require.NoError(t, h.bucket.Delete(t.Context(), "markers/00000000000000000002"))
	require.EqualValues(t, 1, h.readMarker().Number)
	h.requireCheckpoint(3)
}

func TestFailedCollectionIsReportedAndStopsNoCheckpoint(t *testing.T) {
	h := newArchiveHarness(t, 2, controller.Limits{})
	h.requireCheckpoint(5)
	h.editResult = func(_ cluster.NodeID, result *protocol.ArchiveResult) {
		if result.Kind == protocol.SlotJob {
			result.IsCollected, result.MaintenanceFailure = false, "a table is corrupt"
		}
	}
	generation := h.startCollection(3).Generation
	h.requireCheckpoint(9)
	require.Less(t, h.readMarker().Number, uint64(30), "the attempts must be spaced")
	require.Regexp(t, "the archive cannot shrink: .*a table is corrupt", h.listProblems())
	require.Contains(t, h.pollCollection(generation), "a table is corrupt")

	h.editResult = nil
	h.advanceTime(checkpoints.MaxArchiveLag)
	require.Equal(t, generation, h.readMarker().CollectedGeneration)
	require.NotContains(t, h.listProblems(), "archive")
}

func TestJobLeavesANodeThatUploadsToOtherStorage(t *testing.T) {
	h := newArchiveHarness(t, 2, controller.Limits{})
	other := archive.Store{Bucket: new(buckettest.Memory)}
	h.editResult = func(from cluster.NodeID, result *protocol.ArchiveResult) {
		if from == indexerID && result.Kind == protocol.SlotJob {
			var err error
			result.Edit.Added[0].File, err = other.WriteFile(t.Context(), result.Attempt, func(output io.Writer) error {
				_, err := io.WriteString(output, "data")
				return err
			})
			require.NoError(t, err)
		}
	}
	h.requireCheckpoint(5)
}

func TestLeaderYieldsOnlyIfItAloneLacksTheArchive(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	h.requireCheckpoint(1)
	leader := h.waitForLeader()
	term := leader.env.Leadership.Term
	h.failRequests(buckettest.List, "")
	h.requestCut(1, 2)
	h.advanceTime(2 * checkpoints.MaxArchiveLag)
	h.bucket.SetFaults(nil)
	h.requireCheckpoint(3)
	require.Equal(t, term, h.waitForLeader().env.Leadership.Term)

	h.heldSequencer = leader.env.Self
	h.requireCheckpoint(4)
	require.NotEqual(t, leader.env.Self, h.waitForLeader().env.Self)
}

func TestStatusNamesTheDiskThatStopsAllSaves(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	h.failRequests(buckettest.Create, "packs/")
	h.heartbeats[indexerID].Health.DiskNearlyFull = true
	h.requestCut(1, 1)
	h.advanceTime(2 * time.Second)
	require.Contains(t, h.listProblems(), "all saves are refused until a checkpoint commits, because these disks are nearly full: indexer-1")
}

func TestPartialCheckpointIsNoBackupAndCompletesNoCollection(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	h.requireCheckpoint(2)
	health := &h.heartbeats[indexerID].Health
	health.Position, health.SlotPosition = 6, 6
	h.editResult = func(_ cluster.NodeID, result *protocol.ArchiveResult) {
		result.IsDone = result.Head.Position <= health.Position
	}
	h.requestCut(1, 5)
	h.requestCut(1, 9)
	generation, goal := h.startCollection(2).Generation, h.pollBackup(0).Goal
	h.advanceTime(checkpoints.MaxArchiveLag + time.Second)
	marker := h.readMarker()
	require.EqualValues(t, 5, marker.Head.Position)
	require.Less(t, max(marker.CollectedGeneration, marker.RetentionGeneration), generation)
	require.NotEmpty(t, h.pollBackup(goal).WaitsFor)
	require.Contains(t, h.listProblems(), "a checkpoint is overdue")

	health.Position, health.SlotPosition = 9, 9
	h.advanceTime(checkpoints.MaxArchiveLag)
	h.pollBackup(goal)
	h.advanceTime(time.Second)
	progress := h.pollBackup(goal)
	require.Empty(t, progress.WaitsFor)
	require.EqualValues(t, 9, progress.Position)
}
