//go:build !linux

package disk

import (
	"os"
	"syscall"
)

// GetFileID returns the ID of the file at path. It has only the inode number, because a copy on macOS can keep the birth time.
func GetFileID(path string) (FileID, error) {
	info, err := os.Stat(path)
	if err != nil {
		return FileID{}, err
	}
	return FileID{Inode: info.Sys().(*syscall.Stat_t).Ino}, nil
}
