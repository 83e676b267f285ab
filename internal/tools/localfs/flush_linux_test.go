package localfs

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The kernel updates the modification time when it marks a mapped page dirty.
func TestFailedFlushMarksThePagesDirtyAgain(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	expected, oldTime := bytes.Repeat([]byte("content"), 3000), time.Unix(1, 0)
	require.NoError(t, errors.Join(root.WriteFile("file", expected, 0o666), root.Chtimes("file", oldTime, oldTime)))
	file, err := root.Open("file")
	require.NoError(t, err)
	defer file.Close()

	failFlush := func(descriptor int) error { return errors.Join(unix.Fsync(descriptor), unix.EIO) }
	require.ErrorIs(t, flushFile(root, "file", file, failFlush), unix.EIO)
	info, err := file.Stat()
	require.NoError(t, err)
	require.True(t, info.ModTime().After(oldTime))
	actual, err := root.ReadFile("file")
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
