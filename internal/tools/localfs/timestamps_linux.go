package localfs

import (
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
func TracksMappedWrites(root *os.Root) (bool, error) {
	fileSystemType, err := getFileSystemType(root)
	return fileSystemType != unix.TMPFS_MAGIC && fileSystemType != unix.RAMFS_MAGIC, err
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
