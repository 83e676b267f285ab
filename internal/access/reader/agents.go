package reader

import (
	"context"
	"time"

	"github.com/civet-labs/cutlog/internal/model/agents"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/control"
)

// ReadAgentPage returns the agents that match pattern, from cursor on, which is 0 for the first page.
func (r *Reader) ReadAgentPage(ctx context.Context, pattern agents.Pattern, cursor uint32) (none agents.Page, _ error) {
	if err := pattern.Validate(); err != nil {
		return none, err
	}
	state, err := r.sequencers.GetSuspensions(ctx)
	if err != nil {
		return none, err
	}
	found, err := r.indexers.ListAgents(ctx, &protocol.AgentQuery{Pattern: pattern, First: cursor, MinPosition: state.Position})
	if err != nil {
		return none, err
	}
	list := agents.List{Position: state.Position, Rules: append(agents.Rules{}, state.Rules...)}
	list.Agents = make([]agents.Summary, len(found.Agents))
	now := time.Now()
	for index, agent := range found.Agents {
		list.Agents[index] = agents.Summary{
			Name: agent.Agent, IsSuspended: state.Rules.IsSuspended(agent.Agent), SavesPerSecond: agent.ComputeRate(now),
			ByteCount: agent.ByteCount, ConflictCount: agent.ConflictCount, LastSequence: agent.Sequence, LastPosition: agent.Position,
		}
		if agent.LastUnixMilliseconds != 0 {
			list.Agents[index].LastTime = (&change.Header{UnixMilliseconds: agent.LastUnixMilliseconds}).GetTime()
		}
	}
	return agents.Page{List: list, NextCursor: found.Next}, nil
}

// ListAgents returns all pages of ReadAgentPage.
func (r *Reader) ListAgents(ctx context.Context, pattern agents.Pattern) (agents.List, error) {
	page, err := r.ReadAgentPage(ctx, pattern, 0)
	list := page.List
	for err == nil && page.NextCursor != 0 {
		page, err = r.ReadAgentPage(ctx, pattern, page.NextCursor)
		list.Agents = append(list.Agents, page.Agents...)
	}
	return list, err
}

// StopAgents suspends the agents that match pattern, and returns once their last changes are published.
func (r *Reader) StopAgents(ctx context.Context, pattern agents.Pattern) error {
	return r.sequencers.SuspendAgents(ctx, pattern)
}

// SuspendAgents is StopAgents followed by ListAgents.
func (r *Reader) SuspendAgents(ctx context.Context, pattern agents.Pattern) (agents.List, error) {
	if err := r.StopAgents(ctx, pattern); err != nil {
		return agents.List{}, err
	}
	list, err := r.ListAgents(ctx, pattern)
	if err != nil {
		return agents.List{}, control.NewUnfinishedSuspensionError(pattern, apierror.From(err).Message)
	}
	return list, nil
}

// ResumeAgents allows the opens of the agents that match pattern.
func (r *Reader) ResumeAgents(ctx context.Context, pattern agents.Pattern) error {
	return r.sequencers.ResumeAgents(ctx, pattern)
}
