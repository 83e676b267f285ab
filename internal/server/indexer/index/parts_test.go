package index

import (
	"bytes"
	"compress/gzip"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
)

func TestLargeBlockHasTheEncodingOfASmallOne(t *testing.T) {
	header := blockHeader{change.Head{Position: 7}, 3}
	for _, source := range []record{
		{status: change.StatusApplied, header: bytes.Repeat([]byte{1}, 1<<20), modes: make([]change.Mode, 5000)},
		{status: change.StatusConflict, header: []byte{1}, conflicts: make([]rule.Conflict, 5000)},
	} {
		require.Equal(t, appendRecord(codec.Append(nil, &header), &source, new([]byte)), encodeLargeBlock(&header, &source))
	}
}

// newFixtureWithParts returns a restarted index whose position 2 is a block in parts.
func newFixtureWithParts(t *testing.T) *fixture {
	f := newFixture(t, 0, 0)
	f.appendPuts(0, 5)
	f.stop()
	f.start()
	require.EqualValues(t, firstFormatVersion, f.index.GetFormatVersion())
	f.appendPuts(0, 8000)
	f.appendPuts(0, 5)
	f.stop()
	f.start()
	require.EqualValues(t, partsFormatVersion, f.index.GetFormatVersion())
	return f
}

func TestLargeBlockIsStoredInBoundedRows(t *testing.T) {
	f := newFixtureWithParts(t)
	f.checkHistory(protocol.HistoryQuery{To: 3})
	iterator, err := f.index.database.NewIter(nil)
	require.NoError(t, err)
	defer iterator.Close()
	largestBytes := 0
	for iterator.First(); iterator.Valid(); iterator.Next() {
		largestBytes = max(largestBytes, len(iterator.Value()))
	}
	require.Equal(t, maxPartBytes, largestBytes)
}

// The first release wrote testdata/format1.tar.gz, a checkpoint after the same three
// changes, of which the second is one row of over maxPartBytes. Never regenerate it.
func TestIndexOfTheFirstReleaseOpensAndMovesToTheSecondFormat(t *testing.T) {
	f := newFixture(t, 0, 2)
	f.appendPuts(0, 5)
	f.appendPuts(0, 2500)
	f.appendPuts(3, 5)
	f.stop()
	compressed, err := os.ReadFile("testdata/format1.tar.gz")
	require.NoError(t, err)
	archive, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	f.options.FS = vfs.NewMem()
	require.NoError(t, ReceiveCheckpoint(f.options.FS, f.options.Directory, archive))

	checkReopenedIndex := func(expectedVersion, lastPosition uint64) {
		var restored Restored
		f.index, restored, f.stop = startIndex(t, f.options)
		f.state = restored.Resolver
		require.Equal(t, f.model.GetHead(lastPosition), f.state.GetHead())
		require.Equal(t, expectedVersion, f.index.GetFormatVersion())
		f.checkHistory(protocol.HistoryQuery{To: lastPosition})
		for position := range lastPosition + 1 {
			f.checkTree(position, "")
		}
	}
	checkReopenedIndex(firstFormatVersion, 3)
	f.appendPuts(1000, 2500)
	f.stop()
	checkReopenedIndex(partsFormatVersion, 4)
}

func TestMissingPartIsDamage(t *testing.T) {
	for part := range 3 {
		f := newFixtureWithParts(t)
		require.NoError(t, f.index.database.Delete(makePartKey(0, 2, part), pebble.Sync))
		f.stop()
		damaged, err := Open(f.options)
		require.NoError(t, err)
		_, err = damaged.Restore(t.Context())
		require.ErrorIs(t, err, ErrDamaged, "part %d", part)
		require.NoError(t, damaged.Close())
	}
}
