package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/testutil/resolvertest"
)

// encodeBlocks returns one history, divided into blocks that end at lastPositions.
func encodeBlocks(lastPositions ...uint64) (encoded []block.Encoded) {
	history := resolvertest.NewHistory()
	for _, lastPosition := range lastPositions {
		var joined block.Block
		for joined.Through.Position < lastPosition {
			history.AddBlock(1, change.Operation{Kind: change.Put, Path: "file"})
			added := history.Blocks[len(history.Blocks)-1]
			if len(joined.Records) == 0 {
				joined.After = added.After
			}
			joined.Through, joined.Records = added.Through, append(joined.Records, added.Records...)
		}
		encoded = append(encoded, joined.Encode())
	}
	return encoded
}

func openWithChunks(t *testing.T, chunks ...[]block.Encoded) *Store {
	files := vfs.NewMem()
	require.NoError(t, files.MkdirAll("/resolver", 0o700))
	for _, blocks := range chunks {
		data := makeFileHeader()
		for _, next := range blocks {
			data = appendFrame(data, next.Data)
		}
		require.NoError(t, disk.ReplaceFile(files, "/resolver/"+formatName(blocks[0].After.Position+1, chunkSuffix), data))
	}
	opened, err := Open(Options{FS: files, Directory: "/resolver"})
	require.NoError(t, err)
	return opened
}

func TestReadOfSelectedPositionsSkipsBlocks(t *testing.T) {
	stored := encodeBlocks(2, 4, 6, 8, 10)
	opened := openWithChunks(t, stored[:3], stored[3:])
	positions, expected := []uint64{1, 5, 6, 10}, []block.Encoded{stored[0], stored[2], stored[4]}
	for _, isNewestFirst := range []bool{false, true} {
		blocks, err := opened.ReadBlocks(&protocol.ReadBlocks{From: 1, To: 10, NewestFirst: isNewestFirst, Positions: positions}, 1<<20)
		require.NoError(t, err)
		require.Equal(t, expected, blocks)
		slices.Reverse(positions)
		slices.Reverse(expected)
	}
}

func TestChunkThatOverlapsItsSuccessorIsDamage(t *testing.T) {
	// The first chunk is from a copy that divided the history differently: both chunks have positions 5 and 6.
	opened := openWithChunks(t, encodeBlocks(2, 6), encodeBlocks(4, 8)[1:])
	for _, request := range []protocol.ReadBlocks{
		{From: 1, To: 8},
		{From: 1, To: 8, NewestFirst: true},
		{From: 1, To: 8, Positions: []uint64{3, 8}},
	} {
		_, err := opened.ReadBlocks(&request, 1<<20)
		require.ErrorIs(t, err, ErrDamaged, "%+v", request)
		require.ErrorContains(t, err, "overlap")
	}
}
