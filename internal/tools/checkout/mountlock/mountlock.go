// Package mountlock gives a command the backing directory of a mount.
//
// The mount serves two virtual files. While one is open, no other command runs. The command sets its Access with an ioctl,
// which holds no lock of the kernel. A kill ends both.
package mountlock

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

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

// Access is what a command may do in the backing directory.
type Access int

const (
	// AccessNone restricts no program.
	AccessNone Access = iota
	// AccessState lets the command use the state and read the files. The mount has closed the state, and delays claims and changes of names.
	AccessState
	// AccessTree also lets it change the files. The mount delays lookups and opens too.
	AccessTree
)

// The requests of ioctl(2) on a lock file. Their arguments are an Access and a position.
const (
	RequestSetAccess       = 'C'<<8 | 1
	RequestPreparePosition = 'C'<<8 | 2
)

// contentFormat starts with a word that makes a command without ioctls fail.
const contentFormat = "ioctl %s %d\n"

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
	return fmt.Appendf(nil, contentFormat, fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), backing.Fd()), localfs.GetInode(info)), nil
}

// Acquire opens lockPath in the mount at directory.
func Acquire(directory, lockPath string) (*Lock, error) {
	file, err := os.Open(filepath.Join(directory, lockPath))
	if errors.Is(err, syscall.EBUSY) {
		return nil, fmt.Errorf("another command holds the lock of the mount %s; run the command again", directory)
	} else if err != nil {
		return nil, err
	}
	backing, err := openBackingDirectory(file)
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("open the backing directory of the mount %s, which needs its release, user and PID namespace: %w",
			directory, err)
	}
	return &Lock{file, backing}, nil
}

func openBackingDirectory(lockFile io.Reader) (*os.File, error) {
	var path string
	var inode uint64
	content, err := io.ReadAll(lockFile)
	if err == nil {
		_, err = fmt.Sscanf(string(content), contentFormat, &path, &inode)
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

// SetAccess waits for the running changes of programs. AccessNone returns once the mount shows the command's result.
func (l *Lock) SetAccess(access Access) error {
	err := l.sendRequest(RequestSetAccess, int(access))
	// A mount that has ended shows the result when it starts again.
	if access == AccessNone && errors.Is(err, errMountEnded) {
		return nil
	}
	return err
}

// PreparePosition lets the mount fetch the listings that it needs to show position.
func (l *Lock) PreparePosition(position uint64) error {
	return l.sendRequest(RequestPreparePosition, int(position))
}

var errMountEnded = errors.New("the mount has ended; run `cutlog mount` again, enter the directory again, and repeat the command")

func (l *Lock) sendRequest(request uint, argument int) error {
	err := unix.IoctlSetInt(int(l.file.Fd()), request, argument)
	if errors.Is(err, syscall.ENOTCONN) || errors.Is(err, syscall.ECONNABORTED) {
		return errMountEnded
	} else if err != nil {
		return fmt.Errorf("request to the mount, which prints the cause: %w", err)
	}
	return nil
}

// Release may be called again.
func (l *Lock) Release() error {
	if l.file == nil {
		return nil
	}
	l.file.Close() // it fails if the mount has ended
	l.file = nil
	return l.backing.Close()
}
