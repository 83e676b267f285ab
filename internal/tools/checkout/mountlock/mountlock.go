// Package mountlock gives a command the backing directory of a mount.
//
// The mount serves two virtual files. While one is open, the mount has closed the checkout's state, and delays
// every change of its namespace. An fsync ends that, and returns once the mount shows the command's result.
// A kill ends it too.
package mountlock

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// These paths are relative to the mount point.
const (
	// WriteLockPath is for a command that may change files, and ReadLockPath for any other.
	WriteLockPath = localfs.StateDirectory + "/mount-write-lock"
	ReadLockPath  = localfs.StateDirectory + "/mount-read-lock"
	// BackingPath is below the mount, so it is visible only while the directory is not mounted.
	BackingPath = localfs.StateDirectory + "/backing"
)

// Lock is an open lock file, and the backing directory that it names.
type Lock struct{ file, backing *os.File }

// IsMounted reports whether directory is the root of a running mount.
func IsMounted(directory string) bool {
	_, err := os.Lstat(filepath.Join(directory, WriteLockPath))
	return err == nil
}

// FormatContent returns the content of the lock files of the mount that has backing open.
func FormatContent(backing *os.File) ([]byte, error) {
	info, err := backing.Stat()
	if err != nil {
		return nil, err
	}
	return fmt.Appendf(nil, "/proc/%d/fd/%d %d\n", os.Getpid(), backing.Fd(), localfs.GetInode(info)), nil
}

// Acquire opens lockPath in the mount at directory.
func Acquire(directory, lockPath string) (*Lock, error) {
	file, err := os.Open(filepath.Join(directory, lockPath))
	if errors.Is(err, syscall.EBUSY) {
		return nil, fmt.Errorf("another command or a transfer holds the lock of the mount %s; run the command again", directory)
	} else if err != nil {
		return nil, err
	}
	backing, err := openBackingDirectory(file)
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("open the backing directory of the mount %s, which needs its user and its PID namespace: %w", directory, err)
	}
	return &Lock{file, backing}, nil
}

func openBackingDirectory(lockFile io.Reader) (*os.File, error) {
	var path string
	var inode uint64
	content, err := io.ReadAll(lockFile)
	if err == nil {
		_, err = fmt.Sscan(string(content), &path, &inode)
	}
	if err != nil {
		return nil, err
	}
	backing, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	if info, err := backing.Stat(); err != nil || localfs.GetInode(info) != inode {
		return nil, errors.Join(fmt.Errorf("%s is another directory", path), err, backing.Close())
	}
	return backing, nil
}

// GetBackingDirectory returns a path that is valid until Release, even if the mount's process ends.
func (l *Lock) GetBackingDirectory() string { return localfs.GetDescriptorPath(l.backing) }

// Release accepts the nil Lock, and may be called again.
func (l *Lock) Release() error {
	if l == nil || l.file == nil {
		return nil
	}
	err := l.file.Sync()
	l.file.Close()
	l.file = nil
	// A mount that has ended shows the result when it starts again.
	if errors.Is(err, syscall.ENOTCONN) || errors.Is(err, syscall.ECONNABORTED) {
		err = nil
	}
	return errors.Join(err, l.backing.Close())
}
