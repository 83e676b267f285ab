// Package indexquery is the client of the indexers' calls.
package indexquery

import (
	"context"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// Client queries the indexers. It is safe for concurrent use.
type Client struct {
	dialer *transport.Dialer
	// node, if not 0, is the only indexer to ask.
	node cluster.NodeID
	// pageTimeout, if not 0, bounds the wait for each page of a stream.
	pageTimeout time.Duration
}

// NewClient returns a client of all the indexers in the dialer's view.
func NewClient(dialer *transport.Dialer) *Client { return &Client{dialer: dialer} }

// NewNodeClient returns a client of one indexer. It neither hedges nor retries.
func NewNodeClient(dialer *transport.Dialer, node cluster.NodeID) *Client {
	return &Client{dialer: dialer, node: node}
}

// WithPageTimeout returns a copy of c whose streams fail as Unavailable when no indexer returns a page within timeout.
func (c *Client) WithPageTimeout(timeout time.Duration) *Client {
	return &Client{c.dialer, c.node, timeout}
}

var anyIndexer = transport.TargetRole(cluster.Indexer)

func callIndexer[Request, Response any](
	ctx context.Context, c *Client, call protocol.Call[Request, Response], request *Request,
) (*Response, error) {
	if c.node != 0 {
		return transport.CallNode(ctx, c.dialer, c.node, call, request)
	}
	response, _, err := transport.Call(ctx, c.dialer, anyIndexer, call, request)
	return response, err
}

// getValue returns the zero value after an error.
func getValue[T any](response *T, err error) (value T, _ error) {
	if err != nil {
		return value, err
	}
	return *response, nil
}

func callForPage[Request, Page any](ctx context.Context, c *Client, call protocol.Call[Request, Page], request *Request) (Page, error) {
	if c.pageTimeout == 0 {
		return getValue(callIndexer(ctx, c, call, request))
	}
	pageContext, cancel := context.WithTimeout(ctx, c.pageTimeout)
	defer cancel()
	page, err := callIndexer(pageContext, c, call, request)
	if err != nil && pageContext.Err() != nil && ctx.Err() == nil {
		err = apierror.New(apierror.Unavailable, "no indexer continued the stream within %s: %s", c.pageTimeout, apierror.From(err).Message)
	}
	return getValue(page, err)
}

// GetHead returns a position no older than any that a client saw before the call.
func (c *Client) GetHead(ctx context.Context) (change.Head, error) {
	return c.GetState(ctx, protocol.At{Head: true})
}

// GetState returns the hashes at a position. With at.Wait, it is also the way
// to wait for a position before a query that has no Wait of its own.
func (c *Client) GetState(ctx context.Context, at protocol.At) (change.Head, error) {
	return getValue(callIndexer(ctx, c, protocol.GetState, &at))
}

// GetEntries returns the entries of any number of paths at one position.
func (c *Client) GetEntries(ctx context.Context, at protocol.At, paths []string) (protocol.Entries, error) {
	var result protocol.Entries
	for {
		batch := paths[:measurePathBatch(paths)]
		page, err := callIndexer(ctx, c, protocol.GetEntries, &protocol.EntriesRequest{At: at, Paths: batch})
		if err != nil {
			return protocol.Entries{}, err
		}
		if len(page.Entries) != len(batch) {
			return protocol.Entries{}, apierror.New(apierror.Unavailable,
				"an indexer returned %d entries for %d paths", len(page.Entries), len(batch))
		}
		result.Position = page.Position
		result.Entries = append(slices.Grow(result.Entries, len(paths)), page.Entries...)
		if paths = paths[len(batch):]; len(paths) == 0 {
			return result, nil
		}
		at = protocol.At{Position: page.Position}
	}
}

// measurePathBatch returns how many of the first paths fit in one request.
func measurePathBatch(paths []string) int {
	const maxPathBytes = protocol.MaxRequestBytes / 2
	byteCount := 0
	for count, path := range paths {
		if count == protocol.MaxBatchPaths || byteCount > maxPathBytes {
			return count
		}
		byteCount += len(path)
	}
	return len(paths)
}

// GetChange returns the change at a position. Position 0 has none: NotFound.
func (c *Client) GetChange(ctx context.Context, position uint64) (*change.Published, error) {
	for published, err := range c.ListHistory(ctx, protocol.HistoryQuery{From: position, To: position}) {
		return published, err
	}
	return nil, apierror.New(apierror.NotFound, "position %d has no change", position)
}

// FindChange returns a published change by its identity, or NotFound.
func (c *Client) FindChange(ctx context.Context, query protocol.ChangeQuery) (*change.Published, error) {
	return callIndexer(ctx, c, protocol.FindChange, &query)
}

// GetStatistics returns one indexer's summary of recent activity. It needs no sequencer.
func (c *Client) GetStatistics(ctx context.Context) (protocol.Statistics, error) {
	return getValue(callIndexer(ctx, c, protocol.GetStatistics, &protocol.Empty{}))
}
