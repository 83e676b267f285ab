package logquery

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	// A batch ends at maxBatchItems or maxBatchBytes, but always admits one item.
	maxBatchItems = 1024
	maxBatchBytes = 4 << 20
	// One call has this many batches in flight for each shard, up to maxParallelBatches.
	parallelBatchesPerShard = 6
	maxParallelBatches      = 32

	anyMember = -1
)

// Client reads from the log servers. It is safe for concurrent use.
type Client struct {
	dialer *transport.Dialer
	// rotation spreads batches over a shard's members.
	rotation atomic.Uint32
	// The moving averages, in nanoseconds, that the hedge delay follows.
	recentPointLatency, recentBatchLatency atomic.Int64
}

// NewClient returns a client that uses dialer.
func NewClient(dialer *transport.Dialer) *Client { return &Client{dialer: dialer} }

// ReadContent returns the stored, still encoded bytes of each locator, in the
// same order. It takes any number of locators, of any shards; the caller bounds
// their total length. Each item comes from whichever replica has it undamaged.
// The error is apierror.NotFound for a locator outside its record, and
// apierror.Unavailable if no replica returned an item in time.
func (c *Client) ReadContent(ctx context.Context, locators []change.Locator) ([][]byte, error) {
	return c.ReadContentFrom(ctx, anyMember, locators)
}

// ReadContentFrom is ReadContent, but it first asks the member of each shard at memberIndex.
func (c *Client) ReadContentFrom(ctx context.Context, memberIndex int, locators []change.Locator) ([][]byte, error) {
	contents := make([][]byte, len(locators))
	batches, shardCount := splitBatches(locators)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(shardCount*parallelBatchesPerShard, maxParallelBatches))
	for _, indexes := range batches {
		group.Go(func() error { return c.readContentBatch(ctx, memberIndex, locators, indexes, contents) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return contents, nil
}

func (c *Client) readContentBatch(ctx context.Context, memberIndex int, locators []change.Locator, indexes []int, contents [][]byte) error {
	answers, err := c.readBatch(ctx, memberIndex, selectLocators(locators, indexes))
	if err != nil {
		return err
	}
	for offset, index := range indexes {
		if locator := &locators[index]; answers[offset].status == StatusAbsent {
			return apierror.New(apierror.NotFound, "record %d of segment %d has no %d bytes at offset %d",
				locator.Sequence, locator.Segment, locator.Length, locator.Offset)
		}
		contents[index] = answers[offset].data
	}
	return nil
}

func selectLocators(locators []change.Locator, indexes []int) []change.Locator {
	selected := make([]change.Locator, len(indexes))
	for offset, index := range indexes {
		selected[offset] = locators[index]
	}
	return selected
}

// splitBatches groups the indexes of the non-empty locators by shard. A batch is
// in storage order, so that the server reads its index forwards and joins
// adjacent ranges. Consecutive batches go to different shards.
func splitBatches(locators []change.Locator) (batches [][]int, shardCount int) {
	indexes := make([]int, 0, len(locators))
	for index := range locators {
		if locators[index].Length > 0 {
			indexes = append(indexes, index)
		}
	}
	slices.SortFunc(indexes, func(leftIndex, rightIndex int) int {
		left, right := &locators[leftIndex], &locators[rightIndex]
		return cmp.Or(cmp.Compare(left.Shard, right.Shard), cmp.Compare(left.Segment, right.Segment),
			cmp.Compare(left.Sequence, right.Sequence), cmp.Compare(left.Offset, right.Offset))
	})
	var rounds [][][]int
	batchCounts := map[cluster.ShardID]int{}
	for len(indexes) > 0 {
		shard, count := locators[indexes[0]].Shard, measureBatch(locators, indexes)
		round := batchCounts[shard]
		if round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], indexes[:count])
		batchCounts[shard]++
		indexes = indexes[count:]
	}
	return slices.Concat(rounds...), len(batchCounts)
}

// measureBatch returns how many of the first indexes form one batch.
func measureBatch(locators []change.Locator, indexes []int) int {
	first := &locators[indexes[0]]
	byteCount := uint64(first.Length)
	count := 1
	for ; count < min(len(indexes), maxBatchItems); count++ {
		next := &locators[indexes[count]]
		if byteCount += uint64(next.Length); next.Shard != first.Shard || byteCount > maxBatchBytes {
			break
		}
	}
	return count
}
