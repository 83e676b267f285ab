package logstore

import (
	"cmp"
	"context"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	testTimeout  = time.Minute
	pollInterval = time.Millisecond
)

// testStore is a running Store and its Listener.
type testStore struct {
	*Store
	t    testing.TB
	stop func() error

	eventMutex sync.Mutex
	flushed    []Entry
	failed     []Entry
	damage     []protocol.SegmentRange
}

func startStore(t testing.TB, options Options) *testStore {
	s := &testStore{t: t}
	options.Listener, options.Logger = cmp.Or[Listener](options.Listener, s), slog.New(slog.DiscardHandler)
	var err error
	s.Store, err = Open(options)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- s.Run(ctx) }()
	s.stop = sync.OnceValue(func() error { cancel(); return <-result })
	t.Cleanup(func() { _ = s.stop() })
	return s
}

func (s *testStore) HandleBatch(batch Batch) {
	s.eventMutex.Lock()
	defer s.eventMutex.Unlock()
	if batch.DiskFull {
		s.failed = append(s.failed, batch.Entries...)
	} else {
		s.flushed = append(s.flushed, batch.Entries...)
	}
}

func (s *testStore) HandleDamage(records protocol.SegmentRange) {
	s.eventMutex.Lock()
	defer s.eventMutex.Unlock()
	s.damage = append(s.damage, records)
}

func (s *testStore) HandleIndexRebuild() {}

func (s *testStore) listEvents() (flushed, failed []Entry, damage []protocol.SegmentRange) {
	s.eventMutex.Lock()
	defer s.eventMutex.Unlock()
	return slices.Clone(s.flushed), slices.Clone(s.failed), slices.Clone(s.damage)
}

func (s *testStore) waitUntil(condition func() bool) {
	s.t.Helper()
	require.Eventually(s.t, condition, testTimeout, pollInterval)
}

func (s *testStore) appendAndWait(entries ...Entry) {
	for _, entry := range entries {
		s.Append(entry)
	}
	s.waitUntil(func() bool { return s.pendingCount.Load() == 0 })
}

func (s *testStore) readRecord(entry Entry) (protocol.Record, error) {
	reader := s.NewReader()
	defer reader.Close()
	return reader.ReadRecord(entry.Segment, entry.Record.Sequence)
}

func (s *testStore) listSequences(segment protocol.SegmentID) SequenceSet {
	reader := s.NewReader()
	defer reader.Close()
	held, err := reader.ListSequences(segment)
	require.NoError(s.t, err)
	return held
}

func (s *testStore) requireEntries(entries ...Entry) {
	s.t.Helper()
	for _, entry := range entries {
		record, err := s.readRecord(entry)
		require.NoError(s.t, err)
		require.Equal(s.t, entry.Record, record)
		require.True(s.t, s.listSequences(entry.Segment).Contains(record.Sequence))
	}
}

// makeEntry returns an entry whose bytes depend only on the arguments.
func makeEntry(segment protocol.SegmentID, sequence uint64, bodyLength int) Entry {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], segment<<32|sequence)
	const headerLength = 70
	payload := make([]byte, headerLength+bodyLength)
	_, _ = rand.NewChaCha8(seed).Read(payload)
	record := protocol.Record{Sequence: sequence, Header: payload[:headerLength], Body: payload[headerLength:]}
	record.Checksum = record.ComputeChecksum()
	record.Link = protocol.Link{Previous: change.RunningHash(sequence - 1), Hash: change.RunningHash(sequence)}
	return Entry{Segment: segment, Record: record}
}

// makeEntries interleaves the sequences 1 to sequenceCount of the segments 1 to segmentCount.
func makeEntries(segmentCount, sequenceCount uint64, bodyLength int) (entries []Entry) {
	for sequence := range sequenceCount {
		for segment := range segmentCount {
			entries = append(entries, makeEntry(segment+1, sequence+1, bodyLength))
		}
	}
	return entries
}

func listPaths(t testing.TB, fs vfs.FS, directory, suffix string) (paths []string) {
	names, err := fs.List(directory)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, fs.PathJoin(directory, name))
		}
	}
	return paths
}

func writeBytesAt(t testing.TB, fs vfs.FS, path string, offset int64, edit func(data []byte), length int) {
	file, err := fs.OpenReadWrite(path, "")
	require.NoError(t, err)
	defer file.Close()
	data := make([]byte, length)
	_, err = file.ReadAt(data, offset)
	require.NoError(t, err)
	edit(data)
	_, err = file.WriteAt(data, offset)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
}

func flipBit(t testing.TB, fs vfs.FS, path string, offset int64) {
	writeBytesAt(t, fs, path, offset, func(data []byte) { data[0] ^= 1 << (offset % 8) }, 1)
}

// locateEntry returns the path and the extent of an entry's newest copy.
func (s *testStore) locateEntry(entry Entry) (string, extent) {
	reader := s.NewReader()
	defer reader.Close()
	found, err := reader.locateRecord(recordID{entry.Segment, entry.Record.Sequence})
	require.NoError(s.t, err)
	return s.getFilePath(found.file.fileID), found.extent
}
