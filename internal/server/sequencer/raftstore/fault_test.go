package raftstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/platform/wakeup"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/disktest"
)

// runningStorage is a DiskStorage whose Run is in progress.
type runningStorage struct {
	*DiskStorage
	t         *testing.T
	lastIndex uint64
	flushed   chan struct{}
	stop      func()
}

func bootstrapDirectory(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "raft")
	rows, source := make([]protocol.Row, 100), rand.NewChaCha8([32]byte{})
	for index := range rows {
		rows[index] = protocol.Row{Key: []byte{'k', byte(index)}, Value: make([]byte, 1000)}
		_, _ = source.Read(rows[index].Value) // never fails
	}
	writeRows := func(write func([]protocol.Row) error) error { return write(rows) }
	require.NoError(t, Bootstrap(vfs.Default, path, []cluster.NodeID{1}, writeRows))
	return path
}

func startStorage(t *testing.T, files vfs.FS, path string) *runningStorage {
	storage, err := OpenDiskStorage(DiskConfig{FS: files, Directory: path})
	require.NoError(t, err)
	s := &runningStorage{DiskStorage: storage, t: t, lastIndex: storage.image.GetLastEntry().Index, flushed: make(chan struct{}, 1)}
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { _ = storage.Run(ctx, func() { wakeup.Notify(s.flushed) }) }) // getFailure returns the same error
	s.stop = sync.OnceFunc(func() {
		cancel()
		group.Wait()
		require.NoError(t, storage.Close())
	})
	t.Cleanup(s.stop)
	return s
}

// appendEntry returns nil once the next entry is reported as flushed.
func (s *runningStorage) appendEntry() error {
	s.lastIndex++
	s.AppendRecord(&LogRecord{
		LogState: LogState{Term: 1, Commit: 1, Generation: 1}, Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(s.lastIndex)}},
	}, nil)
	select {
	case <-s.flushed:
		return nil
	case <-s.failed:
		return s.getFailure()
	}
}

func (s *runningStorage) waitForFailure() error {
	require.Eventually(s.t, func() bool { return s.getFailure() != nil }, 30*time.Second, time.Millisecond)
	s.stop()
	return s.getFailure()
}

func TestFrameOfAFailedFlushSurvivesRestartAndReboot(t *testing.T) {
	files, path := disktest.NewPageCacheFS(t), bootstrapDirectory(t)
	s := startStorage(t, files, path)
	files.FailNextFlush(logFilePrefix, syscall.EIO)
	require.ErrorIs(t, s.appendEntry(), syscall.EIO)
	s.stop()
	s = startStorage(t, files, path)
	require.NoError(t, s.appendEntry())
	s.stop()
	files.DropCache()
	require.Equal(t, s.lastIndex, startStorage(t, files, path).lastIndex)
}

func TestLostLogFileStopsTheStorage(t *testing.T) {
	t.Parallel()
	for name, loseFile := range disktest.FileLosses {
		for _, state := range []string{"appending", "idle", "finished"} {
			t.Run(name+" while "+state, func(t *testing.T) {
				t.Parallel()
				path := bootstrapDirectory(t)
				s := startStorage(t, vfs.Default, path)
				require.NoError(t, s.appendEntry())
				logPath := disktest.FindLastPath(t, path+"/log-*")
				olderContent := disktest.ReadFile(t, logPath)
				require.NoError(t, s.appendEntry())
				if state == "finished" {
					s.stop()
					s = startStorage(t, vfs.Default, path)
				}
				require.NoError(t, loseFile(logPath, olderContent))
				if state == "appending" {
					require.ErrorIs(t, s.appendEntry(), disk.ErrFileLost)
				}
				require.ErrorIs(t, s.waitForFailure(), disk.ErrFileLost)
				require.Zero(t, startStorage(t, vfs.Default, path).lastIndex, "a log that lost flushed frames must not count as intact")
			})
		}
	}
}

func TestChangedDirectoryStopsTheStorage(t *testing.T) {
	t.Parallel()
	for pattern, modify := range map[string]func(path string) error{
		"store-*": os.RemoveAll, "store-*/*.sst": os.Remove, "store-*/MANIFEST-*": os.Remove, "log-*2": os.Remove,
		"log-*1": func(path string) error { return os.Link(path, path+"0") },
	} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			path := bootstrapDirectory(t)
			s := startStorage(t, vfs.Default, path)
			require.NoError(t, modify(disktest.FindLastPath(t, filepath.Join(path, pattern))))
			require.NotErrorIs(t, s.waitForFailure(), errDamaged, "the next start decides whether state is lost")
		})
	}
}

func TestDirectoryThatReplacedTheOpenOneIsNotMarked(t *testing.T) {
	path, replacementPath := bootstrapDirectory(t), bootstrapDirectory(t)
	s := startStorage(t, vfs.Default, path)
	require.NoError(t, errors.Join(os.Rename(path, path+".old"), os.Rename(replacementPath, path)))
	require.ErrorIs(t, s.appendEntry(), disk.ErrFileLost)
	require.NoFileExists(t, filepath.Join(path, damageMarker))
}

func TestFlushOfADeletedStoreFails(t *testing.T) {
	path := bootstrapDirectory(t)
	storage, err := OpenDiskStorage(DiskConfig{FS: vfs.Default, Directory: path})
	require.NoError(t, err)
	defer storage.Close()
	require.NoError(t, os.RemoveAll(disktest.FindLastPath(t, path+"/store-*")))
	require.NoError(t, WriteRows(storage.GetStore(), []protocol.Row{{Key: []byte("key")}}))
	require.ErrorIs(t, storage.GetStore().Flush(), fs.ErrNotExist)
}

func TestReadErrorIsDamageOnlyIfItRepeats(t *testing.T) {
	for name, isFailing := range map[string]func(path string, offset int64) bool{
		"log":      func(path string, _ int64) bool { return strings.HasSuffix(path, "/log-00000001") },
		"manifest": func(path string, _ int64) bool { return strings.Contains(path, "store-00000001/MANIFEST") },
		"table":    func(path string, _ int64) bool { return strings.HasSuffix(path, ".sst") },
		"block":    func(path string, offset int64) bool { return strings.HasSuffix(path, ".sst") && offset/10_000 == 4 },
	} {
		for _, isPersistent := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, persistent %t", name, isPersistent), func(t *testing.T) {
				config := DiskConfig{FS: disktest.FailReads(vfs.Default, syscall.EIO, isFailing), Directory: bootstrapDirectory(t)}
				storage, err := OpenDiskStorage(config)
				if err == nil {
					_, err = storage.scrubRows(nil)
					require.NoError(t, storage.Close())
				}
				require.ErrorIs(t, err, syscall.EIO)
				if !isPersistent {
					config.FS = vfs.Default
				}
				storage, err = OpenDiskStorage(config)
				require.NoError(t, err)
				defer storage.Close()
				require.Equal(t, isPersistent, storage.image.GetLastEntry().Index == 0)
				require.NoFileExists(t, filepath.Join(config.Directory, readErrorMarker))
			})
		}
	}
}

func TestFailedFlushOfATableKeepsTheState(t *testing.T) {
	files, path := disktest.NewPageCacheFS(t), bootstrapDirectory(t)
	for range 3 {
		s := startStorage(t, files, path)
		require.EqualValues(t, 1, s.lastIndex)
		require.NoError(t, WriteRows(s.GetStore(), []protocol.Row{{Key: []byte("key")}}))
		files.FailNextFlush(".sst", syscall.EIO)
		_ = s.GetStore().Flush() // a compaction may get the error instead
		require.ErrorIs(t, s.waitForFailure(), syscall.EIO)
		files.DropCache()
	}
}
