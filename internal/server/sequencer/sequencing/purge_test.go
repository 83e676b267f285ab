package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
)

// reportPurged makes every node report that it has purged the current generation, which it returns.
func (h *harness) reportPurged() uint64 {
	generation := h.getRetention().Generation
	for _, heartbeat := range h.heartbeats {
		heartbeat.Health.PurgedGeneration = generation
	}
	return generation
}

func (h *harness) waitForPurge() {
	generation := h.reportPurged()
	h.waitUntil("the purge ends", func() bool { return h.pollCollection(generation) == "" })
}

func (h *harness) purgeHistory(before uint64) {
	_, err := callLeader(h, (*Machine).StartCollection, protocol.CollectionRequest{Before: before, PurgesRestorePoints: true})
	require.NoError(h.t, err)
	h.waitForPurge()
}

func (h *harness) startRedaction(position uint64) {
	redaction := cluster.Redaction{Path: "key", From: position, Through: position, Head: position}
	_, err := callLeader(h, (*Machine).StartRedaction, protocol.RedactionRequest{Redaction: redaction})
	require.NoError(h.t, err)
}

// listBackupPositions requires that the backups are intact.
func (h *harness) listBackupPositions() (positions []uint64) {
	marker, err := h.getStore().ReadNewestMarker(h.t.Context())
	require.NoError(h.t, err)
	for _, point := range marker.ListRestorable() {
		if h.listObjectKeys(point.Checkpoint); point.IsBackup {
			positions = append(positions, point.Head.Position)
		}
	}
	return positions
}

// uploadOrphan returns the key of an object that no checkpoint names.
func (h *harness) uploadOrphan(attempt uint64) string {
	file, err := h.getStore().WriteValue(h.t.Context(), attempt, new(cluster.Retention))
	require.NoError(h.t, err)
	return formatObjectKey(file)
}

func TestRedactionKeepsTheBackupsFromBeforeItsVersions(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	h.backUp(2)
	h.backUp(4)
	h.startCollection(4)
	withSecret := h.findStateKey(h.backUp(5))
	h.requestCut(1, 7)
	// The second collection drops the redaction from the view before its purge.
	h.stallJobs(protocol.SlotJob)
	h.startRedaction(5)
	require.Empty(t, h.startCollection(7).Redactions)
	h.editResult = nil
	h.waitForPurge()
	require.Equal(t, []uint64{2, 4, 7}, h.listBackupPositions())
	require.False(t, h.hasObject(withSecret))

	h.requestCut(1, 8)
	h.startRedaction(8)
	h.waitForPurge()
	require.Equal(t, []uint64{2, 4, 7}, h.listBackupPositions())
	for range 2 {
		retention, err := callLeader(h, (*Machine).StartCollection, protocol.CollectionRequest{Before: 1, PurgesRestorePoints: true})
		require.NoError(t, err)
		require.EqualValues(t, 5, retention.Generation)
		h.waitForPurge()
		require.Equal(t, []uint64{7, 8}, h.listBackupPositions())
	}
}

func TestPurgeAfterARedactionKeepsACollectedBackup(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	uncollected := h.findStateKey(h.backUp(2))
	generation := h.startCollection(2).Generation
	require.Equal(t, generation, h.backUp(3).CollectedGeneration)
	for _, position := range []uint64{4, 6} {
		h.requestCut(1, position+1)
		h.startRedaction(position)
		h.waitForPurge()
		h.purgeHistory(1)
		require.Equal(t, []uint64{3, 5}, h.listBackupPositions())
		require.False(t, h.hasObject(uncollected))
		require.Equal(t, generation, new(h.getRetention()).GetExpiryGeneration())
	}
	h.purgeHistory(3)
	require.Equal(t, []uint64{7}, h.listBackupPositions())
}

func TestOnlyAPinWithPurgedContentBlocksAPurge(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	store, clean, withSecret := h.getStore(), h.backUp(2), h.backUp(5)
	require.NoError(t, store.CreatePin(t.Context(), "clean", clean))
	require.NoError(t, store.CreatePin(t.Context(), "secret", withSecret))
	for _, foreignKey := range []string{"pins/", "pins/notes", "pins/00000000000000000001-directory/file"} {
		require.NoError(t, h.bucket.Create(t.Context(), foreignKey, nil))
	}
	orphan := h.uploadOrphan(withSecret.Number)
	h.startRedaction(3)
	generation := h.reportPurged()
	h.advanceTime(time.Minute)
	require.Contains(t, h.pollCollection(generation), "a restore still copies position 5")
	require.False(t, h.hasObject(orphan))
	h.listObjectKeys(withSecret)
	require.NoError(t, store.DeletePins(t.Context(), "secret", checkpoint.Checkpoint{}))
	h.waitForPurge()
}

func TestUnreadablePinOrPointKeepsOnlyItsOwnAndEarlierAttempts(t *testing.T) {
	for _, isPinned := range []bool{false, true} {
		const interval = 4 * time.Second
		h := newArchiveHarness(t, 1, controller.Limits{CheckpointInterval: time.Second, RestorePointInterval: interval})
		damaged := h.backUp(2)
		damagedKey := formatObjectKey(damaged.Manifest)
		if isPinned {
			require.NoError(t, h.getStore().CreatePin(t.Context(), "owner", damaged))
			pins, err := h.getStore().ListPins(t.Context())
			require.NoError(t, err)
			damagedKey = pins[0].Key
		}
		earlier, later := h.uploadOrphan(damaged.Number), h.uploadOrphan(h.backUp(3).Number)
		h.bucket.GetObjects()[damagedKey][0]++
		h.advanceTime(5 * interval)
		require.True(t, h.hasObject(earlier))
		require.False(t, h.hasObject(later))

		h.requestCut(1, 4)
		if h.startRedaction(4); isPinned {
			generation := h.reportPurged()
			h.advanceTime(time.Minute)
			require.Contains(t, h.pollCollection(generation), "delete the object "+damagedKey)
			require.NoError(t, h.getStore().DeletePins(t.Context(), "owner", checkpoint.Checkpoint{}))
		}
		h.waitForPurge()
		h.bucket.GetObjects()[formatObjectKey(damaged.Manifest)][0] -= map[bool]byte{false: 1}[isPinned]
		require.Equal(t, []uint64{2, 3}, h.listBackupPositions())
	}
}

func TestFinishedPurgeDoesNotMakeDamagedBackupBlockRedaction(t *testing.T) {
	for _, hasNewLeader := range []bool{false, true} {
		h := newArchiveHarness(t, 1, controller.Limits{})
		h.backUp(3)
		h.purgeHistory(2)
		damaged := h.backUp(4)
		h.backUp(5)
		h.advanceTime(time.Minute)
		require.NoError(t, h.bucket.Delete(t.Context(), formatObjectKey(damaged.Manifest)))
		h.requestCut(1, 7)
		if h.startRedaction(6); hasNewLeader {
			h.advanceTime(time.Second)
			h.restartLeader()
		}
		h.waitForPurge()
	}
}

func TestUploadThatArrivesAfterAPurgeIsDeleted(t *testing.T) {
	h := newArchiveHarness(t, 1, controller.Limits{})
	withSecret := h.backUp(2)
	h.startRedaction(1)
	h.waitForPurge()
	h.restartLeader()
	h.advanceTime(15 * time.Minute)
	late := h.uploadOrphan(withSecret.Number)
	h.advanceTime(controller.DefaultCheckpointInterval + time.Second)
	require.False(t, h.hasObject(late))

	h.advanceTime(6 * time.Minute)
	unswept := h.uploadOrphan(withSecret.Number)
	h.advanceTime(time.Minute)
	require.True(t, h.hasObject(unswept), "the repetitions do not end")
}
