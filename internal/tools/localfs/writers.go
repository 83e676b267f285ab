package localfs

import (
	"errors"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// ErrOtherOwner says that a file belongs to another user, whose processes cannot be inspected.
var ErrOtherOwner = errors.New("the file belongs to another user")

// ErrProbeUnavailable says that a ReferenceProbe got no inotify watch, for example because the user has reached the limit.
var ErrProbeUnavailable = errors.New("no inotify watch is available")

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

// WillWritesUpdateTimestamps reports whether every later change of the regular file at path will update its timestamps.
// The kernel updates them only at the start of a write(2), and at the first store to a clean mapped page.
func WillWritesUpdateTimestamps(root *os.Root, path string) bool {
	file, err := root.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	isOpen, err := hasWriter(int(file.Fd()))
	if errors.Is(err, errors.ErrUnsupported) {
		return flushFile(root, path, file, unix.Fsync) == nil // this makes every mapped page clean
	}
	return err == nil && !isOpen
}

// waitForWrite waits for a write(2) that is in progress, which a read on ext4 or tmpfs
// does not. SEEK_DATA takes the inode lock that the write holds. It moves the offset of file.
func waitForWrite(file *os.File) { _, _ = file.Seek(0, unix.SEEK_DATA) }

// GetInode returns the inode number in info.
func GetInode(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }
