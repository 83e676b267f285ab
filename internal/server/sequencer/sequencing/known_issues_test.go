package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/server/sequencer/checkpoints"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

// Both clusters have the same rows, history ID and archive, as after a snapshot of the volumes that followed the bootstrap.
func TestKnownIssueCopyTakesTheArchiveFromItsRunningOriginal(t *testing.T) {
	shared := new(buckettest.Memory)
	startCluster := func() *harness {
		view := makeView(1)
		view.ArchiveURL = testArchiveURL
		h := bootstrapHarness(t, view, state.MakeInitialRows(view), archiveHarness{bucket: shared})
		h.confirmVoters(view.ListVoters()...)
		h.expectedError = checkpoints.ErrBehindArchive
		return h
	}
	saveChanges := func(h *harness, count uint64) {
		h.openAgent("a")
		h.requestCut(1, count)
		h.advanceTime(time.Minute)
	}
	original, copied := startCluster(), startCluster()
	saveChanges(copied, 9)
	saveChanges(original, 5)
	position := original.readMarker().Head.Position
	require.Contains(t, []uint64{5, 9}, position)
	knownissue.ExpectFailure(t, position == 5, "the newest marker has the original's position 5", position)
}
