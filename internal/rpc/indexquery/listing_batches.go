package indexquery

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// A batch waits for more listings for the latency of recent batches, times the group count divided by groupsPerDelayFactor.
// So it waits longer where that saves more calls, and where the indexers are busy (journal/listing-batches.md).
const (
	groupsPerDelayFactor, maxDelayFactor = 2, 10
	maxBatchDelay                        = 100 * time.Millisecond
)

// listingBatcher combines the first pages of concurrent listings into one call for each group.
//
// A batch starts once it has as many listings as were pending at one time since the last batch started.
// So callers that each wait for their previous listing, such as a single one, do not wait for the delay.
type listingBatcher struct {
	mutex sync.Mutex
	// open is the batch that has not started, or nil.
	open *listingBatch
	// pendingCount counts the listings of the batches that have not finished.
	pendingCount, peakPendingCount int
	latency, maxDelay              time.Duration
}

type listingBatch struct {
	queries []protocol.DirectoryQuery
	timer   *time.Timer
	// ctx ends when no caller waits.
	ctx    context.Context
	cancel context.CancelFunc
	// callerContexts has nil for each query whose caller has stopped waiting. The batcher's mutex guards it.
	callerContexts []context.Context
	// The remaining fields are valid once done is closed. pages is indexed by route and then by query.
	done   chan struct{}
	routes []route
	pages  [][]*protocol.TreePage
}

// fetchFirstPages fails only when ctx ends.
func (b *listingBatcher) fetchFirstPages(
	ctx context.Context, c *Client, query protocol.DirectoryQuery,
) ([]firstPage[protocol.StoredFile], error) {
	batch, queryIndex := b.addQuery(ctx, c, query)
	defer b.removeCaller(batch, queryIndex)
	select {
	case <-batch.done:
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", apierror.New(apierror.Unavailable, "no indexer responded to a listing"), context.Cause(ctx))
	}
	pages := make([]firstPage[protocol.StoredFile], len(batch.routes))
	for index, destination := range batch.routes {
		if pages[index].route = destination; queryIndex < len(batch.pages[index]) && batch.pages[index][queryIndex] != nil {
			page := batch.pages[index][queryIndex]
			pages[index].isFetched, pages[index].elements, pages[index].through = true, mergeChildren(page), page.After
		}
	}
	return pages, nil
}

func (b *listingBatcher) addQuery(ctx context.Context, c *Client, query protocol.DirectoryQuery) (_ *listingBatch, queryIndex int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.open == nil {
		b.open = &listingBatch{done: make(chan struct{})}
		b.open.ctx, b.open.cancel = context.WithCancel(context.Background())
	}
	batch := b.open
	batch.queries, batch.callerContexts = append(batch.queries, query), append(batch.callerContexts, ctx)
	b.pendingCount++
	b.peakPendingCount = max(b.peakPendingCount, b.pendingCount)
	if len(batch.queries) >= min(b.peakPendingCount, protocol.MaxDirectoryQueryCount) {
		b.startBatch(c)
	} else if batch.timer == nil {
		batch.timer = time.AfterFunc(b.computeDelay(len(c.dialer.Views.Get().ListGroups())), func() {
			b.mutex.Lock()
			defer b.mutex.Unlock()
			if b.open == batch {
				b.startBatch(c)
			}
		})
	}
	return batch, len(batch.queries) - 1
}

func (b *listingBatcher) computeDelay(groupCount int) time.Duration {
	return min(b.latency*time.Duration(groupCount)/groupsPerDelayFactor, b.latency*maxDelayFactor, b.maxDelay)
}

func (b *listingBatcher) removeCaller(batch *listingBatch, queryIndex int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	batch.callerContexts[queryIndex] = nil
	if b.open != batch {
		batch.cancelIfAbandoned()
	}
}

func (b *listingBatch) cancelIfAbandoned() {
	if !slices.ContainsFunc(b.callerContexts, func(ctx context.Context) bool { return ctx != nil }) {
		b.cancel()
	}
}

// startBatch needs the mutex.
func (b *listingBatcher) startBatch(c *Client) {
	batch := b.open
	if b.open, b.peakPendingCount = nil, b.pendingCount; batch.timer != nil {
		batch.timer.Stop()
	}
	batch.cancelIfAbandoned()
	go b.runBatch(c, batch)
}

func (b *listingBatcher) reportProgress(batch *listingBatch) {
	b.mutex.Lock()
	callerContexts := slices.Clone(batch.callerContexts)
	b.mutex.Unlock()
	for _, ctx := range callerContexts {
		if ctx != nil {
			transport.ReportProgress(ctx)
		}
	}
}

// runBatch leaves a redirect, an error or a group's outage to each listing's own request, which reports the cause.
func (b *listingBatcher) runBatch(c *Client, batch *listingBatch) {
	ctx := transport.WithProgressHandler(batch.ctx, func() { b.reportProgress(batch) })
	batch.routes = c.planRoutes(cluster.AllSlots)
	batch.pages = make([][]*protocol.TreePage, len(batch.routes))
	startTime := time.Now()
	var calls sync.WaitGroup
	for index, destination := range batch.routes {
		calls.Go(func() {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			ctx = transport.WithOutageHandler(ctx, cancel)
			request := protocol.ListDirectories{
				Slots: destination.slots, Queries: batch.queries, MaxPageBytes: computeListingPageBytes(destination.computePageBytes()),
			}
			if response, err := callOwner(ctx, c, destination, protocol.ListDirectoriesCall, &request); err == nil {
				batch.pages[index] = response.Pages
			}
		})
	}
	calls.Wait()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pendingCount -= len(batch.queries)
	b.latency += (min(time.Since(startTime), b.maxDelay) - b.latency) / 4
	close(batch.done)
}
