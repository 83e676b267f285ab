package logstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// countedFile decrements a count of open files when it is closed.
type countedFile struct {
	vfs.File
	openCount *int
}

func (f countedFile) Close() error {
	*f.openCount--
	return nil
}

func TestEvictedDescriptorStaysOpenUntilItsReaderReleasesIt(t *testing.T) {
	cache, openCount := newDescriptorCache(1), 0
	acquireFile := func(number uint32) *sharedFile {
		file, err := cache.acquireFile(fileID{number: number}, func() (vfs.File, error) {
			openCount++
			return countedFile{openCount: &openCount}, nil
		})
		require.NoError(t, err)
		return file
	}
	first := acquireFile(1)
	require.Same(t, first, acquireFile(1))
	first.release()
	acquireFile(2).release()
	require.Equal(t, 2, openCount)
	first.release()
	require.Equal(t, 1, openCount)
	cache.dropAllFiles()
	require.Zero(t, openCount)
}
