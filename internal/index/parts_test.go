package index

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/change"
	"github.com/civet-labs/cutlog/internal/codec"
	"github.com/civet-labs/cutlog/internal/indexquery"
	"github.com/civet-labs/cutlog/internal/resolver"
)

func TestLargeBlockHasTheEncodingOfASmallOne(t *testing.T) {
	header := blockHeader{change.Head{Position: 7}, 3}
	for _, source := range []record{
		{status: change.StatusApplied, header: bytes.Repeat([]byte{1}, 1<<20), modes: make([]change.Mode, 5000)},
		{status: change.StatusConflict, header: []byte{1}, conflicts: make([]resolver.Conflict, 5000)},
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
	f.checkHistory(indexquery.HistoryQuery{To: 3})
	iterator, err := f.index.database.NewIter(nil)
	require.NoError(t, err)
	defer iterator.Close()
	largestBytes := 0
	for iterator.First(); iterator.Valid(); iterator.Next() {
		largestBytes = max(largestBytes, len(iterator.Value()))
	}
	require.Equal(t, maxPartBytes, largestBytes)
}

func TestLargeBlockOfTheFirstFormatIsReadable(t *testing.T) {
	f := newFixtureWithParts(t)
	data, err := runQuery(t.Context(), f.index, 2, func(r *reader) []byte { return r.loadBlock(2).data })
	require.NoError(t, err)
	batch := f.index.database.NewBatch()
	setRow(batch, appendPosition(appendEpochPrefix(nil, 0, blockKind), 2), data)
	require.NoError(t, batch.DeleteRange(makePartKey(0, 2, 0), makePartKey(0, 3, 0), nil))
	f.index.setFormat(batch, firstFormatVersion)
	require.NoError(t, batch.Commit(pebble.Sync))
	f.stop()
	f.start()
	f.checkHistory(indexquery.HistoryQuery{To: 3})
	require.EqualValues(t, firstFormatVersion, f.index.GetFormatVersion())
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
