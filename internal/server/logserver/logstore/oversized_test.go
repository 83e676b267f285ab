package logstore

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// appendingListener appends entry during the first refusal, as a replica may before it sees that refusal.
type appendingListener struct {
	*testStore
	once  sync.Once
	entry Entry
}

func (l *appendingListener) HandleBatch(batch Batch) {
	l.once.Do(func() { l.Append(l.entry) })
	l.testStore.HandleBatch(batch)
}

// maxReserveBytes is the reserve of a large disk.
const maxReserveBytes = 256 << 20

func TestOversizedRecordStopsOnlyItsSegment(t *testing.T) {
	const freeBytes = maxReserveBytes + largeRecordMarginBytes + 5*largeRecordBytes
	files := vfs.NewMem()
	files.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: freeBytes})
	refused := []Entry{makeEntry(1, 1, 24*largeRecordBytes), makeEntry(1, 2, 2*largeRecordBytes)}
	listener := &appendingListener{entry: refused[1]}
	store := startStore(t, Options{FS: files, Listener: listener})
	listener.testStore = store
	store.appendAndWait(refused[0])
	others := []Entry{makeEntry(2, 1, 100), makeEntry(3, 1, 2*largeRecordBytes)}
	store.appendAndWait(others...)
	store.requireEntries(others...)
	require.Empty(t, store.listSequences(1))

	files.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 30})
	store.appendAndWait(refused...)
	require.Equal(t, SequenceSet{{1, 2}}, store.listSequences(1))
}

func TestLargeRecordNeedsNoSpaceForPreallocation(t *testing.T) {
	files, entry := vfs.NewMem(), makeEntry(1, 1, 2*largeRecordBytes)
	files.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: maxReserveBytes + resumeBytes + 3*largeRecordBytes})
	store := startStore(t, Options{FS: files})
	store.appendAndWait(entry)
	store.requireEntries(entry)
	require.LessOrEqual(t, store.large.allocated, int64(3*largeRecordBytes), "resumeBytes must stay free for small records")

	files.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: maxReserveBytes})
	require.EqualValues(t, largeRecordBytes, store.GetMaxRecordBytes(), "only a full disk refuses small records")
}

func TestCoveredFilesAreTrimmedForARecordThatCanFit(t *testing.T) {
	files := vfs.NewMem()
	store := startStore(t, Options{FS: files, FileBytes: 8 << 10})
	entries := store.appendTrimmableEntries()
	files.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 256 << 20, AvailBytes: 130 << 20})
	store.SaveFloors(makeFloors(0))
	for _, unneededBytes := range []uint64{100 << 20, 250 << 20} {
		store.SetNeededRecordBytes(unneededBytes)
		require.False(t, store.isShortOfSpace())
	}
	store.SetNeededRecordBytes(127 << 20)
	store.waitUntil(func() bool { return store.GetTrimmedBytes() > 0 })
	require.NoError(t, store.stop())
	require.NotZero(t, startStore(t, Options{FS: files}).countTrimmed(entries))
}
