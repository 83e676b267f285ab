package disk

import (
	"bytes"
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WrapFS returns a file system whose writes and flushes go through flusher.
func WrapFS(fs vfs.FS, flusher *Flusher) vfs.FS { return flushingFS{fs, flusher} }

type flushingFS struct {
	vfs.FS
	flusher *Flusher
}

func (fs flushingFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return flushingFile{file, fs.flusher}, nil
}

func (fs flushingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer fs.flusher.endOperation(fs.flusher.beginOperation())
	return fs.wrapFile(fs.FS.Create(name, category))
}

func (fs flushingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	defer fs.flusher.endOperation(fs.flusher.beginOperation())
	return fs.wrapFile(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs flushingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer fs.flusher.endOperation(fs.flusher.beginOperation())
	return fs.wrapFile(fs.FS.ReuseForWrite(oldName, newName, category))
}

func (fs flushingFS) Rename(oldName, newName string) error {
	defer fs.flusher.endOperation(fs.flusher.beginOperation())
	return fs.FS.Rename(oldName, newName)
}

func (fs flushingFS) OpenDir(name string) (vfs.File, error) { return fs.wrapFile(fs.FS.OpenDir(name)) }

// GetDiskUsage reports no available bytes if no file can be created for them.
func (fs flushingFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := fs.FS.GetDiskUsage(path)
	if LacksInodes(path) {
		usage.AvailBytes = 0
	}
	return usage, err
}

func (fs flushingFS) Unwrap() vfs.FS { return fs.FS }

type flushingFile struct {
	vfs.File
	flusher *Flusher
}

func (f flushingFile) Sync() error { return f.flusher.Flush(f.File.Sync) }

func (f flushingFile) SyncData() error { return f.flusher.Flush(f.File.SyncData) }

func (f flushingFile) Write(data []byte) (int, error) {
	defer f.flusher.endOperation(f.flusher.beginOperation())
	return f.File.Write(data)
}

func (f flushingFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.flusher.endOperation(f.flusher.beginOperation())
	return f.File.WriteAt(data, offset)
}

func (f flushingFile) Preallocate(offset, length int64) error {
	defer f.flusher.endOperation(f.flusher.beginOperation())
	return f.File.Preallocate(offset, length)
}

func (f flushingFile) SyncTo(length int64) (bool, error) {
	defer f.flusher.endOperation(f.flusher.beginOperation())
	return f.File.SyncTo(length)
}

// SyncDirectory makes the creations, renames and deletions in a directory durable.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// ReplaceFile durably replaces the file at path. A crash leaves the old or the new content.
func ReplaceFile(fs vfs.FS, path string, data []byte) error {
	temporaryPath := path + ".tmp"
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(bytes.Clone(data)) // a vfs.File may modify its argument
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, fs.Remove(temporaryPath))
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(fs, filepath.Dir(path))
}
