package logstore

import (
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/disktest"
)

func (s *testStore) waitForDamage(entry Entry) {
	s.t.Helper()
	s.waitUntil(func() bool {
		_, _, damage := s.listEvents()
		return slices.Contains(damage, protocol.SegmentRange{Segment: entry.Segment, First: entry.Record.Sequence, Last: entry.Record.Sequence})
	})
}

func (s *testStore) waitUntilIndexed() {
	s.t.Helper()
	s.waitUntil(func() bool { _, tables := s.listFiles(); return len(tables) == 0 })
}

func TestReopenedFileThatWasDeletedIsUnreadable(t *testing.T) {
	t.Parallel()
	store, entry := startStore(t, Options{FS: vfs.Default, Directory: t.TempDir(), ScrubPause: time.Hour}), makeEntry(1, 1, 100)
	store.appendAndWait(entry)
	store.requireEntries(entry)
	path, _ := store.locateEntry(entry)
	require.NoError(t, os.Remove(path))
	reader := store.NewReader()
	defer reader.Close()
	reader.ReopenFiles()
	_, err := reader.ReadRecord(entry.Segment, entry.Record.Sequence)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestLostCurrentFileTakesNoMoreRecords(t *testing.T) {
	t.Parallel()
	losses := maps.Clone(disktest.FileLosses)
	losses["directory deleted"] = func(path string, _ []byte) error { return os.RemoveAll(filepath.Dir(path)) }
	for name, loseFile := range losses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := Options{FS: vfs.Default, Directory: t.TempDir(), ScrubPause: time.Hour}
			store, entries := startStore(t, options), makeEntries(1, 3, 100)
			store.appendAndWait(entries[0])
			path, _ := store.locateEntry(entries[0])
			olderContent := disktest.ReadFile(t, path)
			store.appendAndWait(entries[1])
			store.requireEntries(entries[:2]...)
			require.NoError(t, loseFile(path, olderContent))
			store.appendAndWait(entries[2])
			store.waitForDamage(entries[1])
			store.appendAndWait(entries[:2]...)
			require.NoError(t, store.stop())
			startStore(t, options).requireEntries(entries...)
		})
	}
}

func TestBatchIsWrittenAgainIfItsFileIsDeletedDuringTheFlush(t *testing.T) {
	files, entry := vfs.NewMem(), makeEntry(1, 1, 100)
	var deletion sync.Once
	store := startStore(t, Options{FS: interceptLogFiles(files, func(operation errorfs.Op) (err error) {
		if operation.Kind == errorfs.OpFileSyncData {
			deletion.Do(func() { err = files.Remove(operation.Path) })
		}
		return err
	})})
	store.appendAndWait(entry)
	require.NoError(t, store.stop())
	startStore(t, Options{FS: files}).requireEntries(entry)
}

func TestDeletedIndexedFilesAreReportedWithoutTheScrub(t *testing.T) {
	t.Parallel()
	options := Options{FS: vfs.NewMem(), FileBytes: 1, ScrubPause: time.Hour}
	store, entries := startStore(t, options), makeEntries(1, 3, 100)
	for _, entry := range entries {
		store.appendAndWait(entry)
		store.waitUntilIndexed()
		path, _ := store.locateEntry(entry)
		require.NoError(t, options.FS.Remove(path))
	}
	for _, entry := range entries {
		store.waitForDamage(entry)
	}
}

func TestIndexThatIsDeletedWhileOpenIsRebuilt(t *testing.T) {
	t.Parallel()
	for _, laterCount := range []int{0, 1} {
		options := Options{FS: vfs.Default, Directory: t.TempDir(), FileBytes: 1}
		store, entries := startStore(t, options), makeEntries(1, 2, 100)[:1+laterCount]
		store.appendAndWait(entries[0])
		require.NoError(t, store.stop())
		store = startStore(t, options)
		require.NoError(t, os.Rename(store.getIndexDirectory(), filepath.Join(options.Directory, "deleted")))
		store.appendAndWait(entries[1:]...)
		store.waitUntil(func() bool {
			tables, _ := filepath.Glob(store.getIndexDirectory() + "/*.sst")
			return len(tables) > 0 && !store.IsRebuildingIndex()
		})
		store.requireEntries(entries...)
		require.NoError(t, store.stop())
	}
}

func TestFailingIndexFlushDoesNotBlockTheStop(t *testing.T) {
	for cause, expected := range map[error]error{syscall.EIO: syscall.EIO, syscall.ENOSPC: nil} {
		files, entry := vfs.NewMem(), makeEntry(1, 1, 100)
		store := startStore(t, Options{FS: errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
				return cause
			}
			return nil
		}))})
		store.appendAndWait(entry)
		require.ErrorIs(t, store.stop(), expected)
		startStore(t, Options{FS: files}).requireEntries(entry)
	}
}

func TestRecordOfAFailedFlushIsNotClaimed(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux drops cached pages")
	}
	files, entries := disktest.NewPageCacheFS(t), makeEntries(1, 2, 100)
	options := Options{FS: files, Directory: t.TempDir(), Listener: new(testStore), Logger: slog.New(slog.DiscardHandler)}
	store, err := Open(options)
	require.NoError(t, err)
	require.NoError(t, store.small.commitBatch(&Batch{Entries: entries[:1]}))
	files.FailNextFlush(".log", syscall.EIO)
	store.Append(entries[1])
	require.ErrorIs(t, store.Run(t.Context()), syscall.EIO)
	require.Equal(t, SequenceSet{{1, 1}}, startStore(t, options).listSequences(1))
}

func TestMixedCopiesAreRefusedWithARemedy(t *testing.T) {
	options := Options{FS: vfs.NewMem()}
	store := startStore(t, options)
	store.appendAndWait(makeEntry(1, 1, 100))
	require.NoError(t, errors.Join(store.stop(), disk.ReplaceFile(options.FS, store.getFilePath(fileID{1, 2}), nil)))
	_, err := Open(store.options)
	require.ErrorContains(t, err, "move log away")
	require.NoError(t, options.FS.Rename("log", "log.mixed"))
	require.Empty(t, startStore(t, options).listSequences(1))
}
