package disk

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// fixedUsageFS is the real file system on a disk of any size.
type fixedUsageFS struct {
	vfs.FS
	usage vfs.DiskUsage
}

func (f *fixedUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return f.usage, nil }

func countEightNodes() int { return 8 }

func TestLimitBehavesLikeASmallDisk(t *testing.T) {
	directory, data := t.TempDir(), make([]byte, 600<<10)
	fs := NewBudgetFS(vfs.Default, directory, 1<<20, countEightNodes)
	first, second := filepath.Join(directory, "first"), filepath.Join(directory, "second")
	require.False(t, MeasureBudget(fs, directory).ShouldTrim())
	require.NoError(t, ReplaceFile(fs, first, data))
	require.True(t, MeasureBudget(fs, directory).ShouldTrim())
	require.True(t, MeasureBudget(NewBudgetFS(vfs.Default, directory, 1<<20, countEightNodes), directory).ShouldTrim())
	require.True(t, IsFullError(ReplaceFile(fs, second, data)))
	require.NoError(t, fs.Remove(first))
	require.NoError(t, ReplaceFile(fs, second, data))
}

func TestDefaultBudgetIsAShareOfTheDiskAndRefusesNothing(t *testing.T) {
	directory, host := t.TempDir(), &fixedUsageFS{vfs.Default, vfs.DiskUsage{TotalBytes: 800 << 30, AvailBytes: 200 << 30}}
	budget := NewBudgetFS(host, directory, 0, countEightNodes)
	fs := WrapFS(GuardFS(budget, func() error { return nil }), new(Flusher))
	getTrimBytes := func() uint64 { return MeasureBudget(fs, directory).GetTrimBytes() }
	require.Zero(t, getTrimBytes(), "other programs use three quarters of the disk")

	budget.usedBytes.Store(60 << 30)
	require.EqualValues(t, 10<<30, getTrimBytes())
	budget.usedBytes.Store(300 << 30)
	require.NoError(t, ReplaceFile(fs, filepath.Join(directory, "file"), make([]byte, 1<<20)))
	require.Equal(t, Space{200 << 30, 800 << 30}, MeasureSpace(fs, directory))

	budget.MeasureUsage()
	require.Zero(t, getTrimBytes())
	host.usage.AvailBytes = 20 << 30
	require.EqualValues(t, 30<<30, getTrimBytes(), "the disk itself is nearly full")

	host.usage = vfs.DiskUsage{TotalBytes: 2 << 30, AvailBytes: maxReserveBytes + 1}
	require.Positive(t, getTrimBytes(), "a small share must not let the disk reach its reserve")
}
