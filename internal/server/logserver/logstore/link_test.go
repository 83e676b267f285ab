package logstore

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// requireEntriesAcrossRestarts reads entries from memory, then through the index, and then after a scan of the files.
func requireEntriesAcrossRestarts(t *testing.T, store *testStore, entries ...Entry) {
	fs := store.options.FS
	store.requireEntries(entries...)
	for _, deletesIndex := range []bool{false, true} {
		if require.NoError(t, store.stop()); deletesIndex {
			require.NoError(t, fs.RemoveAll("index"))
		}
		store = startStore(t, Options{FS: fs})
		store.requireEntries(entries...)
	}
}

func TestEntriesWithAndWithoutLinksShareAFile(t *testing.T) {
	var entries []Entry
	for index, bodyLength := range []int{10, maxUnblockedBytes - 70, maxUnblockedBytes - 69, 3 * maxUnblockedBytes} {
		released := makeEntry(2, uint64(index+1), bodyLength)
		released.Record.Link = protocol.Link{}
		entries = append(entries, makeEntry(1, uint64(index+1), bodyLength), released)
	}
	store := startStore(t, Options{FS: vfs.NewMem()})
	store.appendAndWait(entries...)
	requireEntriesAcrossRestarts(t, store, entries...)
}

func TestReplacementOfAnySizeWinsAndIsReadByItsHash(t *testing.T) {
	for _, lengths := range [][2]int{{10, 20}, {10, 2 * largeRecordBytes}, {2 * largeRecordBytes, 10}} {
		t.Run(fmt.Sprint(lengths), func(t *testing.T) {
			store := startStore(t, Options{FS: vfs.NewMem(), FileBytes: largeRecordBytes})
			replacement := makeEntry(1, 1, lengths[1])
			replacement.IsReplacement, replacement.Record.Link.Hash = true, 7
			readBody := func() error {
				reader := store.NewReader()
				defer reader.Close()
				_, err := reader.ReadBody(change.Locator{Segment: 1, Sequence: 1, Length: uint32(lengths[1]), RecordHash: 7})
				return err
			}
			store.appendAndWait(makeEntry(2, 1, 10)) // the file of small records gets the lower number
			store.appendAndWait(makeEntry(1, 1, lengths[0]))
			require.ErrorIs(t, readBody(), ErrNotHeld)

			store.appendAndWait(replacement)
			store.waitUntil(func() bool { _, tables := store.listFiles(); return len(tables) == 1 })
			require.NoError(t, readBody())
			requireEntriesAcrossRestarts(t, store, replacement)
		})
	}
}
