package disktest

import (
	"cmp"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CorruptInode returns files, in which path cannot be opened, deleted, renamed or replaced. Only its parent can be renamed.
func CorruptInode(files vfs.FS, path string) vfs.FS {
	corrupt := &corruptInodeFS{FS: files}
	corrupt.path.Store(&path)
	return corrupt
}

type corruptInodeFS struct {
	vfs.FS
	path atomic.Pointer[string]
}

func (f *corruptInodeFS) checkPath(operation, path string) error {
	if path == *f.path.Load() {
		return &fs.PathError{Op: operation, Path: path, Err: syscall.EIO}
	}
	return nil
}

func (f *corruptInodeFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if err := f.checkPath("open", path); err != nil {
		return nil, err
	}
	return f.FS.Open(path, options...)
}

func (f *corruptInodeFS) Remove(path string) error {
	if err := f.checkPath("remove", path); err != nil {
		return err
	}
	return f.FS.Remove(path)
}

func (f *corruptInodeFS) RemoveAll(directory string) error {
	if path := *f.path.Load(); strings.HasPrefix(path+"/", directory+"/") {
		return f.checkPath("unlinkat", path)
	}
	return f.FS.RemoveAll(directory)
}

func (f *corruptInodeFS) Rename(oldPath, newPath string) error {
	if err := cmp.Or(f.checkPath("rename", oldPath), f.checkPath("rename", newPath)); err != nil {
		return err
	}
	err := f.FS.Rename(oldPath, newPath)
	if suffix, isMoved := strings.CutPrefix(*f.path.Load(), oldPath+"/"); isMoved && err == nil {
		f.path.Store(new(newPath + "/" + suffix))
	}
	return err
}
