package indexquery

import (
	"context"
	"iter"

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

// prefetcher runs sequences of fetches, each one page ahead of its consumer.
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

// startFetching sends the successive pages of fetch, through the last one or the first error.
func (p prefetcher[T]) startFetching(fetch fetchPage[T]) <-chan fetchedPage[T] {
	pages := make(chan fetchedPage[T])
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
		for page := range fetches.startFetching(openCursor()) {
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
	query.From = max(query.From, 1)
	return iteratePages(ctx, func() fetchPage[*change.Published] {
		request := query
		return func(ctx context.Context) ([]*change.Published, bool, error) {
			page, err := c.fetchHistoryPage(ctx, &request)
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
