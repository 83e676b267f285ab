package history

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
	"github.com/civet-labs/cutlog/internal/testutil/resolvertest"
)

// delayedSource delays its blocks and its receipts, without an outage.
type delayedSource struct {
	*resolvertest.History
	delay time.Duration
}

func (s delayedSource) ReadBlocks(ctx context.Context, request *protocol.ReadBlocks) (*protocol.Blocks, error) {
	if !retry.Sleep(ctx, s.delay) {
		return nil, ctx.Err()
	}
	return s.History.ReadBlocks(ctx, request)
}

func (s delayedSource) ListReceipts(ctx context.Context, position uint64, cursor protocol.ReceiptCursor) ([]protocol.StoredReceipt, error) {
	retry.Sleep(ctx, s.delay)
	return s.History.ListReceipts(ctx, position, cursor)
}

func buildOperations(kind change.Kind, pathFormat string, baseVersion uint64, count int) (operations []change.Operation) {
	for index := range count {
		operations = append(operations, change.Operation{Kind: kind, Path: fmt.Sprintf(pathFormat, index), BaseVersion: baseVersion})
	}
	return operations
}

// newDeletionFixture has a creation and a deletion of fileCount files. It returns the edits that lose to the deletion.
func newDeletionFixture(t *testing.T, fileCount int) (*fixture, []change.Operation) {
	f := newFixture(t, 0, 0)
	f.source.AddBlock(1, buildOperations(change.Put, "%d", 0, fileCount)...)
	f.source.AddBlock(1, buildOperations(change.Delete, "%d", 1, fileCount)...)
	return f, buildOperations(change.Put, "%d", 1, fileCount)
}

func (f *fixture) checkChange(position uint64) {
	published, err := f.history.GetChange(f.Context(), position)
	require.NoError(f, err)
	require.Equal(f, f.source.History[position-1], *published)
}

func (f *fixture) addAssertions(count int) {
	for range count {
		f.source.AddBlock(1, change.Operation{Kind: change.Assert, Path: "unused"})
	}
}

func TestLosersReadTheirWinnersBlockOnce(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f, edits := newDeletionFixture(t, 50)
		for _, edit := range edits {
			f.source.AddBlock(2, edit)
			f.history.cache.removeAll() // as another large block does
			f.checkChange(f.getEnd())
		}
		require.EqualValues(t, len(edits)+1, f.source.BlockCount.Load())
	})
}

func TestWinnersOfALargeChangeAreLookedUpInBatches(t *testing.T) {
	const count = maxListedDirectoryCount + 1
	f, edits := newDeletionFixture(t, count)
	f.source.AddBlock(1, buildOperations(change.Put, "d%d/a", 0, count)...)
	f.source.AddBlock(3, buildOperations(change.Put, "d%d/b", 0, count)...)
	collisions := slices.Concat(buildOperations(change.Put, "d%d", 0, count), buildOperations(change.Delete, "d%d/a", 3, count))
	f.source.AddBlock(2, append(edits, collisions...)...)
	f.checkChange(f.getEnd())
	require.EqualValues(t, 3, f.source.SlotCallCount.Load())
}

func TestSlowWinnersEndAPageEarly(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f, edits := newDeletionFixture(t, 50)
		for _, edit := range edits {
			f.source.AddBlock(2, edit)
		}
		f.history = New(delayedSource{f.source, time.Second}, f.source)
		page, err := f.history.ListHistory(t.Context(), &protocol.HistoryQuery{From: 3, To: f.getEnd()})
		require.NoError(t, err)
		require.Len(t, page.Changes, 1)
		f.checkHistory(protocol.HistoryQuery{To: f.getEnd(), NewestFirst: true})
	})
}

// slowSlots takes delay for each request for winners.
type slowSlots struct {
	*resolvertest.History
	delay time.Duration
}

func (s slowSlots) FindWinners(ctx context.Context, position uint64, queries []protocol.WinnerQuery) ([]protocol.Winner, error) {
	retry.Sleep(ctx, s.delay)
	return s.History.FindWinners(ctx, position, queries)
}

func TestHistoryLooksUpABoundedNumberOfLosersConcurrently(t *testing.T) {
	const roundCount, delay = 20, 10 * time.Millisecond
	for _, isNewestFirst := range []bool{false, true} {
		clocktest.Run(t, func(t *testing.T) {
			f, edits := newDeletionFixture(t, roundCount*concurrentLookupCount)
			for _, edit := range edits {
				f.source.AddBlock(2, edit)
				f.addAssertions(1)
			}
			f.history = New(f.source, slowSlots{f.source, delay})
			start := time.Now()
			f.checkHistory(protocol.HistoryQuery{To: f.getEnd(), NewestFirst: isNewestFirst})
			require.Equal(t, roundCount*delay, time.Since(start))
		})
	}
}

func TestRetryContinuesTheSearchOfACallerThatTimedOut(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f, edits := newDeletionFixture(t, 1)
		f.source.AddBlock(2, edits...)
		f.history = New(delayedSource{f.source, 3 * time.Minute}, f.source)
		expandLoser := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			_, err := f.history.ExpandChange(ctx, f.source.Blocks[2], 3)
			return err
		}
		require.Error(t, expandLoser())
		time.Sleep(time.Hour)
		require.Zero(t, f.source.BlockCallCount.Load(), "an abandoned search must end")
		require.Error(t, expandLoser())
		require.NoError(t, expandLoser())
	})
}

func TestOutageDelaysOnlyTheFirstScan(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f, edits := newDeletionFixture(t, 50)
		for _, edit := range edits {
			f.source.AddBlock(2, edit)
		}
		f.source.AreSlotsDown.Store(true)
		start := time.Now()
		f.checkHistory(protocol.HistoryQuery{To: f.getEnd()})
		require.Equal(t, scanDelay, time.Since(start))
	})
}

func TestScansDoNotGrowWithTheHistory(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f, edits := newDeletionFixture(t, 4)
		f.source.AddBlock(1, append(buildOperations(change.Put, "idle%d/a", 0, 4), change.Operation{Kind: change.Put, Path: "busy/a"})...)
		f.source.AreSlotsDown.Store(true)
		for round, edit := range edits {
			for range scanStepLength {
				f.source.AddBlock(1, change.Operation{Kind: change.Put, Path: "busy/b", BaseVersion: f.source.Trees[f.getEnd()]["busy/b"].Version})
			}
			f.source.AddBlock(2, edit, change.Operation{Kind: change.Put, Path: "busy"},
				change.Operation{Kind: change.Put, Path: fmt.Sprint("idle", round)},
				change.Operation{Kind: change.Put, Path: fmt.Sprint("absent", round), BaseVersion: 1})
			f.history.cache.removeAll()
			f.source.BlockCount.Store(0)
			f.checkChange(f.getEnd())
			require.Less(t, f.source.BlockCount.Load(), int64(scanStepLength+20), "round %d", round)
		}
	})
}

// recoveringSlots finds winners after an outage of a minute.
type recoveringSlots struct{ *resolvertest.History }

func (s recoveringSlots) FindWinners(ctx context.Context, position uint64, queries []protocol.WinnerQuery) ([]protocol.Winner, error) {
	transport.ReportOutage(ctx)
	retry.Sleep(ctx, time.Minute)
	return s.History.FindWinners(ctx, position, queries)
}

func TestScanStopsAtItsLimitAndTheSlotsThenAnswer(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f, edits := newDeletionFixture(t, 1)
		f.history = New(f.source, recoveringSlots{f.source})
		f.history.maxScanLength = scanStepLength
		f.addAssertions(4 * scanStepLength)
		f.source.AddBlock(2, edits[0], change.Operation{Kind: change.Put, Path: "absent", BaseVersion: 1})
		f.checkChange(f.getEnd())
		require.Less(t, f.source.BlockCount.Load(), int64(2*scanStepLength))
	})
}

func TestScansInAnyOrderAgreeWithModel(t *testing.T) {
	for seed := range uint64(2) {
		clocktest.Run(t, func(t *testing.T) {
			f := newFixture(t, seed, 0)
			var positions []uint64
			for range 3 { // the generated changes lie on both sides of the end of a summary
				f.addAssertions(scanStepLength - int(f.getEnd()+100)%scanStepLength)
				first := f.getEnd() + 1
				for f.source.GenerateBlocks(f.random, 20); first <= f.getEnd(); first++ {
					positions = append(positions, first)
				}
			}
			f.source.AreSlotsDown.Store(true)
			for _, index := range f.random.Perm(len(positions)) {
				f.checkChange(positions[index])
			}
		})
	}
}

func TestScanIgnoresTheFilesOfARemovedDirectory(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f := newFixture(t, 0, 0)
		f.source.AddBlock(1, buildOperations(change.Put, "%d/a", 0, 2)...)
		f.source.AddBlock(1, change.Operation{Kind: change.Delete, Path: "1/a", BaseVersion: 1})
		f.addAssertions(scanStepLength)
		f.source.AddBlock(3, change.Operation{Kind: change.Put, Path: "1/b"})
		f.source.AddBlock(2, buildOperations(change.Put, "%d", 0, 2)...)
		f.source.AreSlotsDown.Store(true)
		f.checkChange(f.getEnd())
	})
}

func TestLateReceiptsStartNoScan(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f, _ := newDeletionFixture(t, 1)
		cursors := []protocol.ReceiptCursor{{Agent: resolvertest.FormatAgent(1), Next: 2, Limit: 1}}
		receipts, err := New(f.source, delayedSource{f.source, time.Minute}).ReadReceipts(t.Context(), 2, cursors, []uint64{2})
		require.NoError(t, err)
		require.Equal(t, [][]protocol.StoredReceipt{{{Position: 2, Status: change.StatusApplied}}}, receipts)
		require.Zero(t, f.source.BlockCallCount.Load())
	})
}
