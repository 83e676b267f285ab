package archive

import (
	"bytes"
	"io/fs"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
)

// addRestorePoint commits a checkpoint at position 0 that shares no object with the earlier ones.
func (a *testArchive) addRestorePoint(marker *checkpoint.Marker, isBackup bool) checkpoint.Checkpoint {
	ctx := a.t.Context()
	require.NoError(a.t, a.Claim(ctx, a.view))
	a.attempt++
	file, err := a.WriteFile(ctx, a.attempt, writeRandomBytes(10))
	require.NoError(a.t, err)
	next := checkpoint.Checkpoint{Number: a.attempt}
	next.SetPredecessor(marker.Checkpoint)
	next.Manifest, err = a.WriteManifest(ctx, a.attempt, new(checkpoint.Catalog), &checkpoint.Edit{Added: []checkpoint.Entry{{File: file}}})
	require.NoError(a.t, err)
	marker.Checkpoint = next
	marker.RestorePoints.Points = append(marker.RestorePoints.Points, checkpoint.RestorePoint{Checkpoint: next, IsBackup: isBackup})
	require.NoError(a.t, a.WriteMarker(ctx, *marker))
	require.NoError(a.t, a.DeleteOrphans(ctx, next.Number, marker.ListProtected()...))
	return next
}

func restoreSelection(source, target *testArchive, selection Selection) (checkpoint.Checkpoint, error) {
	restore := newRestore(source, target)
	restore.Selection = selection
	catalog, err := restore.Run(source.t.Context())
	if err != nil {
		return checkpoint.Checkpoint{}, err
	}
	return catalog.Checkpoint, nil
}

func TestCorruptMarkersHideOnlyTheirOwnRestorePoints(t *testing.T) {
	source, marker := newTestArchive(t), new(checkpoint.Marker)
	var points []checkpoint.Checkpoint
	for range 3 {
		points = append(points, source.addRestorePoint(marker, true))
	}
	for index, content := range [][]byte{nil, []byte("not a marker's content")} {
		key := formatNumberedKey(markerDirectory, points[2-index].MarkerNumber)
		require.NoError(t, source.memory.Delete(t.Context(), key))
		require.NoError(t, source.memory.Create(t.Context(), key, content))
		var log bytes.Buffer
		listed, err := source.ReadRestorePoints(t.Context(), slog.New(slog.NewTextHandler(&log, nil)))
		require.NoError(t, err)
		require.Equal(t, points[:2-index], listed.ListProtected())
		require.Contains(t, log.String(), key)
		restored, err := restoreSelection(source, newTestArchive(t), Selection{})
		require.NoError(t, err)
		require.Equal(t, points[1-index], restored)
		require.ErrorIs(t, source.CreatePin(t.Context(), "owner", restored), ErrChecksum, "the corrupt marker may have dropped the point")
	}
}

func TestEachRestorePointOfAPositionCanBeSelected(t *testing.T) {
	source, marker := newTestArchive(t), new(checkpoint.Marker)
	first, second, latest := source.addRestorePoint(marker, true), source.addRestorePoint(marker, true), source.addRestorePoint(marker, false)
	byPosition := Selection{Position: new(uint64(0))}
	requireRestored := func(target *testArchive, selection Selection, expected checkpoint.Checkpoint) {
		t.Helper()
		restored, err := restoreSelection(source, target, selection)
		require.NoError(t, err)
		require.Equal(t, expected, restored)
	}
	requireRestored(newTestArchive(t), byPosition, second)
	requireRestored(newTestArchive(t), Selection{CheckpointNumber: first.Number}, first)
	_, err := restoreSelection(source, newTestArchive(t), Selection{CheckpointNumber: 9})
	require.ErrorContains(t, err, "no restore point with the checkpoint number 9")

	target := newTestArchive(t)
	requireRestored(target, Selection{}, latest)
	_, err = restoreSelection(source, target, byPosition)
	require.ErrorContains(t, err, "use --restore-checkpoint 3", "another host has chosen another point at the position")
	requireRestored(target, Selection{CheckpointNumber: 3}, latest)

	require.NoError(t, source.memory.Delete(t.Context(), getObjectKey(second.Manifest.Pack, 0)))
	target = newTestArchive(t)
	for range 2 {
		requireRestored(target, byPosition, first)
	}
	_, err = restoreSelection(source, newTestArchive(t), Selection{CheckpointNumber: second.Number})
	require.ErrorIs(t, err, fs.ErrNotExist)
}
