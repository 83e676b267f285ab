package logstore

import (
	"slices"
	"testing"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCachedLocationHidesNeitherDamageNorItsRepair(t *testing.T) {
	for _, bodyLength := range []uint32{100, 2 * maxUnblockedBytes} {
		store, entry := startStore(t, Options{FS: vfs.Default, Directory: t.TempDir()}), makeEntry(1, 1, int(bodyLength))
		readBody := func() ([]byte, error) {
			reader := store.NewReader()
			defer reader.Close()
			body, err := reader.ReadBody(change.Locator{Segment: 1, Sequence: 1, Length: bodyLength})
			return slices.Clone(body), err
		}
		store.appendAndWait(entry)
		_, err := readBody()
		require.NoError(t, err)
		path, found := store.locateEntry(entry)
		flipBit(t, vfs.Default, path, found.getEnd()-1)
		_, err = readBody()
		require.ErrorIs(t, err, ErrDamaged)

		store.appendAndWait(entry)
		body, err := readBody()
		require.NoError(t, err)
		require.Equal(t, entry.Record.Body, body)
		_, _, damage := store.listEvents()
		require.Len(t, damage, 1)
	}
}
