package sequencing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

func (h *harness) purgeHistory(before uint64) {
	_, err := callLeader(h, (*Machine).StartCollection, protocol.CollectionRequest{Before: before, PurgesRestorePoints: true})
	require.NoError(h.t, err)
	h.waitForPurge()
}

func TestKnownIssueDamagedEarlierBackupBlocksARedaction(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	h.redactAfterUnnoticedDamage()
	h.advanceTime(time.Second)
	h.restartLeader() // the new leader does not know which purges are finished
	generation := h.reportPurged()
	h.advanceTime(2 * time.Minute)
	wait := h.pollCollection(generation)
	knownissue.ExpectFailure(t, wait == "", "a backup from before the redacted position blocks no redaction", wait)
	require.Contains(t, wait, "the catalog of the restore point at position 4 cannot be read")
	h.purgeHistory(3) // the remedy that wait names
}

func TestKnownIssuePurgeAfterARedactionDeletesACollectedBackup(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	h.backUp(2)
	generation := h.startCollection(2).Generation
	require.Equal(t, generation, h.backUp(3).CollectedGeneration)
	h.requestCut(1, 5)
	h.startRedaction(4)
	h.waitForPurge()
	require.Contains(t, h.listBackupPositions(), uint64(3))
	h.purgeHistory(1)
	positions := h.listBackupPositions()
	knownissue.ExpectFailure(t, slices.Contains(positions, 3), "a backup without purged content stays", positions)
}
