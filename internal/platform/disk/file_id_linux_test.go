package disk

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestFileIDsDifferOnlyInValuesThatSurviveARemount(t *testing.T) {
	fuse, nfs := unix.Statfs_t{Type: unix.FUSE_SUPER_MAGIC}, unix.Statfs_t{Type: unix.NFS_SUPER_MAGIC}
	ext4 := unix.Statfs_t{Type: unix.EXT4_SUPER_MAGIC}
	makeStatus := func(inode uint64, birthSeconds int64) unix.Statx_t {
		return unix.Statx_t{Mask: unix.STATX_BTIME, Ino: inode, Btime: unix.StatxTimestamp{Sec: birthSeconds}}
	}
	for name, test := range map[string]struct {
		fileSystem    unix.Statfs_t
		before, after unix.Statx_t
		isOtherFile   bool
	}{
		"FUSE remount":               {fuse, unix.Statx_t{Ino: 1}, unix.Statx_t{Ino: 2}, false},
		"NFS remount":                {nfs, unix.Statx_t{Ino: 1}, unix.Statx_t{Ino: 2}, false},
		"remount with birth times":   {fuse, makeStatus(1, 7), makeStatus(2, 7), false},
		"kernel adds birth times":    {fuse, unix.Statx_t{Ino: 1}, makeStatus(2, 7), false},
		"kernel omits birth times":   {ext4, makeStatus(1, 7), unix.Statx_t{Ino: 1}, false},
		"copy without birth times":   {ext4, unix.Statx_t{Ino: 1}, unix.Statx_t{Ino: 2}, true},
		"copy that reuses the inode": {ext4, makeStatus(1, 7), makeStatus(1, 8), true},
	} {
		before, after := makeFileID(&test.before, &test.fileSystem), makeFileID(&test.after, &test.fileSystem)
		require.Equal(t, test.isOtherFile, after.IsOtherFile(before), name)
	}
}
