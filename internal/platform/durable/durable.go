// Package durable writes configuration files and credentials so that they survive a power loss.
// Unlike package disk, it does not link Pebble, so the client's packages may import it.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// syncFile is replaced in tests, to observe the flushes.
var syncFile = (*os.File).Sync

// SyncDirectory makes the creations, renames and deletions in the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(syncFile(directory), directory.Close())
}

// CreateDirectory durably creates path and its missing parents, with mode 0700.
func CreateDirectory(path string) error {
	var parents []string
	for child := filepath.Clean(path); child != filepath.Dir(child); child = filepath.Dir(child) {
		if _, err := os.Stat(child); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		parents = append(parents, filepath.Dir(child))
	}
	err := os.MkdirAll(path, 0o700)
	for index := 0; index < len(parents) && err == nil; index++ {
		err = SyncDirectory(parents[index])
	}
	return err
}

// WriteFile durably creates or replaces the file at path. A crash leaves the old or the new content.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.tmp")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Chmod(mode), syncFile(file), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return SyncDirectory(filepath.Dir(path))
}
