package indexquery

import (
	"context"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// exchangeFunc sends one encoded request to some indexer and returns the encoded answer.
type exchangeFunc func(ctx context.Context, path string, request []byte) ([]byte, error)

// Client queries the indexers. It is safe for concurrent use. Each request is
// hedged and retried until it has a definite answer or its context ends.
type Client struct {
	exchange exchangeFunc
	// pageTimeout, if not 0, bounds the wait for each page of a stream.
	pageTimeout time.Duration
}

// newClient returns a client that sends its requests through exchange.
func newClient(exchange exchangeFunc) *Client {
	return &Client{exchange: exchange}
}

// WithPageTimeout returns a copy of c whose streams fail as Unavailable when no indexer returns a page within timeout.
func (c *Client) WithPageTimeout(timeout time.Duration) *Client { return &Client{c.exchange, timeout} }

func (c *Client) callForPage(ctx context.Context, path string, request, page codec.Value) error {
	if c.pageTimeout == 0 {
		return c.call(ctx, path, request, page)
	}
	pageContext, cancel := context.WithTimeout(ctx, c.pageTimeout)
	defer cancel()
	err := c.call(pageContext, path, request, page)
	if err != nil && pageContext.Err() != nil && ctx.Err() == nil {
		return apierror.New(apierror.Unavailable, "no indexer continued the stream within %s: %s", c.pageTimeout, apierror.From(err).Message)
	}
	return err
}

func (c *Client) call(ctx context.Context, path string, request, answer codec.Value) error {
	body, err := c.exchange(ctx, path, codec.Append(nil, request))
	if err != nil {
		return err
	}
	if err := codec.Decode(body, answer); err != nil {
		return apierror.New(apierror.Unavailable, "answer of an indexer to %s: %v", path, err)
	}
	return nil
}

// GetHead returns a position no older than any that a client saw before the call.
func (c *Client) GetHead(ctx context.Context) (change.Head, error) {
	return c.GetState(ctx, At{Head: true})
}

// GetState returns the hashes at a position. With at.Wait, it is also the way
// to wait for a position before a query that has no Wait of its own.
func (c *Client) GetState(ctx context.Context, at At) (head change.Head, err error) {
	err = c.call(ctx, StatePath, &at, &head)
	return head, err
}

// GetEntries returns the entries of any number of paths at one position.
func (c *Client) GetEntries(ctx context.Context, at At, paths []string) (Entries, error) {
	var result Entries
	for {
		var page Entries
		batch := paths[:min(len(paths), MaxBatchPaths)]
		if err := c.call(ctx, EntriesPath, &EntriesRequest{At: at, Paths: batch}, &page); err != nil {
			return Entries{}, err
		}
		if len(page.Entries) != len(batch) {
			return Entries{}, apierror.New(apierror.Unavailable, "an indexer returned %d entries for %d paths", len(page.Entries), len(batch))
		}
		result.Position = page.Position
		result.Entries = append(slices.Grow(result.Entries, len(paths)), page.Entries...)
		if paths = paths[len(batch):]; len(paths) == 0 {
			return result, nil
		}
		at = At{Position: page.Position}
	}
}

// GetChange returns the change at a position. Position 0 has none: NotFound.
func (c *Client) GetChange(ctx context.Context, position uint64) (*change.Published, error) {
	for published, err := range c.ListHistory(ctx, HistoryQuery{From: position, To: position}) {
		return published, err
	}
	return nil, apierror.New(apierror.NotFound, "position %d has no change", position)
}

// FindChange returns a published change by its identity, or NotFound.
func (c *Client) FindChange(ctx context.Context, query ChangeQuery) (*change.Published, error) {
	published := new(change.Published)
	if err := c.call(ctx, ChangePath, &query, published); err != nil {
		return nil, err
	}
	return published, nil
}

// GetStatistics returns one indexer's summary of recent activity. It needs no sequencer.
func (c *Client) GetStatistics(ctx context.Context) (statistics Statistics, err error) {
	err = c.call(ctx, StatisticsPath, &StatisticsRequest{}, &statistics)
	return statistics, err
}
