// Package index stores the resolved history in Pebble and answers queries about it.
//
// Append only copies a change into a bounded queue in memory, where it is
// readable at once; a background writer turns the queue into rows. So no stall
// of Pebble reaches an outcome until the queue is full. Nothing is flushed: the
// index is recomputable, and each batch holds whole blocks with all their rows,
// so a crash leaves the exact index of some earlier position.
package index

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/platform/wakeup"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
)

// ErrDamaged is wrapped by the error of Restore or Run if the index must be rebuilt.
var ErrDamaged = errors.New("the index is damaged")

var errClosed = apierror.New(apierror.Unavailable, "the index is closed")

// Index is safe for concurrent use, except that one goroutine appends.
type Index struct {
	options     Options
	database    *pebble.DB
	epochLength uint64
	// formatVersion rises before the batch that needs it is committed.
	formatVersion atomic.Uint64
	// lifetime ends when the index is closed or found damaged.
	lifetime context.Context
	stop     context.CancelCauseFunc
	// users is read-locked by each query, so that Close can wait for them.
	users sync.RWMutex
	// listingCount is the number of calls of ListEntries in progress.
	listingCount atomic.Int32
	diffs        *lru.Cache[diffKey, []pathVersions]

	// published is the last readable position; committed the last in Pebble.
	published, committed wakeup.Watermark
	// hasWork wakes the writer; isAwaited ends its wait for a larger batch.
	hasWork, isAwaited chan struct{}

	// mutex is held only for short operations in memory.
	mutex sync.Mutex
	head  change.Head
	// queue holds the positions after committed. Only an unsealed last block grows.
	queue       []block
	queueBytes  int
	isLastOpen  bool
	logs        logTable
	snapshots   []snapshot
	changeWaits map[changeID]*changeWait
	// scratch and encodedScratch spare Append its allocations.
	scratch        record
	encodedScratch []byte
}

func newIndex(options Options) *Index {
	if options.QueueBytes == 0 {
		options.QueueBytes = defaultQueueBytes
	}
	x := &Index{
		options: options, hasWork: make(chan struct{}, 1), isAwaited: make(chan struct{}, 1),
		logs: logTable{ids: map[string]protocol.LogID{}}, changeWaits: map[changeID]*changeWait{},
	}
	x.lifetime, x.stop = context.WithCancelCause(context.Background())
	x.diffs, _ = lru.New[diffKey, []pathVersions](diffCacheSize) // fails only for a size below 1
	return x
}

func (x *Index) reportDamage(cause error) { x.stop(fmt.Errorf("%w: %w", ErrDamaged, cause)) }

// getEpoch returns the epoch of a position above 0.
func (x *Index) getEpoch(position uint64) uint32 { return uint32((position - 1) / x.epochLength) }

// getEpochBase returns the last position before an epoch.
func (x *Index) getEpochBase(epoch uint32) uint64 { return uint64(epoch) * x.epochLength }

// Run writes the queue and the snapshots until ctx ends or the index is found damaged.
func (x *Index) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return x.runWriter(ctx) })
	group.Go(func() error {
		if err := x.runSnapshots(ctx); ctx.Err() == nil {
			return err
		}
		return nil // an interrupted snapshot is written again at the next start
	})
	group.Go(func() error {
		select {
		case <-ctx.Done():
			return nil
		case <-x.lifetime.Done():
			return context.Cause(x.lifetime)
		}
	})
	err := group.Wait()
	return errors.Join(err, context.Cause(x.lifetime))
}

// Append queues the next change, and may keep its header. Publish makes it visible.
func (x *Index) Append(source *ordering.Change, result *rule.Result) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.scratch = record{source.Log, source.Sequence, source.Segment, source.Shard, result.Status, source.Header, result.Modes, result.TreeDigest, result.Conflicts}
	if result.Status == change.StatusInvalid {
		x.scratch.header = nil
	}
	if header := (blockHeader{x.head, source.CutNumber}); len(x.scratch.header) >= minDeferredHeaderBytes {
		deferred := makeDeferredBlock(header, x.scratch)
		x.queue, x.queueBytes, x.isLastOpen = append(x.queue, deferred), x.queueBytes+deferred.getQueueBytes(), false
	} else {
		x.appendToOpenBlock(header, result.Position)
	}
	x.head, x.scratch = result.Head, record{}
	if source.Sequence == 1 {
		x.logs.setAgent(source.Log, source.Agent)
	}
	x.logs.addPosition(x.getEpoch(result.Position), source.Log, source.Sequence, result.Position, result.Status)
	if len(x.changeWaits) > 0 {
		if wait := x.changeWaits[changeID{x.logs.agents[source.Log], source.Sequence}]; wait != nil {
			close(wait.appended)
		}
	}
}

// appendToOpenBlock encodes x.scratch. A new block starts with a copy of header.
func (x *Index) appendToOpenBlock(header blockHeader, position uint64) {
	if !x.isLastOpen || len(x.queue[len(x.queue)-1].data)+len(x.scratch.header) > targetBlockBytes {
		data := codec.Append(make([]byte, 0, targetBlockBytes+256), new(header))
		x.queue, x.queueBytes = append(x.queue, block{data: data}), x.queueBytes+len(data)
	}
	last := &x.queue[len(x.queue)-1]
	x.queueBytes -= len(last.data)
	last.data, last.lastPosition = appendRecord(last.data, &x.scratch, &x.encodedScratch), position
	x.queueBytes += len(last.data)
	x.isLastOpen = position%x.epochLength != 0
}

// Publish wakes the readers and the writer for everything appended so far.
func (x *Index) Publish() {
	x.published.Advance(x.GetHead().Position)
	wakeup.Notify(x.hasWork)
}

// GetHead returns the last appended position and its hashes.
func (x *Index) GetHead() change.Head {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.head
}

// GetQueueBytes returns the size of the changes that wait for Pebble.
func (x *Index) GetQueueBytes() int {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.queueBytes
}

// WaitForCapacity returns once the queue is below its bound.
func (x *Index) WaitForCapacity(ctx context.Context) error {
	for {
		committed := x.committed.Get()
		if x.GetQueueBytes() < x.options.QueueBytes {
			return nil
		}
		wakeup.Notify(x.isAwaited)
		if err := x.committed.Wait(ctx, committed+1); err != nil {
			return err
		}
	}
}

// WaitForPosition returns once position is readable.
func (x *Index) WaitForPosition(ctx context.Context, position uint64) error {
	return x.published.Wait(ctx, position)
}
