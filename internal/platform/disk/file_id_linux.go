package disk

import (
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

// GetFileID returns the ID of the file at path.
func GetFileID(path string) (FileID, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_INO, &status); err != nil {
		return FileID{}, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(path, &fileSystem); err != nil {
		return FileID{}, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	return makeFileID(&status, &fileSystem), nil
}

func makeFileID(status *unix.Statx_t, fileSystem *unix.Statfs_t) (id FileID) {
	if status.Mask&unix.STATX_BTIME != 0 {
		id.BirthTime = uint64(time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano())
	}
	// Other types, such as FUSE and network file systems, may assign new inode numbers at each mount.
	switch fileSystem.Type {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC:
		id.Inode = status.Ino
	}
	return id
}
