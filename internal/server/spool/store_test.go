package spool

import (
	"bytes"
	"context"
	"io"
	"os"
	"testing"
	"testing/iotest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

func newBytes(value byte, size int) []byte { return bytes.Repeat([]byte{value}, size)[:size:size] }

func TestBufferSpansMemoryAndDisk(t *testing.T) {
	directory := t.TempDir()
	if usage, _ := vfs.Default.GetDiskUsage(directory); usage.AvailBytes < 2*minFreeDiskBytes {
		t.Skip("the disk is too full for a spool")
	}
	store := NewStore(Options{Directory: directory, MemoryBytes: 100, DiskBytes: 500})
	buffer := store.NewBuffer()
	var expected []byte
	for index, size := range []int{60, 200, 0, 30, 300} {
		require.NoError(t, buffer.Append(newBytes(byte(index), size)))
		expected = append(expected, newBytes(byte(index), size)...)
	}
	require.False(t, buffer.TryAppend(newBytes(0, 11)))
	require.Equal(t, []int64{90, 500}, []int64{store.GetMemoryBytes(), store.GetDiskBytes()})
	require.NoError(t, iotest.TestReader(io.NewSectionReader(buffer, 0, buffer.GetSize()), expected))
	names, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, names)
	require.ErrorIs(t, buffer.Append(newBytes(0, 11)), apierror.Unavailable)
	require.Zero(t, store.GetMemoryBytes()+store.GetDiskBytes())
}

func TestPausedReaderOfAnEvictedItemLoadsItAgain(t *testing.T) {
	store := NewStore(Options{Directory: t.TempDir(), MemoryBytes: 150, Timeout: time.Minute})
	clocktest.Run(t, func(t *testing.T) {
		var loadedKeys []byte
		openItem := func(key byte) *Reader {
			item, err := store.OpenShared(t.Context(), key, time.Hour, func(ctx context.Context, output *Buffer) error {
				loadedKeys = append(loadedKeys, key)
				require.NoError(t, output.WaitForSpace(ctx, 100))
				return output.Append(newBytes(key, 100))
			})
			require.NoError(t, err)
			return item
		}
		paused, twin, other := openItem('a'), openItem('a'), openItem('b')
		twin.Release()
		require.NoError(t, iotest.TestReader(other, newBytes('b', 100)))
		require.NoError(t, iotest.TestReader(paused, newBytes('a', 100)))
		require.Equal(t, "aba", string(loadedKeys))
		paused.Release()
		other.Release()
		require.Zero(t, store.GetMemoryBytes())
		require.Empty(t, store.items)
	})
}
