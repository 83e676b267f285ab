package resolver

import (
	"context"
	"fmt"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func (r *instance) readAgentPage(ctx context.Context, query *protocol.AgentQuery) (*protocol.AgentPage, error) {
	if err := r.waitForPosition(ctx, query.MinPosition, lagGracePeriod); err != nil {
		return nil, err
	}
	if position := r.feed.position.Get(); position < query.MinPosition {
		return nil, fmt.Errorf("the resolver has position %d, expected at least %d", position, query.MinPosition)
	}
	return r.pipeline.State.Logs.ListAgents(query)
}
