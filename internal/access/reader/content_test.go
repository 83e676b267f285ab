package reader

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/content"
)

// fakeShard serves record bodies by sequence. Its first damagedCount members flip a bit of each answer.
type fakeShard struct {
	encoder      *content.Encoder
	bodies       [][]byte
	damagedCount int
	requestCount atomic.Int64
}

func newFakeShard() (*fakeShard, *Reader) {
	shard := &fakeShard{encoder: content.NewEncoder(content.NewCache(64 << 20))}
	return shard, &Reader{logServers: shard, cache: content.NewCache(64 << 20)}
}

func (s *fakeShard) saveFile(data []byte) change.Entry {
	const path = "a"
	operation := change.Operation{Path: path}
	body, candidate := s.encoder.AppendEncoded(nil, &operation, data)
	s.bodies = append(s.bodies, body)
	sequence := uint64(len(s.bodies))
	candidate.MarkDurable(1, 1, sequence)
	return change.Entry{
		Path: path, Version: sequence, Size: operation.Size, SHA256: operation.SHA256,
		Locator: change.Locator{Shard: 1, Segment: 1, Sequence: sequence, Length: operation.StoredSize, Encoding: operation.Encoding},
	}
}

func (s *fakeShard) ReadContent(ctx context.Context, locators []change.Locator) ([][]byte, error) {
	return s.ReadContentFrom(ctx, 0, locators)
}

func (s *fakeShard) ReadContentFrom(_ context.Context, memberIndex int, locators []change.Locator) (parts [][]byte, _ error) {
	s.requestCount.Add(1)
	for _, locator := range locators {
		if locator.Sequence > uint64(len(s.bodies)) {
			return nil, apierror.New(apierror.NotFound, "no record %d", locator.Sequence)
		}
		part := bytes.Clone(s.bodies[locator.Sequence-1])
		if memberIndex < s.damagedCount {
			part[len(part)-1] ^= 1
		}
		parts = append(parts, part)
	}
	return parts, nil
}

func TestDeltaChainTakesTwoRequestsAndThenNone(t *testing.T) {
	shard, reader := newFakeShard()
	data := bytes.Repeat([]byte("a line\n"), 5000)
	var entry change.Entry
	for index := range 10 {
		data = fmt.Appendln(data, "edit", index)
		entry = shard.saveFile(data)
	}
	for range 2 {
		read, err := reader.ReadContent(t.Context(), entry)
		require.NoError(t, err)
		require.Equal(t, data, read)
		require.EqualValues(t, 2, shard.requestCount.Load())
		read[0]++
	}
}

func TestWrongContentIsReadFromAnotherReplicaOrRefused(t *testing.T) {
	shard, reader := newFakeShard()
	entry := shard.saveFile([]byte("content"))
	shard.damagedCount = 3
	_, err := reader.ReadContent(t.Context(), entry)
	require.ErrorIs(t, err, apierror.Unavailable)
	require.ErrorContains(t, err, "SHA-256")

	shard.damagedCount = 2
	data, err := reader.ReadContent(t.Context(), entry)
	require.NoError(t, err)
	require.Equal(t, "content", string(data))
}

func TestMissingRecordIsNotReportedAsAnAbsentFile(t *testing.T) {
	_, reader := newFakeShard()
	_, err := reader.ReadContent(t.Context(), change.Entry{Size: 1, Locator: change.Locator{Sequence: 1}})
	require.ErrorIs(t, err, apierror.Unavailable)
	require.NotErrorIs(t, err, apierror.NotFound)
}

func requireStreamInOrder(t *testing.T, shard *fakeShard, reader *Reader) {
	entries := make([]change.Entry, 20*maxBatchFiles)
	for index := range entries {
		entries[index] = shard.saveFile(fmt.Append(nil, index))
	}
	index := 0
	for file, err := range reader.ReadEntries(t.Context(), slices.Values(entries)) {
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(index), string(file.Content))
		index++
	}
	require.Len(t, entries, index)
}

func TestStreamKeepsOrder(t *testing.T) {
	shard, reader := newFakeShard()
	requireStreamInOrder(t, shard, reader)
}

func TestStreamFinishesWhileOthersHoldTheWholeBudget(t *testing.T) {
	require.True(t, readAheadBudget.TryAcquire(sharedReadAheadBytes))
	defer readAheadBudget.Release(sharedReadAheadBytes)
	shard, reader := newFakeShard()
	requireStreamInOrder(t, shard, reader)
}

func repeatForever(entry change.Entry, count *int) iter.Seq[change.Entry] {
	return func(yield func(change.Entry) bool) {
		for yield(entry) {
			*count++
		}
	}
}

func TestAbandonedStreamReadsAheadBoundedlyAndReleasesItsBudget(t *testing.T) {
	shard, reader := newFakeShard()
	listedCount := 0
	for _, err := range reader.ReadEntries(t.Context(), repeatForever(shard.saveFile(make([]byte, maxBatchBytes)), &listedCount)) {
		require.NoError(t, err)
		break
	}
	require.LessOrEqual(t, listedCount, maxQueuedBatches+3)
	require.True(t, readAheadBudget.TryAcquire(sharedReadAheadBytes))
	readAheadBudget.Release(sharedReadAheadBytes)
}

func TestCancelledStreamEndsWithAnError(t *testing.T) {
	shard, reader := newFakeShard()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var lastError error
	for _, lastError = range reader.ReadEntries(ctx, repeatForever(shard.saveFile([]byte("a")), new(int))) {
		cancel()
	}
	require.ErrorIs(t, lastError, context.Canceled)
}
