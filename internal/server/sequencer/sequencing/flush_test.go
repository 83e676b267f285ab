package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
)

func TestFlushArchivesTheHeadAndIsNoBackup(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{CheckpointInterval: time.Hour})
	h.requestCut(1, 1)
	h.waitForCheckpoint()
	h.requestCut(1, 2)
	require.Empty(t, h.runPolls((*Machine).PollFlush).Failure)
	marker, err := h.getStore().ReadNewestMarker(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 2, marker.Head.Position)
	for _, point := range marker.ListRestorable() {
		require.False(t, point.IsBackup)
	}
	require.Empty(t, h.runPolls((*Machine).PollFlush).Failure)
	require.Equal(t, marker.Checkpoint, h.readMarker(), "an unchanged cluster writes nothing")

	h.failRequests(buckettest.Create, "markers/")
	h.requestCut(1, 3)
	require.Contains(t, h.runPolls((*Machine).PollFlush).Failure, "the upload of the commit marker failed")
}
