package localfs

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// ErrOtherOwner says that a file belongs to another user, whose processes cannot be inspected.
var ErrOtherOwner = errors.New("the file belongs to another user")

// IsOpenForWriting reports whether any process has the regular file at path open or mapped
// for writing. The error matches errors.ErrUnsupported if the system cannot tell,
// and is ErrOtherOwner if it tells only the file's owner.
func IsOpenForWriting(root *os.Root, path string) (bool, error) {
	file, err := root.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return true, nil // another process holds a write lease
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	return hasWriter(int(file.Fd()))
}

// GetInode returns the inode number in info.
func GetInode(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }
