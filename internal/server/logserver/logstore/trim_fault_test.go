package logstore

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// applyAndWait returns when the store has tried to trim and to purge by floors: it stores the next ones only after that.
func (s *testStore) applyAndWait(floors Floors) {
	for range 2 {
		next := floors
		next.Checkpoint = s.GetFloors().Checkpoint + 1
		s.SaveFloors(&next)
		s.waitUntil(func() bool { return s.GetFloors().Checkpoint == next.Checkpoint })
	}
}

func newShortFS() *vfs.MemFS {
	files := vfs.NewCrashableMem()
	files.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 10 << 30, AvailBytes: 4 << 30})
	return files
}

func TestUnreadableFileStaysUntilEveryRecordThatItCanHoldIsCovered(t *testing.T) {
	files := newShortFS()
	store, covered, hidden := startStore(t, Options{FS: files}), makeEntry(1, 1, 100), makeEntry(2, 1, 3*blockBytes)
	store.appendAndWait(covered)
	store.appendAndWait(hidden)
	path, _ := store.locateEntry(hidden)
	image := files.CrashClone(vfs.CrashCloneCfg{})
	image.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 10 << 30, AvailBytes: 4 << 30})
	store = startStore(t, Options{FS: badBlockFS{image, 2 * blockBytes}})
	require.Empty(t, store.listSequences(2))
	requireKept := func(floors Floors) {
		store.applyAndWait(floors)
		info, err := image.Stat(path)
		require.NoError(t, err)
		require.Greater(t, info.Size(), int64(3*blockBytes))
		require.Zero(t, store.GetPurgedGeneration())
	}
	requireKept(Floors{Through: 1, CollectedGeneration: 1})
	store.SetLastInheritedSegment(2)
	requireKept(Floors{Through: 3, CollectedGeneration: 1, Live: []protocol.SegmentTail{{Segment: 2}}})

	store.applyAndWait(Floors{Through: 3, CollectedGeneration: 1, Live: []protocol.SegmentTail{{Segment: 3}}})
	require.EqualValues(t, 1, store.GetPurgedGeneration())
	require.NotContains(t, listPaths(t, image, "log", ""), path)
}

// removalFS calls remove in place of the removal of a log file.
type removalFS struct {
	vfs.FS
	remove func(path string) error
}

func (f removalFS) Remove(path string) error {
	if strings.HasSuffix(path, ".log") {
		return f.remove(path)
	}
	return f.FS.Remove(path)
}

func TestFileCheckDuringATrimFindsNoLoss(t *testing.T) {
	files := newShortFS()
	var store *testStore
	var removedCount, reportedCount atomic.Int32
	store = startStore(t, Options{FileBytes: 8 << 10, FS: removalFS{files, func(path string) error {
		err, reported := files.Remove(path), map[*logFile]int64{}
		store.checkLogFiles(reported)
		removedCount.Add(1)
		reportedCount.Add(int32(len(reported)))
		return err
	}}})
	store.appendTrimmableEntries()
	store.applyAndWait(*makeFloors(0))
	require.Positive(t, removedCount.Load())
	require.Zero(t, reportedCount.Load())
}

func TestFileThatCannotBeDeletedKeepsNoOther(t *testing.T) {
	files := newShortFS()
	var failedPath atomic.Pointer[string]
	store := startStore(t, Options{FileBytes: 8 << 10, FS: removalFS{files, func(path string) error {
		if failedPath.CompareAndSwap(nil, &path); *failedPath.Load() == path {
			return syscall.EIO
		}
		return files.Remove(path)
	}}})
	store.appendTrimmableEntries()
	store.applyAndWait(*makeFloors(0))
	require.Positive(t, store.GetTrimmedBytes())
}

func TestFailedFlushOfTheIndexOnlyDelaysAPurge(t *testing.T) {
	var isFailing atomic.Bool
	store := startStore(t, Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") && isFailing.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))})
	defer isFailing.Store(false)
	entries := store.appendTrimmableEntries()
	isFailing.Store(true)
	store.applyAndWait(*makeFloors(1))
	require.Zero(t, store.GetPurgedGeneration())

	isFailing.Store(false)
	store.waitUntil(func() bool {
		store.CheckDiskFull()
		return store.GetPurgedGeneration() == 1
	})
	require.Equal(t, 18+12, store.countTrimmed(entries))
}
