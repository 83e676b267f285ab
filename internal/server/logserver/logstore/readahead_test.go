package logstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
)

func TestPrefetchSkipsMissingRecordsAndKeepsTheCurrentEntry(t *testing.T) {
	store, entries := startStore(t, Options{FS: vfs.Default, Directory: t.TempDir()}), makeEntries(2, 1, 100)
	store.appendAndWait(entries...)
	reader := store.NewReader()
	defer reader.Close()
	locators := []change.Locator{{Segment: 2, Sequence: 1}, {Segment: 3, Sequence: 1}}
	require.Zero(t, reader.PrefetchIfCold(locators))
	body, err := reader.ReadBody(change.Locator{Segment: 1, Sequence: 1, Length: 100})
	require.NoError(t, err)
	reader.slowReadCount = minColdReadCount
	require.Equal(t, len(locators), reader.PrefetchIfCold(locators))
	require.Equal(t, entries[0].Record.Body, body)
	_, _, damage := store.listEvents()
	require.Empty(t, damage)
}
