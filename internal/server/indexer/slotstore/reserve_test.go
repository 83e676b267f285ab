package slotstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/platform/disk"
)

// sharedDisk has as much free space as other nodes leave.
type sharedDisk struct {
	vfs.FS
	freeBytes uint64
}

func (d sharedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 300 << 20, AvailBytes: d.freeBytes}, nil
}

func TestRowsLeaveTheSpaceThatAStartNeeds(t *testing.T) {
	t.Parallel()
	h := newHarness(t, generateModel(1, 100))
	h.appendThrough(100, 100)
	h.store.files.fs = sharedDisk{h.disk, disk.MinWorkingBytes + 1<<20}
	require.True(t, disk.IsFullError(h.flushSlots(h.slots)))
	h.store.files.fs = sharedDisk{h.disk, 15 << 20}
	require.NoError(t, h.flushSlots(h.slots))
}
