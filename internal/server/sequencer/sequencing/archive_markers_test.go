package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/checkpoints"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
)

func TestCopyWithHigherAttemptNumberCannotReplaceMarker(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	h.requestCut(1, 5)
	shared := h.waitForCheckpoint().Checkpoint
	h.stallJobs(protocol.SlotJob)
	h.requestCut(1, 9)
	for range 2 {
		h.restartLeader()
		h.advanceTime(time.Second)
	}
	original := shared
	original.Number++
	original.SetPredecessor(shared)
	require.Greater(t, h.waitForLeader().env.State.Begun.Number, original.Number)
	require.NoError(t, h.getStore().WriteMarker(t.Context(), checkpoint.Marker{Checkpoint: original}))

	h.confirmVoters(h.views.Get().ListVoters()...)
	h.editResult, h.expectedError = nil, checkpoints.ErrBehindArchive
	h.advanceTime(30 * time.Second)
	require.Equal(t, original, h.readMarker())
	require.Len(t, h.machines, 1)
}

func TestEmptiedArchiveIsNotClaimedAgain(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	h.requestCut(1, 5)
	h.waitForCheckpoint()
	mounted := h.bucket
	h.bucket = new(buckettest.Memory)
	h.requestCut(1, 9)
	h.advanceTime(time.Minute)
	require.Empty(t, h.bucket.GetObjects())
	require.Contains(t, h.listProblems(), "the archive lacks this cluster's checkpoints")

	h.bucket = mounted
	require.EqualValues(t, 9, h.waitForCheckpoint().Head.Position)
}
