package logstore

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

type crashImage struct {
	fs      *vfs.MemFS
	flushed []Entry
}

// TestPowerLossKeepsFlushedRecords cuts the power before random file operations,
// keeping a random part of the unflushed blocks and directory entries.
func TestPowerLossKeepsFlushedRecords(t *testing.T) {
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	var mutex sync.Mutex
	var store *testStore
	var images []crashImage
	started := startStore(t, Options{FileBytes: 64 << 10, FS: errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if store != nil && (operation.Kind == errorfs.OpFileSyncData || random.IntN(8) == 0) {
			flushed, _, _ := store.listEvents()
			config := vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 50, 90}[random.IntN(3)], RNG: random}
			images = append(images, crashImage{fs.CrashClone(config), flushed})
		}
		return nil
	}))})
	mutex.Lock()
	store = started
	mutex.Unlock()
	entries := makeEntries(3, 60, 2500)
	for batch := range slices.Chunk(entries, 9) {
		store.appendAndWait(batch...)
	}
	require.NoError(t, store.stop())

	require.Greater(t, len(images), 20)
	for _, image := range images {
		recovered := startStore(t, Options{FS: image.fs})
		recovered.requireEntries(image.flushed...)
		for _, entry := range entries {
			held := recovered.listSequences(entry.Segment)
			require.Empty(t, held.ListGaps(1), "a torn tail must leave a prefix")
			if held.Contains(entry.Record.Sequence) {
				recovered.requireEntries(entry)
			}
		}
		require.NoError(t, recovered.stop())
	}
}

func TestOpenFlushesWhatAKilledProcessLeftInThePageCache(t *testing.T) {
	fs, killed := vfs.NewCrashableMem(), make(chan struct{})
	store := startStore(t, Options{FS: interceptLogFiles(fs, func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			close(killed)
			return errorfs.ErrInjected
		}
		return nil
	})})
	entry := makeEntry(1, 1, 100)
	store.Append(entry)
	<-killed
	require.Error(t, store.stop())

	startStore(t, Options{FS: fs}).requireEntries(entry)
	startStore(t, Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})}).requireEntries(entry)
}

func TestDamageBeforeTheLastBatchCostsOnlyThatRecord(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store, entries := startStore(t, Options{FS: fs}), makeEntries(1, 5, 10)
	for _, entry := range entries {
		store.appendAndWait(entry)
	}
	path, found := store.locateEntry(entries[2])
	for offset := range found.getEnd() {
		if offset >= int64(fileHeaderBytes) && offset < int64(found.offset) {
			continue
		}
		image := fs.CrashClone(vfs.CrashCloneCfg{})
		flipBit(t, image, path, offset)
		recovered := startStore(t, Options{FS: image})
		if offset < int64(fileHeaderBytes) {
			recovered.requireEntries(entries...)
		} else {
			require.Equal(t, SequenceSet{{1, 2}, {4, 5}}, recovered.listSequences(1), "offset %d", offset)
		}
		require.NoError(t, recovered.stop())
	}
}

func TestScrubFindsDamageAndAppendRepairsIt(t *testing.T) {
	for name, fileBytes := range map[string]int64{"indexed": 1000, "unindexed": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			options := Options{FS: fs, FileBytes: fileBytes, ScrubPause: time.Millisecond}
			store, entries := startStore(t, options), append(makeEntries(2, 4, 600), makeEntry(3, 1, 50_000))
			store.appendAndWait(entries...)
			// The bits are in an entry's segment ID, in a payload, and in a block table.
			offsets := map[int]int64{2: 9, 5: 300, 8: prefixBytes + linkBytes + 5}
			for index, offset := range offsets {
				path, found := store.locateEntry(entries[index])
				flipBit(t, fs, path, int64(found.offset)+offset)
			}
			for index := range offsets {
				sequence := entries[index].Record.Sequence
				store.waitUntil(func() bool {
					_, _, damage := store.listEvents()
					return slices.Contains(damage, protocol.SegmentRange{Segment: entries[index].Segment, First: sequence, Last: sequence})
				})
				_, err := store.readRecord(entries[index])
				require.ErrorIs(t, err, ErrDamaged)
				store.appendAndWait(entries[index])
			}
			store.requireEntries(entries...)
			require.NoError(t, store.stop())
			startStore(t, options).requireEntries(entries...)
		})
	}
}

func TestIndexIsRecomputed(t *testing.T) {
	flipBitIn := func(suffix string, offset int64) func(vfs.FS) {
		return func(fs vfs.FS) { flipBit(t, fs, listPaths(t, fs, "index", suffix)[0], offset) }
	}
	for name, damage := range map[string]func(vfs.FS){
		"deleted":     func(fs vfs.FS) { require.NoError(t, fs.RemoveAll("index")) },
		"no table":    func(fs vfs.FS) { require.NoError(t, fs.Remove(listPaths(t, fs, "index", ".sst")[0])) },
		"file row":    flipBitIn(".sst", 5),
		"record rows": flipBitIn(".sst", 20_000),
		"manifest":    flipBitIn("MANIFEST-000001", 20),
	} {
		t.Run(name, func(t *testing.T) {
			options := Options{FS: vfs.NewMem()}
			store, entries := startStore(t, options), makeEntries(3000, 1, 10)
			store.appendAndWait(entries...)
			require.NoError(t, store.stop())
			damage(options.FS)

			store = startStore(t, options)
			for _, entry := range entries {
				if _, err := store.readRecord(entry); err != nil {
					require.NotErrorIs(t, err, ErrNotHeld)
					store.waitUntil(func() bool { _, err := store.readRecord(entry); return err == nil && !store.IsRebuildingIndex() })
				}
			}
			store.requireEntries(entries...)
		})
	}
}

func TestRecordsOfAMissingFileAreNotClaimed(t *testing.T) {
	options := Options{FS: vfs.NewMem(), FileBytes: 100}
	store := startStore(t, options)
	for _, entry := range makeEntries(1, 3, 200) {
		store.appendAndWait(entry)
	}
	require.NoError(t, store.stop())
	require.NoError(t, options.FS.Remove(listPaths(t, options.FS, "log", ".log")[1]))
	require.Equal(t, SequenceSet{{1, 1}, {3, 3}}, startStore(t, options).listSequences(1))
}

// FuzzScanFile checks that entries and gaps partition any file.
func FuzzScanFile(f *testing.F) {
	const salt = 0x01020305
	file := appendFileHeader(nil, formatVersion)
	for _, entry := range makeEntries(2, 2, 20) {
		prefix := newEntryPrefix(&entry, int64(len(file)))
		file = slices.Concat(prefix.appendTo(file, salt, int64(len(file))), entry.Record.Header, entry.Record.Body)
		f.Add(file)
		f.Add(file[:len(file)-7])
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		result, err := scanFile(bytes.NewReader(file), salt, int64(len(file)))
		if err != nil {
			require.ErrorIs(t, err, ErrUnknownFormat)
			return
		}
		extents := result.gaps
		for _, entry := range result.entries {
			extents = append(extents, entry.extent)
		}
		slices.SortFunc(extents, func(left, right extent) int { return int(left.offset) - int(right.offset) })
		end := int64(min(len(file), fileHeaderBytes))
		for _, next := range extents {
			require.EqualValues(t, end, next.offset)
			end = next.getEnd()
		}
		require.EqualValues(t, len(file), end)
	})
}
