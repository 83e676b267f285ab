package gateway

import (
	"context"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/spool"
)

const (
	// chunkBytes is the unit of transfers. A connection holds one chunk outside every budget.
	chunkBytes = 64 << 10
	// A client that takes longer than clientTimeout to send or accept a chunk is disconnected.
	clientTimeout = transport.ChunkTimeout
	// memoryTimeout bounds a wait for memory.
	memoryTimeout = 2 * time.Minute
	// Reservations above maxMediumBytes have their own budgets, so that their queue does not delay smaller ones.
	maxMediumBytes = 4 << 20
)

// memory has the gateway's byte budgets (docs/internals/gateway.md). No request waits
// for memory that a client can hold up: whatever waits for a client is in the spool.
type memory struct {
	spool *spool.Store
	// overflowSpool has memory for the largest body of a save, which spool can hold only with free disk.
	overflowSpool *spool.Store
	// saves is for changes between their last byte and their acknowledgement.
	saves tieredBudget
	// loads is for responses on their way into the spool.
	loads tieredBudget
	// rebases is for the operations of changes that are being rebased, and merges for the merge of one file.
	rebases, merges tieredBudget
	// scans is for the pages of streams that merge every group, and pages for those of other streams.
	scans, pages *budget
	// listings is for the pages of one directory's children, so that they never wait for archives and diffs.
	listings *budget
	// searches is for the pages of searches, which may take long.
	searches *budget
	// pageShares has a part of pages for each set of slots, so that the streams of a group that is down leave room for others.
	pageShares sync.Map
	// tagLists, agentPages and statusPage are for responses of unknown size.
	tagLists, agentPages, statusPage *budget
}

func newMemory(directory string, diskBytes int64) *memory {
	return &memory{
		spool:    spool.NewStore(spool.Options{Directory: directory, MemoryBytes: 256 << 20, DiskBytes: diskBytes, Timeout: memoryTimeout}),
		saves:    tieredBudget{newBudget(128 << 20), newBudget(512 << 20)},
		loads:    tieredBudget{newBudget(32 << 20), newBudget(256 << 20)},
		rebases:  tieredBudget{newBudget(32 << 20), newBudget(128 << 20)},
		merges:   tieredBudget{newBudget(32 << 20), newBudget(512 << 20)},
		searches: newBudget(192 << 20), listings: newBudget(128 << 20),
		scans: newBudget(256 << 20), pages: newBudget(192 << 20), tagLists: newBudget(4),
		agentPages: newBudget(4), statusPage: newBudget(2),
		// A large buffer gets three quarters of MemoryBytes.
		overflowSpool: spool.NewStore(spool.Options{Directory: directory, MemoryBytes: maxSaveBodyBytes * 4 / 3, Timeout: memoryTimeout}),
	}
}

func (m *memory) getPageShare(slots cluster.SlotSet) *budget {
	added := newBudget(m.pages.capacity / 3)
	added.parent = m.pages
	share, _ := m.pageShares.LoadOrStore(slots, added)
	return share.(*budget)
}

// budget grants reservations in the order of their requests.
type budget struct {
	capacity    int64
	semaphore   *semaphore.Weighted
	waiterCount atomic.Int64
	// parent, if not nil, is charged too.
	parent *budget
	// The holders of a budget of loads record their progress, which keeps its waiters from timing out.
	progress spool.Progress
}

func newBudget(capacity int64) *budget {
	return &budget{capacity: capacity, semaphore: semaphore.NewWeighted(capacity)}
}

// reservation is a share of a budget. The zero value is empty.
type reservation struct {
	budget *budget
	amount int64
}

// reserve grants an amount above the capacity by taking the whole budget.
func (b *budget) reserve(ctx context.Context, amount int64) (reservation, error) {
	if amount = min(amount, b.capacity); !b.semaphore.TryAcquire(amount) {
		b.waiterCount.Add(1)
		defer b.waiterCount.Add(-1)
		ctx, cancel := context.WithTimeout(ctx, memoryTimeout)
		defer cancel()
		if b.semaphore.Acquire(ctx, amount) != nil {
			// Not Overloaded, after which a change must never appear: the request may be a retry of a change that exists.
			return reservation{}, apierror.New(apierror.Unavailable, "the request timed out while others held this gateway's memory")
		}
	}
	if b.parent != nil {
		if _, err := b.parent.reserve(ctx, amount); err != nil {
			b.semaphore.Release(amount)
			return reservation{}, err
		}
	}
	return reservation{b, amount}, nil
}

func (b *budget) hasWaiters() bool {
	return b != nil && (b.waiterCount.Load() > 0 || b.parent.hasWaiters())
}

// shrinkTo releases whatever exceeds amount.
func (r *reservation) shrinkTo(amount int64) {
	excess := max(r.amount-amount, 0)
	for charged := r.budget; charged != nil; charged = charged.parent {
		charged.semaphore.Release(excess)
	}
	r.amount -= excess
}

// release may be called more than once.
func (r *reservation) release() {
	r.shrinkTo(0)
	r.budget = nil
}

type tieredBudget struct{ medium, large *budget }

func (t tieredBudget) selectTier(byteCount int64) *budget {
	if byteCount > maxMediumBytes {
		return t.large
	}
	return t.medium
}

func (t tieredBudget) reserve(ctx context.Context, byteCount int64) (reservation, error) {
	return t.selectTier(byteCount).reserve(ctx, byteCount)
}

const (
	maxPooledSizeBits = 21
	maxPooledBytes    = 1 << maxPooledSizeBits
)

// bufferPools[n] has buffers with a capacity of 2^n bytes.
var bufferPools [maxPooledSizeBits + 1]sync.Pool

// getBuffer returns size bytes, at least 1, with arbitrary values.
func getBuffer(size int) *[]byte {
	if size > maxPooledBytes {
		return new(make([]byte, size))
	}
	sizeBits := bits.Len(uint(size - 1))
	if buffer, found := bufferPools[sizeBits].Get().(*[]byte); found {
		*buffer = (*buffer)[:size]
		return buffer
	}
	return new(make([]byte, size, 1<<sizeBits))
}

func putBuffer(buffer *[]byte) {
	if cap(*buffer) <= maxPooledBytes {
		bufferPools[bits.Len(uint(cap(*buffer)-1))].Put(buffer)
	}
}
