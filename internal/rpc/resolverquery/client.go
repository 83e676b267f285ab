// Package resolverquery is the client with which an indexer or a gateway calls the resolvers.
package resolverquery

import (
	"context"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// callTimeout allows for a block of 16 MiB on a slow network.
const callTimeout = 10 * time.Second

// Client sends each call to any resolver, with hedges and retries.
type Client struct {
	dialer *transport.Dialer
	target transport.Target
}

// NewClient returns the client of the indexer self. It prefers the same resolver as that indexer's feed, which has every position it knows.
func NewClient(dialer *transport.Dialer, self cluster.NodeID) *Client {
	return &Client{dialer, transport.Target{IsOrdered: true, ListNodes: func(view *cluster.View) []cluster.NodeID {
		return cluster.OrderResolvers(self, view.ListResolvers())
	}}}
}

func callResolvers[Request, Response any](
	ctx context.Context, c *Client, call protocol.Call[Request, Response], request *Request,
) (*Response, error) {
	callContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, _, err := transport.Call(callContext, c.dialer, c.target, call, request)
	if err != nil && callContext.Err() != nil && ctx.Err() == nil {
		return nil, apierror.New(apierror.Unavailable, "no resolver completed %s within %s: %v", call.Name, callTimeout, err)
	}
	return response, err
}

// ReadBlocks returns the first of the requested blocks.
func (c *Client) ReadBlocks(ctx context.Context, request *protocol.ReadBlocks) (*protocol.Blocks, error) {
	return callResolvers(ctx, c, protocol.ReadBlocksCall, request)
}

// FollowBlocks returns the next page of any responsive resolver, so successive pages spread over all of them.
func (c *Client) FollowBlocks(ctx context.Context, request *protocol.FollowBlocks) (*protocol.BlockPage, error) {
	return callResolvers(ctx, &Client{c.dialer, transport.Target{ListNodes: c.target.ListNodes}}, protocol.FollowBlocksCall, request)
}

// GetStatistics returns one resolver's summary of recent activity.
func (c *Client) GetStatistics(ctx context.Context) (*protocol.Statistics, error) {
	return callResolvers(ctx, c, protocol.ReadResolverStatisticsCall, &protocol.Empty{})
}

// ReadOutcomes returns outcomes from one resolver's memory.
func (c *Client) ReadOutcomes(ctx context.Context, request *protocol.ReadOutcomes) (*protocol.FoundOutcomes, error) {
	return callResolvers(ctx, c, protocol.ReadOutcomesCall, request)
}
