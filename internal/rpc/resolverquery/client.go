// Package resolverquery is the client with which an indexer or a gateway calls the resolvers.
package resolverquery

import (
	"context"
	"slices"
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
	dialer        *transport.Dialer
	getFeedSource func() cluster.NodeID
}

// NewClient returns a node's client. getFeedSource, which is nil without a feed,
// returns the resolver that has every position that the node knows.
func NewClient(dialer *transport.Dialer, getFeedSource func() cluster.NodeID) *Client {
	return &Client{dialer, getFeedSource}
}

// moveToFront does nothing if nodes lacks first.
func moveToFront(nodes []cluster.NodeID, first cluster.NodeID) []cluster.NodeID {
	if index := slices.Index(nodes, first); index > 0 {
		return slices.Insert(slices.Delete(nodes, index, index+1), 0, first)
	}
	return nodes
}

// getTarget starts with the history resolver and the feed's source, in the reverse order if isNearHead.
// So at most one refuses because it lags.
func (c *Client) getTarget(isNearHead bool) transport.Target {
	return transport.Target{IsOrdered: true, ListNodes: func(view *cluster.View) []cluster.NodeID {
		first, second := view.GetHistoryResolver(), cluster.NodeID(0)
		if c.getFeedSource != nil {
			second = c.getFeedSource()
		}
		if isNearHead {
			first, second = second, first
		}
		return moveToFront(moveToFront(view.OrderResolvers(c.dialer.GetNodeID()), second), first)
	}}
}

func callResolvers[Request, Response any](
	ctx context.Context, c *Client, target transport.Target, call protocol.Call[Request, Response], request *Request,
) (*Response, error) {
	callContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, _, err := transport.Call(callContext, c.dialer, target, call, request)
	if err != nil && callContext.Err() != nil && ctx.Err() == nil {
		return nil, apierror.New(apierror.Unavailable, "no resolver completed %s within %s: %v", call.Name, callTimeout, err)
	}
	return response, err
}

// ReadBlocks returns the first of the requested blocks. A single position is usually that of a read at the head.
func (c *Client) ReadBlocks(ctx context.Context, request *protocol.ReadBlocks) (*protocol.Blocks, error) {
	return callResolvers(ctx, c, c.getTarget(request.From == request.To), protocol.ReadBlocksCall, request)
}

// FollowBlocks returns the next page of the history resolver, or else of any responsive one.
func (c *Client) FollowBlocks(ctx context.Context, request *protocol.FollowBlocks) (*protocol.BlockPage, error) {
	target := transport.Target{ListNodes: (*cluster.View).ListResolvers, Preferred: c.dialer.Views.Get().GetHistoryResolver()}
	return callResolvers(ctx, c, target, protocol.FollowBlocksCall, request)
}

// GetStatistics returns one resolver's summary of recent activity.
func (c *Client) GetStatistics(ctx context.Context) (*protocol.Statistics, error) {
	return callResolvers(ctx, c, c.getTarget(true), protocol.ReadResolverStatisticsCall, &protocol.Empty{})
}

// ReadOutcomes returns outcomes from one resolver's memory.
func (c *Client) ReadOutcomes(ctx context.Context, request *protocol.ReadOutcomes) (*protocol.FoundOutcomes, error) {
	return callResolvers(ctx, c, c.getTarget(true), protocol.ReadOutcomesCall, request)
}
