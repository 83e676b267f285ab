package logstore

import (
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

// measureDiskReads returns the bytes that the process fetches from block devices during work.
func measureDiskReads(t *testing.T, work func()) int64 {
	var before, after syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	work()
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	return 512 * int64(after.Inblock-before.Inblock) //nolint:unconvert // Inblock has 32 bits on some architectures
}

func TestScrubReadsTheDiskAlthoughTheFileIsCached(t *testing.T) {
	s := startStore(t, Options{FS: vfs.Default, Directory: t.TempDir(), ScrubPause: time.Hour})
	s.appendAndWait(makeEntries(10, 10, 90_000)...)
	files, _ := s.listFiles()
	length := files[0].length.Load()
	input, err := vfs.Default.Open(s.getFilePath(files[0].fileID))
	require.NoError(t, err)
	defer input.Close()
	dropCachedPages(input)
	if measureDiskReads(t, func() { _, _ = io.Copy(io.Discard, input) }) < length {
		t.Skip("the temporary directory is not on a block device that counts reads")
	}
	for range 2 {
		readBytes := measureDiskReads(t, func() {
			require.Empty(t, s.findGaps(t.Context(), files[0], rate.NewLimiter(rate.Inf, scanBufferBytes)))
		})
		require.GreaterOrEqual(t, readBytes, length)
	}
}
