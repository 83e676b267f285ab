package disk

import (
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

// GetFileID returns a number that a file keeps through writes, renames and remounts, and that a copy of it does not have.
// That is its birth time. Inode numbers are reused, so one serves only if the file system stores no birth time.
func GetFileID(path string) (uint64, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_INO, &status); err != nil {
		return 0, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	if status.Mask&unix.STATX_BTIME == 0 {
		return status.Ino, nil
	}
	return uint64(time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()), nil
}
