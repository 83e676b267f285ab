package indexquery

import (
	"context"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// ListAgents returns one page of agents.
func (c *Client) ListAgents(ctx context.Context, query *protocol.AgentQuery) (*protocol.AgentPage, error) {
	return RunWithCallTimeout(ctx, c, func(ctx context.Context) (*protocol.AgentPage, error) {
		return callTarget(ctx, c, anyIndexer, protocol.ListAgents, query)
	})
}
