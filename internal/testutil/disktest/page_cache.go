package disktest

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// PageCacheFS models a failed flush on Linux: the unflushed bytes stay readable, no later flush
// writes them, and they read as zeros once they leave the page cache.
type PageCacheFS struct {
	vfs.FS
	t testing.TB

	mutex       sync.Mutex
	failingPart string
	cause       error
	// dirty has each path's ranges since its last flush.
	dirty     map[string][]byteRange
	unwritten []unwrittenFile
}

type byteRange struct{ offset, length int64 }

// unwrittenFile keeps a descriptor, so that it follows the inode through renames.
type unwrittenFile struct {
	*os.File
	ranges []byteRange
}

// NewPageCacheFS wraps the real file system.
func NewPageCacheFS(t testing.TB) *PageCacheFS {
	files := &PageCacheFS{FS: vfs.Default, t: t, dirty: map[string][]byteRange{}}
	t.Cleanup(files.DropCache)
	return files
}

// FailNextFlush makes the next flush of written bytes return cause, in a file whose name contains namePart.
func (f *PageCacheFS) FailNextFlush(namePart string, cause error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.failingPart, f.cause = namePart, cause
}

// DropCache does what a clean reboot does.
func (f *PageCacheFS) DropCache() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, file := range f.unwritten {
		for _, lost := range file.ranges {
			_, err := file.WriteAt(make([]byte, lost.length), lost.offset)
			require.NoError(f.t, err)
		}
		require.NoError(f.t, file.Close())
	}
	f.unwritten = nil
}

// Create implements vfs.FS.
func (f *PageCacheFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return &cachedFile{File: file, files: f, path: path}, err
}

// OpenReadWrite implements vfs.FS.
func (f *PageCacheFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return &cachedFile{File: file, files: f, path: path, isReopened: true}, err
}

type cachedFile struct {
	vfs.File
	files      *PageCacheFS
	path       string
	offset     int64
	isReopened bool
}

func (f *cachedFile) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *cachedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.files.mutex.Lock()
	defer f.files.mutex.Unlock()
	f.files.dirty[f.path] = append(f.files.dirty[f.path], byteRange{offset, int64(len(data))})
	return f.File.WriteAt(data, offset)
}

func (f *cachedFile) SyncData() error { return f.Sync() }

func (f *cachedFile) Sync() error {
	files := f.files
	files.mutex.Lock()
	defer files.mutex.Unlock()
	ranges, cause := files.dirty[f.path], files.cause
	delete(files.dirty, f.path)
	if cause == nil || len(ranges) == 0 || !strings.Contains(filepath.Base(f.path), files.failingPart) {
		return nil
	}
	file, err := os.OpenFile(f.path, os.O_WRONLY, 0)
	files.unwritten, files.cause = append(files.unwritten, unwrittenFile{file, ranges}), nil
	return errors.Join(cause, err)
}

// Fd stands for disk.DropCachedRange, the only user of the descriptor of a reopened file.
func (f *cachedFile) Fd() uintptr {
	if f.isReopened {
		f.files.DropCache()
	}
	return f.File.Fd()
}
