package slotstore

import (
	"context"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
)

func TestContentSnapshotWaitsUntilTheLayersExceedTheTree(t *testing.T) {
	t.Parallel()
	h, slots := newArchiveHarness(t, newModel(1)), cluster.NewSlotRange(0, maxArchivedSlotCount)
	var paths []string
	for index := 0; len(paths) < 100; index++ {
		if path := fmt.Sprint("f", index); slots.Contains(cluster.GetPathSlot(path)) {
			paths = append(paths, path)
		}
	}
	// A snapshot lies at the checkpoint before the one that adds it.
	writeTree := func() (hasSnapshot bool) {
		for _, path := range paths {
			part := h.appendEdit(&fileWriter{path: path}, make([]byte, 1000))
			h.store.AddContent(path, h.head, part)
		}
		h.writeCheckpoint(h.head, slots)
		h.writeCheckpoint(h.head, slots)
		return slices.ContainsFunc(h.listEntries(t), func(entry checkpoint.Entry) bool { return tableKind(entry.Kind) == contentSnapshot })
	}
	require.False(t, writeTree(), "an import")
	require.False(t, writeTree(), "half of the content is live")
	require.True(t, writeTree(), "a third of the content is live")
}

func TestSinglePassScanKeepsOnlyTheChunksAhead(t *testing.T) {
	t.Parallel()
	const fileBytes = 64 * chunkBytes
	store := archive.Store{Bucket: new(buckettest.Memory)}
	file, err := store.WriteFile(t.Context(), 1, func(output io.Writer) error {
		_, err := output.Write(make([]byte, fileBytes))
		return err
	})
	require.NoError(t, err)
	readable := archivedReadable{newArchiveCache(2 * fileBytes), store, file}
	ctx, buffer := context.WithValue(t.Context(), singlePassKey{}, true), make([]byte, contentBlockBytes)
	for offset := int64(0); offset < fileBytes; offset += contentBlockBytes {
		require.NoError(t, readable.ReadAt(ctx, buffer, offset))
		require.LessOrEqual(t, readable.cache.items.Len(), 8)
	}
}

func TestOnlySmallLayersOfACompleteGenerationAreMerged(t *testing.T) {
	t.Parallel()
	const maxBytes = 128
	countMergedLayers := func(sizes ...uint64) int {
		set := new(tableSet)
		for index, size := range sizes {
			position := uint64(index + 1)
			layer := &table{tableMetadata: tableMetadata{Size: size, positionRange: positionRange{position, position}}}
			set.layers, set.snapshots = slices.Insert(set.layers, 0, source(layer)), []*table{layer}
		}
		return len(set.findMergeableLayers(maxBytes))
	}
	require.Zero(t, countMergedLayers(60, 60, 60, 60))
	require.Zero(t, countMergedLayers(120, 1))
	require.Equal(t, 2, countMergedLayers(120, 120, 10, 10))
	require.Equal(t, 4, countMergedLayers(40, 1, 1, 1))
}
