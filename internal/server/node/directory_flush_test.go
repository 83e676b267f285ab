package node

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// flushObserverFS returns the error of onFlush from each flush of a file that it opened.
type flushObserverFS struct {
	vfs.FS
	onFlush func(path string) error
}

type flushObserverFile struct {
	vfs.File
	flush func() error
}

func (f flushObserverFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	return flushObserverFile{file, func() error { return f.onFlush(path) }}, err
}

func (f flushObserverFile) Sync() error { return f.flush() }

func TestStartFlushesEveryFileExceptTheLock(t *testing.T) {
	parent, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	directory, link := filepath.Join(parent, "data"), filepath.Join(parent, "first", "link")
	tablePath, lockPath := filepath.Join(directory, "index", "1.sst"), filepath.Join(directory, lockFileName)
	require.NoError(t, os.MkdirAll(filepath.Dir(tablePath), 0o700))
	require.NoError(t, os.WriteFile(tablePath, nil, 0o600))
	require.NoError(t, os.WriteFile(lockPath, nil, 0o600))
	for name, target := range map[string]string{"first": "../second/link", "second": directory} {
		require.NoError(t, os.Mkdir(filepath.Join(parent, name), 0o700))
		require.NoError(t, os.Symlink(target, filepath.Join(parent, name, "link")))
	}

	var mutex sync.Mutex
	var flushedPaths []string
	require.NoError(t, flushDataDirectory(flushObserverFS{vfs.Default, func(path string) error {
		mutex.Lock()
		defer mutex.Unlock()
		flushedPaths = append(flushedPaths, path)
		return nil
	}}, link))
	require.Subset(t, flushedPaths, []string{tablePath, filepath.Dir(tablePath), directory, parent})
	require.Subset(t, flushedPaths, []string{filepath.Join(parent, "first"), filepath.Join(parent, "second")}, "a symlink may be new too")
	require.NotContains(t, flushedPaths, lockPath)

	failFlushes := flushObserverFS{vfs.Default, func(string) error { return syscall.EIO }}
	require.ErrorIs(t, flushDataDirectory(failFlushes, directory), syscall.EIO)
	failOpens := errorfs.Wrap(failFlushes, errorfs.ErrInjected)
	require.NoError(t, flushDataDirectory(failOpens, directory), "the stores repair files that do not open")
}

func TestStartFlushesStoresBehindSymlinks(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	getPath := func(name string) string { return filepath.Join(root, name) }
	for _, name := range []string{"data/node.lock", "first/raft/wal", "second/log/1", "third/2", "unrelated/file", "data/other/file"} {
		require.NoError(t, os.MkdirAll(filepath.Dir(getPath(name)), 0o700))
		require.NoError(t, os.WriteFile(getPath(name), nil, 0o600))
	}
	for link, target := range map[string]string{
		"data/raft": getPath("first/raft"), "data/log": "../second/log", "second/log/2": getPath("third/2"),
		"data/index": "absent", "data/notes": getPath("unrelated"), "data/other/link": getPath("unrelated"),
		"first/raft/cycle": getPath("data"), "first/raft/alias": getPath("data/node.lock"),
	} {
		require.NoError(t, os.Symlink(target, getPath(link)))
	}

	var flushedPaths sync.Map
	require.NoError(t, flushDataDirectory(flushObserverFS{vfs.Default, func(path string) error {
		flushedPaths.Store(path, nil)
		return nil
	}}, getPath("data")))
	for name, expected := range map[string]bool{
		"first": true, "first/raft": true, "first/raft/wal": true, "second": true, "second/log": true, "second/log/1": true,
		"third": true, "third/2": true, "data/node.lock": false, "first/raft/alias": false, "unrelated/file": false,
	} {
		_, isFlushed := flushedPaths.Load(getPath(name))
		require.Equal(t, expected, isFlushed, name)
	}
}
