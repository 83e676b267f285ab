package disk

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDiskWithoutInodesIsFull(t *testing.T) {
	t.Cleanup(func() { statFileSystem = syscall.Statfs })
	files := vfs.NewMem()
	files.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: 1 << 31})
	for counts, expected := range map[struct{ total, free uint64 }]bool{{1000, 0}: false, {1000, 5}: false, {1000, 500}: true, {0, 0}: true} {
		statFileSystem = func(_ string, status *syscall.Statfs_t) error {
			status.Files, status.Ffree = counts.total, counts.free
			return nil
		}
		require.Equal(t, expected, HasWorkingSpace(WrapFS(files, new(Flusher)), "/"), "%+v", counts)
	}
}
