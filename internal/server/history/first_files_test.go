package history

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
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
		listingDuration time.Duration
		concurrency     int
	}{"sequential": {scanDelay / 2, 1}, "concurrent": {scanDelay / 2, collisionCount}, "the scan ends first": {2 * scanDelay, 1}} {
		t.Run(name, func(t *testing.T) {
			slots := &tombstoneSlots{History: resolvertest.NewHistory(), rowDuration: testCase.listingDuration / deletedCount, hasOutage: true}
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
			clocktest.Run(t, func(t *testing.T) {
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
	slots := &tombstoneSlots{History: resolvertest.NewHistory(), deletedPaths: []string{"directory/deleted"}, rowDuration: 10 * scanDelay}
	slots.AddBlock(1, change.Operation{Kind: change.Put, Path: "directory/file"})
	clocktest.Run(t, func(t *testing.T) {
		winners, err := New(slots, slots).findWinners(t.Context(), &winnerQuery{position: 1, directories: map[string]bool{"directory": true}})
		require.NoError(t, err)
		require.Equal(t, winnerPositions{"directory": 1}, winners)
		require.Zero(t, slots.BlockCallCount.Load())
	})
}
