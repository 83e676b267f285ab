package indexquery

import (
	"context"
	"iter"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// fetchPage returns the elements of the next page, and whether another page follows.
type fetchPage[T any] func(ctx context.Context) (elements []T, hasMore bool, err error)

// fetchedPage has the results of a fetchPage.
type fetchedPage[T any] struct {
	elements []T
	hasMore  bool
	err      error
}

// prefetcher runs sequences of fetches ahead of their consumers.
type prefetcher[T any] struct {
	ctx    context.Context
	cancel context.CancelFunc
	// The end of ctx alone does not close stopped, because the consumer must still receive that error.
	stopped chan struct{}
}

func newPrefetcher[T any](ctx context.Context) prefetcher[T] {
	ctx, cancel := context.WithCancel(ctx)
	return prefetcher[T]{ctx, cancel, make(chan struct{})}
}

func (p prefetcher[T]) stop() {
	p.cancel()
	close(p.stopped)
}

// startFetching sends the successive pages of fetch, through the last one or the first error. It runs 1+queuedPageCount pages ahead.
func (p prefetcher[T]) startFetching(queuedPageCount int, fetch fetchPage[T]) <-chan fetchedPage[T] {
	pages := make(chan fetchedPage[T], queuedPageCount)
	go func() {
		for page := (fetchedPage[T]{hasMore: true}); page.hasMore && page.err == nil; {
			page.elements, page.hasMore, page.err = fetch(p.ctx)
			select {
			case pages <- page:
			case <-p.stopped:
				return
			}
		}
	}()
	return pages
}

// iteratePages yields the elements of successive pages. An error is the last element. Each iteration calls openCursor.
func iteratePages[T any](ctx context.Context, openCursor func() fetchPage[T]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		fetches := newPrefetcher[T](ctx)
		defer fetches.stop()
		for page := range fetches.startFetching(0, openCursor()) {
			if page.err != nil {
				yield(*new(T), page.err)
				return
			}
			for _, element := range page.elements {
				if !yield(element, nil) {
					return
				}
			}
			if !page.hasMore {
				return
			}
		}
	}
}

// ListHistory yields the changes that query selects.
func (c *Client) ListHistory(ctx context.Context, query protocol.HistoryQuery) iter.Seq2[*change.Published, error] {
	return iteratePages(ctx, func() fetchPage[*change.Published] {
		request, startsAtOldest := query, query.From == 0
		request.From = max(request.From, 1)
		return func(ctx context.Context) ([]*change.Published, bool, error) {
			page, err := c.fetchHistoryPage(ctx, &request)
			for startsAtOldest && skipExpired(&request.From, err) && request.From <= request.To {
				page, err = c.fetchHistoryPage(ctx, &request)
			}
			startsAtOldest = false
			changes := make([]*change.Published, len(page.Changes))
			for index := range changes {
				changes[index] = &page.Changes[index]
			}
			if query.NewestFirst {
				request.To = page.Next
			} else {
				request.From = page.Next
			}
			if query.Limit != 0 {
				request.Limit -= min(request.Limit, uint64(len(changes)))
			}
			return changes, request.From <= request.To && (query.Limit == 0 || request.Limit > 0), err
		}
	})
}

// skipExpired raises from to the oldest position that err names, and reports whether it did.
// It is only for the first page of a history without a start: later, it would leave a gap.
func skipExpired(from *uint64, err error) bool {
	oldest := apierror.GetOldestPosition(err)
	if oldest <= *from {
		return false
	}
	*from = oldest
	return true
}
