package disk

import (
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// GuardFS returns a file system that calls check before each operation that modifies a path, and returns its error instead.
func GuardFS(fs vfs.FS, check func() error) vfs.FS { return guardedFS{fs, check} }

type guardedFS struct {
	vfs.FS
	check func() error
}

func (fs guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.check(); err != nil {
		return nil, err
	}
	return fs.FS.Create(name, category)
}

func (fs guardedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if err := fs.check(); err != nil {
		return nil, err
	}
	return fs.FS.OpenReadWrite(name, category, options...)
}

func (fs guardedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.check(); err != nil {
		return nil, err
	}
	return fs.FS.ReuseForWrite(oldName, newName, category)
}

func (fs guardedFS) Lock(name string) (io.Closer, error) {
	if err := fs.check(); err != nil {
		return nil, err
	}
	return fs.FS.Lock(name)
}

func (fs guardedFS) Link(oldName, newName string) error {
	if err := fs.check(); err != nil {
		return err
	}
	return fs.FS.Link(oldName, newName)
}

func (fs guardedFS) Rename(oldName, newName string) error {
	if err := fs.check(); err != nil {
		return err
	}
	return fs.FS.Rename(oldName, newName)
}

func (fs guardedFS) Remove(name string) error {
	if err := fs.check(); err != nil {
		return err
	}
	return fs.FS.Remove(name)
}

func (fs guardedFS) RemoveAll(name string) error {
	if err := fs.check(); err != nil {
		return err
	}
	return fs.FS.RemoveAll(name)
}

func (fs guardedFS) MkdirAll(name string, mode os.FileMode) error {
	if err := fs.check(); err != nil {
		return err
	}
	return fs.FS.MkdirAll(name, mode)
}

func (fs guardedFS) Unwrap() vfs.FS { return fs.FS }
