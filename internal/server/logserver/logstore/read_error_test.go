package logstore

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/disktest"
)

// badBlockFS fails the reads of reopened files that include the block at offset.
type badBlockFS struct {
	vfs.FS
	offset int64
}

type badBlockFile struct {
	vfs.File
	offset int64
}

func (f badBlockFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return badBlockFile{file, f.offset}, err
}

func (f badBlockFile) Read([]byte) (int, error) { return 0, syscall.EIO }

func (f badBlockFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < f.offset+blockBytes && f.offset < offset+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func TestReadErrorInAScanCostsOnlyItsRecordsWhileItLasts(t *testing.T) {
	files := vfs.NewCrashableMem()
	store, entries := startStore(t, Options{FS: files}), makeEntries(1, 5, 3*blockBytes)
	for _, entry := range entries {
		store.appendAndWait(entry)
	}
	failOperation := func(kind errorfs.OpKind) func(vfs.FS) vfs.FS {
		return func(image vfs.FS) vfs.FS {
			return interceptLogFiles(image, func(operation errorfs.Op) error { return map[errorfs.OpKind]error{kind: syscall.EIO}[operation.Kind] })
		}
	}
	for name, test := range map[string]struct {
		wrap     func(vfs.FS) vfs.FS
		expected SequenceSet
	}{
		"block": {func(image vfs.FS) vfs.FS { return badBlockFS{image, 7 * blockBytes} }, SequenceSet{{1, 2}, {4, 5}}},
		"file":  {failOperation(errorfs.OpFileReadAt), nil},
		"inode": {failOperation(errorfs.OpStat), nil},
	} {
		t.Run(name, func(t *testing.T) {
			image := files.CrashClone(vfs.CrashCloneCfg{})
			recovered := startStore(t, Options{FS: test.wrap(image)})
			require.Equal(t, test.expected, recovered.listSequences(1))
			require.NoError(t, recovered.stop())
			startStore(t, Options{FS: image}).requireEntries(entries...)
		})
	}
}

func TestReadErrorInTheIndexStartsARebuild(t *testing.T) {
	files := vfs.NewMem()
	store, entries := startStore(t, Options{FS: files}), makeEntries(3000, 1, 10)
	store.appendAndWait(entries...)
	require.NoError(t, store.stop())
	var isFailing atomic.Bool
	store = startStore(t, Options{FS: errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRemoveAll {
			isFailing.Store(false)
		} else if operation.Kind == errorfs.OpFileReadAt && isFailing.Load() {
			return syscall.EIO
		}
		return nil
	}))})
	isFailing.Store(true)
	_, err := store.readRecord(entries[1500])
	require.ErrorIs(t, err, syscall.EIO)
	store.waitUntil(func() bool { return !isFailing.Load() && !store.IsRebuildingIndex() })
	store.requireEntries(entries...)
}

func TestIndexWithACorruptInodeIsRebuilt(t *testing.T) {
	files := vfs.NewMem()
	store, entries := startStore(t, Options{FS: files}), makeEntries(30, 1, 10)
	store.appendAndWait(entries...)
	require.NoError(t, store.stop())
	names, err := files.List(store.getIndexDirectory())
	require.NoError(t, err)
	var corrupt vfs.FS = files
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST") {
			corrupt = disktest.CorruptInode(corrupt, files.PathJoin(store.getIndexDirectory(), name))
		}
	}
	store = startStore(t, Options{FS: corrupt})
	store.waitUntil(func() bool { return !store.IsRebuildingIndex() })
	store.requireEntries(entries...)
}
