package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/resolvertest"
)

func openWithFile(t *testing.T, name string, data []byte) (*Store, error) {
	files := vfs.NewMem()
	require.NoError(t, files.MkdirAll("/resolver", 0o700))
	require.NoError(t, disk.ReplaceFile(files, "/resolver/"+name, data))
	return Open(Options{FS: files, Directory: "/resolver"})
}

func TestUnknownFormatIsRefused(t *testing.T) {
	makeHeader := func() []byte { return appendFrame(nil, append([]byte(fileMagic), formatVersion+1)) }
	_, err := openWithFile(t, formatName(1, chunkSuffix), makeHeader())
	require.ErrorIs(t, err, ErrUnknownFormat)
	opened, err := openWithFile(t, snapshotName, makeHeader())
	require.NoError(t, err)
	_, err = opened.ReadSnapshot(t.Context())
	require.ErrorIs(t, err, ErrUnknownFormat)
	require.NotErrorIs(t, err, ErrDamaged)
}

func TestSnapshotOfAnEarlierFormatIsIgnored(t *testing.T) {
	opened, err := openWithFile(t, snapshotName, appendFrame(nil, append([]byte(fileMagic), 1)))
	require.NoError(t, err)
	state, err := opened.ReadSnapshot(t.Context())
	require.NoError(t, err)
	require.Nil(t, state)
}

func FuzzTornChunk(f *testing.F) {
	history := resolvertest.NewHistory()
	history.AddBlock(1, change.Operation{Kind: change.Put, Path: "first"})
	history.AddBlock(1, change.Operation{Kind: change.Put, Path: "second"})
	f.Add(appendFrame(nil, history.Encoded[1].Data))
	f.Add(make([]byte, 64))
	f.Fuzz(func(t *testing.T, tail []byte) {
		opened, err := openWithFile(t, formatName(1, chunkSuffix), append(appendFrame(makeFileHeader(), history.Encoded[0].Data), tail...))
		require.NoError(t, err)
		end := opened.GetLastBounds().Through.Position
		blocks, err := opened.ReadBlocks(&protocol.ReadBlocks{From: 1, To: end}, 1<<20)
		require.NoError(t, err)
		require.Equal(t, history.Encoded[:max(end, 1)], blocks)
	})
}
