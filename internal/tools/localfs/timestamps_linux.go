package localfs

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// GetBirthTime returns the creation time of the child name of directory in nanoseconds, or 0 if it is unknown.
func GetBirthTime(directory *os.Root, name string) uint64 {
	parent, err := directory.Open(".")
	if err != nil {
		return 0
	}
	defer parent.Close()
	var status unix.Statx_t
	if unix.Statx(int(parent.Fd()), name, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return uint64(time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano())
}

// TracksMappedWrites reports whether the file system of root updates timestamps for writes through a mapping.
// One without writeback maps a page writable as soon as it is read.
// overlayfs hides the type of its upper layer, so it is tested with a scratch file at probePath.
func TracksMappedWrites(root *os.Root, probePath string) (bool, error) {
	fileSystemType, err := getFileSystemType(root)
	if fileSystemType == unix.OVERLAYFS_SUPER_MAGIC {
		return probeMappedWrite(root, probePath), err
	}
	return fileSystemType != unix.TMPFS_MAGIC && fileSystemType != unix.RAMFS_MAGIC, err
}

// probeMappedWrite reports whether a store to a mapped page that has been read updates the modification time. It is false after any error.
func probeMappedWrite(root *os.Root, path string) bool {
	file, err := root.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o666)
	if err != nil {
		return false
	}
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Munmap(mapping) }()
	// The kernel makes both accesses, through a pipe, so a full disk causes EFAULT instead of SIGBUS.
	reader, writer, err := os.Pipe()
	if err != nil {
		return false
	}
	defer reader.Close()
	truncateErr := file.Truncate(1)
	_, loadErr := writer.Write(mapping)
	resetErr := errors.Join(writer.Close(), root.Chtimes(path, time.Time{}, time.Unix(1, 0)))
	_, storeErr := reader.Read(mapping)
	info, err := file.Stat()
	return errors.Join(truncateErr, loadErr, resetErr, storeErr, err) == nil && info.ModTime().Unix() != 1
}

func getFileSystemType(root *os.Root) (uint32, error) {
	directory, err := root.Open(".")
	if err != nil {
		return 0, err
	}
	defer directory.Close()
	var status unix.Statfs_t
	err = unix.Fstatfs(int(directory.Fd()), &status)
	return uint32(status.Type), os.NewSyscallError("fstatfs", err)
}
