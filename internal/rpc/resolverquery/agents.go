package resolverquery

import (
	"context"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// ServeAgentPage is the handler of protocol.ListAgents.
func (c *Client) ServeAgentPage(ctx context.Context, query *protocol.AgentQuery) (*protocol.AgentPage, error) {
	if err := query.Pattern.Validate(); err != nil {
		return nil, err
	}
	return transport.RunSuspended(ctx, func(ctx context.Context) (*protocol.AgentPage, error) {
		return omitResolver(callResolvers(ctx, c, c.getTarget(false), protocol.ReadAgentPage, query))
	})
}
