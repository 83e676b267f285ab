package history

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/resolvertest"
)

// tombstoneSlots counts the deleted files that listings pass, as those of a slot store do.
type tombstoneSlots struct {
	*resolvertest.History
	deletedPaths []string
	// rowDuration is the time to pass one.
	rowDuration time.Duration
	passedCount atomic.Int64
	hasOutage   bool
}

func (s *tombstoneSlots) ListFiles(ctx context.Context, position uint64, prefix, after string) iter.Seq2[change.Entry, error] {
	first, _ := slices.BinarySearch(s.deletedPaths, after)
	s.passedCount.Add(int64(len(s.deletedPaths) - first))
	if s.hasOutage {
		transport.ReportOutage(ctx)
	}
	select {
	case <-time.After(time.Duration(len(s.deletedPaths)-first) * s.rowDuration):
	case <-ctx.Done():
	}
	return s.History.ListFiles(ctx, position, prefix, after)
}

func TestCollisionsPassADirectorysDeletedFilesOnce(t *testing.T) {
	const deletedCount, collisionCount = 200, 20
	for name, testCase := range map[string]struct {
		hasOutage   bool
		concurrency int
	}{
		"sequential": {false, 1}, "concurrent": {false, collisionCount},
		"the scan ends first": {true, 1}, "concurrent scans": {true, collisionCount},
	} {
		t.Run(name, func(t *testing.T) {
			slots := &tombstoneSlots{History: resolvertest.NewHistory(), rowDuration: time.Millisecond, hasOutage: testCase.hasOutage}
			creations := []change.Operation{{Kind: change.Put, Path: "directory/last"}}
			var deletions []change.Operation
			for number := range deletedCount {
				path := fmt.Sprintf("directory/%03d", number)
				slots.deletedPaths = append(slots.deletedPaths, path)
				creations = append(creations, change.Operation{Kind: change.Put, Path: path})
				deletions = append(deletions, change.Operation{Kind: change.Delete, Path: path, BaseVersion: 1})
			}
			slots.AddBlock(1, creations...)
			slots.AddBlock(1, deletions...)
			for range collisionCount {
				slots.AddBlock(2, change.Operation{Kind: change.Put, Path: "directory"})
				version := slots.Trees[len(slots.Changes)]["directory/last"].Version
				slots.AddBlock(3, change.Operation{Kind: change.Put, Path: "directory/last", BaseVersion: version})
			}
			synctest.Test(t, func(t *testing.T) {
				history := New(slots, slots)
				var group errgroup.Group
				group.SetLimit(testCase.concurrency)
				for _, expected := range slots.Model.History {
					group.Go(func() error {
						published, err := history.GetChange(t.Context(), expected.Position)
						assert.Equal(t, &expected, published)
						return err
					})
				}
				require.NoError(t, group.Wait())
			})
			require.EqualValues(t, deletedCount, slots.passedCount.Load())
		})
	}
}

func TestLateSlotsStartNoScan(t *testing.T) {
	slots := &tombstoneSlots{History: resolvertest.NewHistory(), deletedPaths: []string{"directory/deleted"}, rowDuration: time.Minute}
	slots.AddBlock(1, change.Operation{Kind: change.Put, Path: "directory/file"})
	synctest.Test(t, func(t *testing.T) {
		history, query := New(slots, slots), &winnerQuery{position: 1, directories: map[string]bool{"directory": true}}
		winners, err := lookUpOrScan(t.Context(), query, history.lookUpWinners, history.scanForWinners)
		require.NoError(t, err)
		require.Equal(t, winnerPositions{"directory": 1}, winners)
		require.Zero(t, slots.BlockCallCount.Load())
	})
}

type lateReceiptSlots struct{ *resolvertest.History }

func (s lateReceiptSlots) ListReceipts(
	ctx context.Context, position uint64, cursor protocol.ReceiptCursor,
) ([]protocol.StoredReceipt, error) {
	time.Sleep(time.Minute)
	return s.History.ListReceipts(ctx, position, cursor)
}

func TestLateReceiptsStartNoScan(t *testing.T) {
	source := resolvertest.NewHistory()
	source.AddBlock(1, change.Operation{Kind: change.Put, Path: "file"})
	synctest.Test(t, func(t *testing.T) {
		cursors := []protocol.ReceiptCursor{{Agent: resolvertest.FormatAgent(1), Next: 1, Limit: 1}}
		runs, err := New(source, lateReceiptSlots{source}).ListOutcomes(t.Context(), ReceiptQuery{cursors, 1, []uint64{1}})
		require.NoError(t, err)
		require.Equal(t, []protocol.OutcomeRun{{Outcomes: []change.Outcome{source.History[0].Outcome}}}, runs)
		require.Zero(t, source.BlockCallCount.Load())
	})
}

func TestScansForTheSamePathsDoNotGrowWithTheHistory(t *testing.T) {
	source := resolvertest.NewHistory()
	source.AreSlotsDown.Store(true)
	source.AddBlock(1, change.Operation{Kind: change.Put, Path: "directory/a"}, change.Operation{Kind: change.Put, Path: "directory/b"})
	history := New(source, source)
	for round := range 4 {
		for range scanStepLength {
			source.AddBlock(1, change.Operation{Kind: change.Assert, Path: "unused"})
		}
		if round == 1 {
			source.AddBlock(1, change.Operation{Kind: change.Delete, Path: "directory/a", BaseVersion: 1})
		}
		source.AddBlock(2,
			change.Operation{Kind: change.Put, Path: "directory"}, change.Operation{Kind: change.Put, Path: "absent", BaseVersion: 1})
		history.cache.removeAll()
		source.BlockCount.Store(0)
		published, err := history.GetChange(t.Context(), uint64(len(source.Changes)))
		require.NoError(t, err)
		require.Equal(t, source.History[len(source.Changes)-1], *published)
		assert.Less(t, source.BlockCount.Load(), int64(scanStepLength+10), "round %d", round)
	}
}

func TestScanResultWithLongPathsIsNotCached(t *testing.T) {
	source := resolvertest.NewHistory()
	creations := []change.Operation{{Kind: change.Put, Path: "short/file"}}
	for number := range 600 {
		creations = append(creations, change.Operation{Kind: change.Put, Path: fmt.Sprintf("long/%s%d", strings.Repeat("a", 250), number)})
	}
	source.AddBlock(1, creations...)
	for range scanStepLength {
		source.AddBlock(1, change.Operation{Kind: change.Assert, Path: "unused"})
	}
	history := New(source, source)
	query := &winnerQuery{position: scanStepLength, directories: map[string]bool{"short": true, "long": true}}
	winners, err := history.scanForWinners(t.Context(), query)
	require.NoError(t, err)
	require.Equal(t, winnerPositions{"short": 1, "long": 1}, winners)
	require.Equal(t, []scanKey{{"short", true}}, history.pathCaches.Load().scanResults.Keys())
}

type hookedResolvers struct {
	*resolvertest.History
	handleRead func()
}

func (r hookedResolvers) ReadBlocks(ctx context.Context, request *protocol.ReadBlocks) (*protocol.Blocks, error) {
	r.handleRead()
	return r.History.ReadBlocks(ctx, request)
}

// The scan may have read a diverged history.
func TestScanThatBeganBeforeClearCachesLeavesNoResult(t *testing.T) {
	source := resolvertest.NewHistory()
	source.AddBlock(1, change.Operation{Kind: change.Put, Path: "directory/file"})
	for range scanStepLength {
		source.AddBlock(1, change.Operation{Kind: change.Assert, Path: "unused"})
	}
	var history *History
	history = New(hookedResolvers{source, func() { history.ClearCaches() }}, source)
	query := &winnerQuery{position: uint64(len(source.Changes)), directories: map[string]bool{"directory": true}}
	winners, err := history.scanForWinners(t.Context(), query)
	require.NoError(t, err)
	require.Equal(t, winnerPositions{"directory": 1}, winners)
	require.Empty(t, history.pathCaches.Load().scanResults.Keys())
	require.Empty(t, history.pathCaches.Load().directoryCursors.Keys())
}
