//go:build !linux

package disk

import (
	"os"
	"syscall"
)

// GetFileID returns a number that a file keeps through writes, renames and remounts, and that a copy of it does not have.
// That is its inode number, because a copy on macOS can keep the birth time.
func GetFileID(path string) (uint64, error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	return info.Sys().(*syscall.Stat_t).Ino, nil
}
