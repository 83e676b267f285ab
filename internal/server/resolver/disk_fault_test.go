package resolver

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/server/resolver/store"
	"github.com/civet-labs/cutlog/internal/testutil/disktest"
)

func newRealDiskFixture(t *testing.T, files vfs.FS) *diskFixture {
	f := newDiskFixture(t, 0, files)
	f.options.Directory = filepath.Join(t.TempDir(), "resolver")
	return f
}

// startFailingStore returns a function that waits for the error of Run.
func (f *diskFixture) startFailingStore() (waitForError func() error) {
	_, err := f.restoreState()
	require.NoError(f, err)
	ctx, cancel := context.WithTimeout(f.Context(), 30*time.Second)
	f.Cleanup(cancel)
	result := make(chan error, 1)
	go func() { result <- f.store.Run(ctx) }()
	return func() error { return <-result }
}

func (f *diskFixture) writeChanges(count int) {
	f.generateChanges(count)
	require.Eventually(f, func() bool { return f.store.GetQueueBytes() == 0 }, time.Minute, time.Millisecond)
}

func TestBlocksOfAFailedFlushAreResolvedAgain(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux drops cached pages")
	}
	for _, cause := range []error{syscall.EIO, syscall.ENOSPC} {
		files := disktest.NewPageCacheFS(t)
		f := newRealDiskFixture(t, files)
		files.FailNextFlush(".chunk", cause)
		waitForError := f.startFailingStore()
		f.generateChanges(800)
		require.ErrorContains(t, waitForError(), cause.Error())
		f.startStore()
		f.writeChanges(10)
		files.DropCache()
		require.NoError(t, f.checkHistory())
	}
}

func TestChunkThatIsLostWhileOpenIsDamage(t *testing.T) {
	losses := maps.Clone(disktest.FileLosses)
	losses["directory deleted"] = func(path string, _ []byte) error { return os.RemoveAll(filepath.Dir(path)) }
	for name, loseFile := range losses {
		t.Run(name, func(t *testing.T) {
			f := newRealDiskFixture(t, vfs.Default)
			f.options.ChunkBytes = 0
			waitForError := f.startFailingStore()
			f.writeChanges(5)
			path := disktest.FindLastPath(t, f.options.Directory+"/*.chunk")
			olderContent := disktest.ReadFile(t, path)
			f.writeChanges(5)
			require.NoError(t, loseFile(path, olderContent))
			f.generateChanges(5)
			require.ErrorIs(t, waitForError(), store.ErrDamaged)
			require.NoError(t, store.Discard(f.options))
		})
	}
}

func TestOlderCopyOverNewerFilesIsDetectedOrHarmless(t *testing.T) {
	f := newRealDiskFixture(t, vfs.Default)
	f.startStore()
	f.writeChanges(400)
	f.stop()
	olderDirectory := filepath.Join(t.TempDir(), "older")
	require.NoError(t, os.Rename(f.options.Directory, olderDirectory))
	f.startStore()
	f.writeChanges(400)
	require.NoError(t, f.writeSnapshot())
	f.stop()
	entries, err := os.ReadDir(olderDirectory)
	require.NoError(t, err)
	for _, entry := range entries {
		require.NoError(t, os.Rename(filepath.Join(olderDirectory, entry.Name()), filepath.Join(f.options.Directory, entry.Name())))
	}
	if _, err = f.restoreState(); err == nil {
		err = f.checkHistory()
	}
	if err != nil {
		require.ErrorIs(t, err, store.ErrDamaged)
	}
}
