package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/segments"
)

func TestFallingFreeSpaceBringsACheckpointForward(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	h.requestCut(1, 1)
	h.waitForCheckpoint()
	for index, step := range []struct{ freeMiB, expectedNumber uint64 }{{1000, 1}, {800, 1}, {700, 2}, {700, 2}, {2000, 2}, {1400, 3}} {
		h.heartbeats[serverA].Health.DiskFreeBytes = step.freeMiB << 20
		h.requestCut(1, uint64(index)+2)
		h.advanceTime(time.Second)
		require.Equal(t, step.expectedNumber, h.readMarker().Number, "step %d", index)
	}
}

func TestForcedRemovalReadsOnlyUncoveredRecords(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{CheckpointInterval: time.Hour})
	h.addNode("logserver-4", nil)
	h.requestCut(1, 2)
	h.waitForCheckpoint()
	h.stopNode(serverA)
	h.advanceTime(3 * time.Second)
	require.ErrorContains(t, h.forceRemoval("logserver-1"), "are being recovered")
	h.serveSeals(map[cluster.NodeID]string{serverB: "abc", serverC: "abc"}, segments.FillTimeout)
	h.requireVerificationWait("record 3 of segment 1")
	h.serveVerification(map[cluster.NodeID][]uint64{serverB: {3}, serverC: {3}})
	require.ErrorContains(t, h.forceRemoval("logserver-1"), "waits for the listing of the archive")
	h.advanceTime(time.Second)
	require.NoError(t, h.forceRemoval("logserver-1"))
}
