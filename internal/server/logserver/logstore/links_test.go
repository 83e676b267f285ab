package logstore

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// makeDivergedEntries returns the sequences 1 to count of segment 1, with other hashes than makeEntries gives them.
func makeDivergedEntries(count uint64) []Entry {
	entries := makeEntries(1, count, 50)
	for index := range entries {
		entries[index].Record.Link = protocol.Link{Previous: change.RunningHash(100 * index), Hash: change.RunningHash(100*index + 100)}
	}
	return entries
}

func TestReplacedRecordsDoNotReturnWhenTheirReplacementsAreLost(t *testing.T) {
	for name, lastBodyBytes := range map[string]int{"small successor": 100, "large successor": 2 * largeRecordBytes} {
		t.Run(name, func(t *testing.T) {
			options := Options{FS: vfs.NewMem()}
			store, entries := startStore(t, options), append(makeEntries(1, 2, 100), makeEntry(1, 3, lastBodyBytes))
			store.appendAndWait(makeEntry(2, 1, lastBodyBytes))
			store.appendAndWait(makeDivergedEntries(2)...)
			entries[0].IsReplacement, entries[1].IsReplacement = true, true
			for _, entry := range append(slices.Clone(entries), makeEntry(3, 1, 100)) {
				store.appendAndWait(entry)
			}
			for _, entry := range entries[:2] {
				path, found := store.locateEntry(entry)
				flipBit(t, options.FS, path, found.getEnd()-1)
			}
			require.NoError(t, errors.Join(store.stop(), options.FS.RemoveAll("index")))
			for range 2 { // the second start scans nothing
				store = startStore(t, options)
				require.Equal(t, SequenceSet{{3, 3}}, store.listSequences(1))
				_, err := store.readRecord(entries[0])
				require.ErrorIs(t, err, ErrDamaged)
				require.NoError(t, store.stop())
			}
			store = startStore(t, options)
			store.appendAndWait(makeEntries(1, 2, 100)...)
			store.requireEntries(entries...)
			require.NoError(t, errors.Join(store.stop(), options.FS.RemoveAll("index")))
			startStore(t, options).requireEntries(entries...)
		})
	}
}

func TestReplacedRecordsPastTheTailHideNothing(t *testing.T) {
	options := Options{FS: vfs.NewMem()}
	store, entries := startStore(t, options), makeEntries(1, 2, 100)
	store.appendAndWait(makeDivergedEntries(4)...)
	store.appendAndWait(entries...)
	require.NoError(t, errors.Join(store.stop(), options.FS.RemoveAll("index")))
	startStore(t, options).requireEntries(entries...)
}
