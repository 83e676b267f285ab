package history

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

// evictedResolvers have position 1 only in an unreachable archive.
type evictedResolvers struct{ Resolvers }

func (r evictedResolvers) ReadBlocks(ctx context.Context, request *protocol.ReadBlocks) (*protocol.Blocks, error) {
	if request.GetFirstPosition() == 1 && request.IsPoint {
		return new(protocol.Blocks), nil
	} else if request.GetFirstPosition() == 1 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return r.Resolvers.ReadBlocks(ctx, request)
}

func TestReadsOfAnUnreachableArchiveDoNotDelayOutcomes(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f := newFixture(t, 0, 0)
		f.source.AddBlock(1, change.Operation{Kind: change.Assert, Path: "evicted"})
		f.source.GenerateBlocks(f.random, 20)
		f.history, f.source.CheckpointPosition = New(evictedResolvers{f.source}, f.source), 1
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for range 2 * maxFetchCount {
			go func() {
				_, err := f.history.ListHistory(ctx, &protocol.HistoryQuery{From: 1, To: 1})
				assert.Error(t, err)
			}()
		}
		for position := uint64(2); position <= f.getEnd(); position++ {
			synctest.Wait()
			f.source.CheckpointPosition = position - 1 // covers every winner
			f.history.ClearCaches()
			published, err := f.history.GetChange(t.Context(), position)
			require.NoError(t, err)
			require.Equal(t, f.source.History[position-1], *published)
		}
		require.Positive(t, f.source.SlotCallCount.Load(), "no winner was deferred")
		require.NoError(t, ctx.Err(), "an outcome waited for the timeout of the archive reads")
	})
}

func TestWinnersInAnUnreachableArchiveDoNotBlockOtherWinners(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f := newFixture(t, 0, 0)
		f.source.GenerateBlocks(f.random, 5)
		f.history, f.source.CheckpointPosition = New(evictedResolvers{f.source}, f.source), f.getEnd()
		readAgent := func(ctx context.Context, position uint64) (map[uint64]string, error) {
			return f.history.readAgents(ctx, new(winnerQuery), winnerPositions{"path": position})
		}
		for range 2 * maxFetchCount {
			go func() {
				_, err := readAgent(t.Context(), 1)
				assert.Error(t, err)
			}()
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		agents, err := readAgent(ctx, f.getEnd())
		require.NoError(t, err)
		require.Equal(t, f.source.History[f.getEnd()-1].Agent, agents[f.getEnd()])
	})
}

// busyResolvers have no bulk permit free.
type busyResolvers struct{ Resolvers }

func (r busyResolvers) ReadBlocks(ctx context.Context, request *protocol.ReadBlocks) (*protocol.Blocks, error) {
	if protocol.ReadBlocksCall.GetProfile(request).Class == protocol.BulkClass {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return r.Resolvers.ReadBlocks(ctx, request)
}

func TestChangesAndStatesDoNotWaitForScansOfTheHistory(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f := newFixture(t, 0, 0)
		f.source.GenerateBlocks(f.random, 20)
		f.history = New(busyResolvers{f.source}, f.source)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for range 2 * maxPointFetchCount {
			go func() {
				_, err := f.history.ListHistory(ctx, &protocol.HistoryQuery{From: 1, To: f.getEnd()})
				assert.Error(t, err)
			}()
		}
		synctest.Wait()
		for _, expected := range f.source.History {
			f.history.ClearCaches()
			head, err := f.history.GetState(ctx, expected.Position)
			require.NoError(t, err)
			require.Equal(t, expected.HistoryHash, head.HistoryHash)
			f.history.ClearCaches()
			published, err := f.history.GetChange(ctx, expected.Position)
			require.NoError(t, err)
			require.Equal(t, expected, *published)
		}
	})
}

// slowResolvers take a minute for each response, and report its transfer.
type slowResolvers struct {
	Resolvers
	requestCount atomic.Int32
}

func (r *slowResolvers) ReadBlocks(ctx context.Context, request *protocol.ReadBlocks) (*protocol.Blocks, error) {
	r.requestCount.Add(1)
	for range 60 {
		if !retry.Sleep(ctx, time.Second) {
			return nil, ctx.Err()
		}
		transport.ReportProgress(ctx)
	}
	return r.Resolvers.ReadBlocks(ctx, request)
}

func TestConcurrentReadersShareOneFetchAndItsProgress(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f := newFixture(t, 0, 5)
		resolvers := &slowResolvers{Resolvers: f.source}
		f.history = New(resolvers, f.source)
		var readers sync.WaitGroup
		for range 4 * maxFetchCount {
			readers.Go(func() {
				var progressCount atomic.Int32
				ctx := transport.WithProgressHandler(t.Context(), func() { progressCount.Add(1) })
				reader := blockReader{history: f.history, remaining: protocol.ReadBlocks{From: 1, To: 1}}
				fetched, err := reader.fetchBlocks(ctx)
				assert.NoError(t, err)
				assert.NotEmpty(t, fetched)
				assert.Greater(t, progressCount.Load(), int32(30))
			})
		}
		readers.Wait()
		require.EqualValues(t, 1, resolvers.requestCount.Load())
	})
}

func TestReaderFetchesAfterTheSharedFetchIsCancelled(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f := newFixture(t, 0, 5)
		f.history = New(&slowResolvers{Resolvers: f.source}, f.source)
		go func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := f.history.GetChange(ctx, 1)
			assert.Error(t, err)
		}()
		synctest.Wait()
		published, err := f.history.GetChange(t.Context(), 1)
		require.NoError(t, err)
		require.Equal(t, f.source.History[0], *published)
	})
}
