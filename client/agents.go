package client

import (
	"context"

	"github.com/civet-labs/cutlog/internal/model/agents"
)

// AgentList is the agents that match a pattern and have a published change, in the order of their first opens.
//
//	type AgentList struct {
//		Position uint64 // the head at the start; Agents reflects at least the changes through it
//		Agents   []AgentSummary
//		Rules    []SuspensionRule // all of them, oldest first; the last one that matches an agent decides
//	}
type AgentList = agents.List

// AgentSummary describes an agent's changes.
//
//	type AgentSummary struct {
//		Name           string
//		IsSuspended    bool
//		SavesPerSecond float64 // in the last 10 to 20 seconds
//		ByteCount      uint64 // the uncompressed size of the files that all its changes put
//		ConflictCount  uint64
//		LastSequence   uint64
//		LastPosition   uint64
//		LastTime       time.Time // by the writer's clock
//	}
type AgentSummary = agents.Summary

// SuspensionRule is the effect of one call of SuspendAgents or ResumeAgents.
//
//	type SuspensionRule struct {
//		Pattern     string
//		IsSuspended bool
//	}
type SuspensionRule = agents.Rule

// ListAgents takes a name, or a glob such as "team-*" or "*".
func (c *Client) ListAgents(ctx context.Context, pattern string) (AgentList, error) {
	return c.reader.ListAgents(ctx, agents.Pattern(pattern))
}

// SuspendAgents fences the agents that match pattern. Their opens and new changes fail with ErrAgentSuspended until ResumeAgents,
// and so do those of later agents that match. It returns their last sequences, which are published by the list's position.
// It needs an admin's token.
func (c *Client) SuspendAgents(ctx context.Context, pattern string) (AgentList, error) {
	return c.reader.SuspendAgents(ctx, agents.Pattern(pattern))
}

// ResumeAgents allows the opens of the agents that match pattern, even if a broader pattern is suspended. It needs an admin's token.
func (c *Client) ResumeAgents(ctx context.Context, pattern string) error {
	return c.reader.ResumeAgents(ctx, agents.Pattern(pattern))
}
