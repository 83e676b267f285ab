package indexquery

import (
	"context"
	"iter"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// fetchPage returns the elements of the next page, and whether another page follows.
type fetchPage[T any] func(ctx context.Context) (elements []T, hasMore bool, err error)

// iteratePages yields the elements of successive pages, and fetches one page
// ahead of the consumer. An error is the last element. Each iteration calls
// startFetching for a fresh cursor.
func iteratePages[T any](ctx context.Context, startFetching func() fetchPage[T]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		fetch := startFetching()
		elements, hasMore, err := fetch(ctx)
		for err == nil {
			current, isLast, fetched := elements, !hasMore, make(chan struct{})
			if !isLast {
				go func() {
					defer close(fetched)
					elements, hasMore, err = fetch(ctx)
				}()
			}
			for _, element := range current {
				if !yield(element, nil) {
					return
				}
			}
			if isLast {
				return
			}
			<-fetched
		}
		var zero T
		yield(zero, err)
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
