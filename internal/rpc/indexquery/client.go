// Package indexquery is the client of the indexers' calls.
package indexquery

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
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
	// startAfter is the path after which scans start.
	startAfter string
	// callTimeout, if not 0, bounds the wait for each other response.
	callTimeout time.Duration
	// findRelay is nil outside a gateway.
	findRelay FindRelayFunc
	isRepeat  bool
	// listings is shared by all copies, and nil with a node.
	listings *listingBatcher
}

// NewClient returns a client of all the indexers in the dialer's view.
func NewClient(dialer *transport.Dialer) *Client {
	return &Client{dialer: dialer, listings: &listingBatcher{maxDelay: maxBatchDelay}}
}

// NewNodeClient returns a client of one indexer. It neither hedges nor retries.
func NewNodeClient(dialer *transport.Dialer, node cluster.NodeID) *Client {
	return &Client{dialer: dialer, node: node}
}

// WithPageTimeout returns a copy of c whose streams fail as Unavailable when no indexer returns a page within timeout.
func (c *Client) WithPageTimeout(timeout time.Duration) *Client {
	copied := *c
	copied.pageTimeout = timeout
	return &copied
}

// WithStartAfter returns a copy of c whose scans yield only the paths after path.
func (c *Client) WithStartAfter(path string) *Client {
	copied := *c
	copied.startAfter = path
	return &copied
}

// WithRepeatedReads returns a copy of c whose reads of files have protocol.ReadFiles.IsRepeat.
func (c *Client) WithRepeatedReads() *Client {
	copied := *c
	copied.isRepeat = true
	return &copied
}

var anyIndexer = transport.TargetRole(cluster.Indexer)

func callTarget[Request, Response any](
	ctx context.Context, c *Client, target transport.Target, call protocol.Call[Request, Response], request *Request,
) (*Response, error) {
	response, _, err := callAnyNode(ctx, c, target, call, request)
	return response, err
}

// callAnyNode is callTarget, and also returns the node that has responded.
func callAnyNode[Request, Response any](
	ctx context.Context, c *Client, target transport.Target, call protocol.Call[Request, Response], request *Request,
) (*Response, cluster.NodeID, error) {
	if c.node != 0 {
		response, err := transport.CallNode(ctx, c.dialer, c.node, call, request)
		return response, c.node, err
	}
	response, node, err := transport.Call(ctx, c.dialer, target, call, request)
	if _, isCoded := errors.AsType[*apierror.Error](err); err != nil && !isCoded {
		message := "no indexer responded to " + call.Name
		if call.ID == protocol.FollowHistoryCall.ID {
			message = "no gateway or indexer is both reachable and connected to a current resolver"
		}
		err = fmt.Errorf("%w: %w", apierror.New(apierror.Unavailable, "%s", message), err)
	}
	return response, node, err
}

// getValue returns the zero value after an error.
func getValue[T any](response *T, err error) (value T, _ error) {
	if err != nil {
		return value, err
	}
	return *response, nil
}

func (c *Client) runWithPageTimeout(ctx context.Context, fetchPage func(context.Context) error) error {
	if c.pageTimeout == 0 {
		return fetchPage(ctx)
	}
	pageContext, cancel := withRunningTimeout(ctx, c.pageTimeout)
	defer cancel()
	err := fetchPage(pageContext)
	if err != nil && pageContext.Err() != nil && ctx.Err() == nil {
		err = apierror.New(apierror.Unavailable, "no indexer continued the stream within %s: %s", c.pageTimeout, apierror.From(err).Message)
	}
	return err
}

func (c *Client) fetchHistoryPage(ctx context.Context, request *protocol.HistoryQuery) (page protocol.HistoryPage, err error) {
	err = c.runWithPageTimeout(ctx, func(ctx context.Context) (err error) {
		page, err = getValue(callTarget(ctx, c, anyIndexer, protocol.ListHistory, request))
		return err
	})
	return page, err
}

// GetState returns the hashes at a position. With at.Wait, it is also the way
// to wait for a position before a query that has no Wait of its own.
func (c *Client) GetState(ctx context.Context, at protocol.PositionSelector) (change.Head, error) {
	state, err := getValue(callAtPosition(ctx, c, &at, func(ctx context.Context) (*protocol.State, error) {
		return callTarget(ctx, c, anyIndexer, protocol.ReadStateCall, &protocol.ReadState{At: at})
	}))
	return state.Head, err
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
	return RunWithCallTimeout(ctx, c, func(ctx context.Context) (*change.Published, error) {
		return callTarget(ctx, c, anyIndexer, protocol.FindChange, &query)
	})
}

// GetStatistics returns one indexer's summary of recent activity. It needs no sequencer.
func (c *Client) GetStatistics(ctx context.Context) (protocol.Statistics, error) {
	return getValue(callTarget(ctx, c, anyIndexer, protocol.GetStatistics, &protocol.Empty{}))
}

// withRunningTimeout counts timeout in ticks, so the time for which this process is stopped counts as one tick at most.
// The count restarts while a response is arriving.
func withRunningTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	const tickCount = 8
	ctx, cancel := context.WithCancelCause(ctx)
	var elapsedTickCount atomic.Int32
	go func() {
		ticks := time.Tick(timeout/tickCount + 1)
		for ; elapsedTickCount.Load() < tickCount; elapsedTickCount.Add(1) {
			select {
			case <-ticks:
			case <-ctx.Done():
				return
			}
		}
		cancel(context.DeadlineExceeded)
	}()
	return transport.WithProgressHandler(ctx, func() { elapsedTickCount.Store(0) }), func() { cancel(nil) }
}
