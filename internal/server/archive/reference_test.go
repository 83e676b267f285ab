package archive

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/platform/bucket"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
)

// restoreByReference returns a claimed archive that has no pack yet, and the copy that its leader runs.
func restoreByReference(t *testing.T, source *testArchive) (*testArchive, *BackgroundCopy) {
	target := newTestArchive(t)
	target.Bucket = &referringBucket{Bucket: target.memory, open: func(string) (bucket.Bucket, error) { return source.memory, nil }}
	choice := restoreChoice{source.catalog.Checkpoint, "memory:", "owner"}
	require.NoError(t, source.CreatePin(t.Context(), choice.pinOwner, choice.Checkpoint))
	require.NoError(t, target.readOrCreateRecord(t.Context(), choiceKey, &choice))
	require.NoError(t, target.Claim(t.Context(), target.view))
	_, err := target.ReadCatalog(t.Context(), choice.Checkpoint, new(checkpoint.Catalog))
	require.NoError(t, err)
	return target, &BackgroundCopy{HistoryID: target.view.HistoryID}
}

func TestBackgroundCopyWritesNothingToAnUnmountedTarget(t *testing.T) {
	source := newTestArchive(t)
	source.addCheckpoint(100)
	target, copying := restoreByReference(t, source)
	unmounted := new(buckettest.Memory)
	target.Bucket.(*referringBucket).Bucket = unmounted
	require.ErrorIs(t, copying.Run(t.Context(), target.Store), ErrEmptied)
	require.Empty(t, unmounted.GetObjects())
	pins, err := source.ListPins(t.Context())
	require.NoError(t, err)
	require.Len(t, pins, 1)
}

func TestBackgroundCopyRepeatsAMissingPack(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		source := newTestArchive(t)
		source.addCheckpoint(100)
		target, copying := restoreByReference(t, source)
		key := getObjectKey(source.catalog.Root.Entries[0].File.Pack, 0)
		data := source.memory.GetObjects()[key]
		require.NoError(t, source.memory.Delete(t.Context(), key))
		for range lossConfirmationCount - 1 {
			require.ErrorIs(t, copying.Run(t.Context(), target.Store), errPartialCopy)
			require.NotContains(t, target.memory.GetObjects(), completionKey)
		}
		if !isLost {
			require.NoError(t, source.memory.Create(t.Context(), key, data))
		}
		require.NoError(t, copying.Run(t.Context(), target.Store))
		require.Equal(t, isLost, copying.Warning != nil)
		require.Equal(t, isLost, target.memory.GetObjects()[key] == nil)
	}
}

func TestDirectoryWithoutAClaimTakesNoObject(t *testing.T) {
	directory := t.TempDir()
	opened, err := OpenBucket("file://"+directory, "")
	require.NoError(t, err)
	for _, key := range []string{completionKey, formatNumberedKey(packDirectory, 1), formatNumberedKey(markerDirectory, 1)} {
		require.ErrorIs(t, opened.Create(t.Context(), key, []byte("data")), ErrEmptied)
		require.NoDirExists(t, filepath.Join(directory, strings.Split(key, "/")[0]))
	}
	require.NoError(t, Store{Bucket: opened}.Reserve(t.Context(), "cluster", ""))
	require.NoError(t, opened.Create(t.Context(), completionKey, []byte("data")))
	_, err = os.Stat(filepath.Join(directory, completionKey))
	require.NoError(t, err)
}

// silentBucket lets the context of each read end, as its timeout would.
type silentBucket struct {
	bucket.Bucket
	cancel context.CancelFunc
}

var errSilentSource = errors.New("the source did not respond")

func (b silentBucket) ReadAt(context.Context, string, []byte, int64) error {
	b.cancel()
	return errSilentSource
}

func TestReadThatTimesOutAtTheSourceNamesTheSource(t *testing.T) {
	source := newTestArchive(t)
	source.addCheckpoint(100)
	target, _ := restoreByReference(t, source)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	target.Bucket.(*referringBucket).cached.Load().source = silentBucket{source.memory, cancel}
	key := getObjectKey(source.catalog.Root.Entries[0].File.Pack, 0)
	require.ErrorIs(t, target.Bucket.ReadAt(ctx, key, make([]byte, 1), 0), errSilentSource)
}
