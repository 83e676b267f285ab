package logstore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/platform/wakeup"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

// The store bounds the segments that a file can hide only if an earlier boot wrote that file.
func TestKnownIssuePurgeWaitsForARestartAfterAnIndexRebuild(t *testing.T) {
	options := Options{FS: badBlockFS{newShortFS(), 2 * blockBytes}, FileBytes: 1}
	store := startStore(t, options)
	store.SetLastInheritedSegment(0)
	store.appendAndWait(makeEntry(1, 1, 3*blockBytes))
	store.appendAndWait(makeEntry(2, 1, 100))
	store.waitUntil(func() bool {
		files, tables := store.listFiles()
		return !slices.ContainsFunc(tables, files[0].hasTable)
	})
	wakeup.Notify(store.indexDamaged)
	store.waitUntil(func() bool {
		store.indexMutex.RLock()
		defer store.indexMutex.RUnlock()
		if store.index == nil || store.IsRebuildingIndex() {
			return false
		}
		unreadable, err := store.index.listUnreadableFiles()
		return err == nil && len(unreadable) > 0
	})
	floors := Floors{Through: 3, CollectedGeneration: 1, Live: []protocol.SegmentTail{{Segment: 3}}}
	store.applyAndWait(floors)
	generation := store.GetPurgedGeneration()

	require.NoError(t, store.stop())
	store = startStore(t, options)
	store.SetLastInheritedSegment(2)
	store.applyAndWait(floors)
	require.EqualValues(t, 1, store.GetPurgedGeneration())
	knownissue.ExpectFailure(t, generation == 1, "generation 1 is purged before the restart", generation)
}
