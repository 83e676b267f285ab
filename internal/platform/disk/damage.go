package disk

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FileCheckInterval is how often a store checks that its files are still in its directory.
const FileCheckInterval = 2 * time.Second

// ErrFileLost means that another process deleted, replaced or truncated a file that is in use.
var ErrFileLost = errors.New("the file was deleted, replaced or truncated while in use")

func matchesAnyError(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// IsDamageError reports whether err is a failure of the device or of the file system's metadata.
func IsDamageError(err error) bool { return matchesAnyError(err, damageErrors...) }

// IsLossError reports whether the error of a read shows that stored bytes are missing or unreadable.
func IsLossError(err error) bool {
	return IsDamageError(err) || matchesAnyError(err, io.EOF, io.ErrUnexpectedEOF, fs.ErrNotExist, ErrFileLost)
}

// IsUnreadableError is IsDamageError for the error of an operation that also writes.
// It excludes failed writes and flushes, which say nothing about the stored data.
func IsUnreadableError(err error) bool {
	pathError, found := errors.AsType[*fs.PathError](err)
	return found && IsDamageError(pathError) && slices.Contains([]string{"read", "open", "stat", "readdirent"}, pathError.Op)
}

// RemoveDirectory is files.RemoveAll, but renames a directory that holds a corrupt inode, which only fsck can delete.
func RemoveDirectory(files vfs.FS, path string) error {
	err := files.RemoveAll(path)
	if !IsDamageError(err) {
		return err
	}
	parent := files.PathDir(path)
	if err := files.Rename(path, files.PathJoin(parent, "undeletable-"+rand.Text())); err != nil {
		return err
	}
	return SyncDirectory(files, parent)
}

// IsProcessLimitError reports whether err was caused by a lack of descriptors or memory.
func IsProcessLimitError(err error) bool {
	return matchesAnyError(err, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM)
}

// DescribeError returns the first line of err, for a node's health.
func DescribeError(err error) string {
	line, _, _ := strings.Cut(err.Error(), "\n")
	return line
}

// CheckFile returns ErrFileLost unless path exists and has at least minSize bytes.
func CheckFile(files vfs.FS, path string, minSize int64) (vfs.FileInfo, error) {
	info, err := files.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() < minSize {
		return nil, fmt.Errorf("%s: %w", path, ErrFileLost)
	}
	return info, err
}

// CheckOpenFile is CheckFile, and also requires that path names the file that opened describes.
// Writes and flushes of an unlinked file succeed, but its content is lost when it is closed.
func CheckOpenFile(files vfs.FS, path string, opened fs.FileInfo, minSize int64) error {
	current, err := CheckFile(files, path, minSize)
	if err == nil && getFileID(current) != getFileID(opened) {
		return fmt.Errorf("%s: %w", path, ErrFileLost)
	}
	return err
}

// getFileID returns the device and inode numbers, which are 0 in a file system in memory.
func getFileID(info fs.FileInfo) (id [2]uint64) {
	if status, isOnDisk := info.Sys().(*syscall.Stat_t); isOnDisk {
		return [2]uint64{uint64(status.Dev), status.Ino} //nolint:unconvert // Dev has 32 bits on macOS
	}
	return id
}

// FlushAndDropCache makes the next reads of file return only what the disk has. After a process kill, the
// page cache may hold bytes that were never flushed. After a failed flush, it may hold clean pages that the disk lacks.
func FlushAndDropCache(file vfs.File) error {
	defer DropCachedRange(file, 0, 0)
	return file.SyncData()
}
