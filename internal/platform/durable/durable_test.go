package durable

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func interceptFlushes(t *testing.T, intercept func(*os.File) error) {
	syncFile = intercept
	t.Cleanup(func() { syncFile = (*os.File).Sync })
}

func TestContentAndEveryNewNameAreFlushed(t *testing.T) {
	t.Chdir(t.TempDir())
	const path = "a/b/key.pem"
	var flushed []string
	interceptFlushes(t, func(file *os.File) error {
		if content, err := os.ReadFile(file.Name()); err == nil {
			require.NoFileExists(t, path, "the flush of the content must precede the rename")
			flushed = append(flushed, string(content))
		} else {
			flushed = append(flushed, file.Name())
		}
		return nil
	})
	require.NoError(t, CreateDirectory("a/b"))
	require.NoError(t, WriteFile(path, []byte("content"), 0o640))
	require.Equal(t, []string{"a", ".", "content", "a/b"}, flushed)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, 0o640, info.Mode())
}

func TestFailedFlushKeepsTheOldContent(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, WriteFile("file", []byte("old"), 0o600))
	interceptFlushes(t, func(*os.File) error { return syscall.EIO })
	require.ErrorIs(t, WriteFile("file", []byte("new"), 0o600), syscall.EIO)
	content, err := os.ReadFile("file")
	require.NoError(t, err)
	require.Equal(t, "old", string(content))
	names, err := filepath.Glob("*")
	require.NoError(t, err)
	require.Equal(t, []string{"file"}, names)
}
