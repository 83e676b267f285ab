package protocol

import (
	"github.com/civet-labs/cutlog/internal/model/agents"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// The calls that list and suspend agents. The leader serves the first three, which take a pattern as Name.
var (
	SuspendAgents  = defineCall[ControlRequest, Empty](190, "SuspendAgents", getControlProfile)
	ResumeAgents   = defineCall[ControlRequest, Empty](191, "ResumeAgents", getControlProfile)
	GetSuspensions = defineCall[ControlRequest, Suspensions](192, "GetSuspensions", getControlProfile)
	// ListAgents goes to an indexer, which passes it to a resolver as ReadAgentPage.
	ListAgents    = defineCall[AgentQuery, AgentPage](193, "ListAgents", getPageProfile)
	ReadAgentPage = defineCall[AgentQuery, AgentPage](194, "ReadAgentPage", getPageProfile)
)

// Suspensions is the result of a linearizable read.
type Suspensions struct {
	Rules agents.Rules
	// Position is the head.
	Position uint64
	// UnfinishedAgent, unless empty, matches the request's pattern, is fenced, and has a segment that is open or not fully cut.
	UnfinishedAgent string
}

// Code implements codec.Value.
func (s *Suspensions) Code(c *codec.Coder) {
	s.Rules.Code(c)
	c.Position(&s.Position)
	c.String(&s.UnfinishedAgent)
}

// AgentQuery asks for the agents that match Pattern, from the log First on, at MinPosition or later.
type AgentQuery struct {
	Pattern     agents.Pattern
	First       LogID
	MinPosition uint64
}

// Code implements codec.Value.
func (q *AgentQuery) Code(c *codec.Coder) {
	c.String((*string)(&q.Pattern))
	codec.Uint(c, &q.First)
	codec.Uint(c, &q.MinPosition)
}

// AgentActivity is an agent with its last change.
type AgentActivity struct {
	Agent              string
	Sequence, Position uint64
	agents.Activity
}

// Code implements codec.Value.
func (a *AgentActivity) Code(c *codec.Coder) {
	c.String(&a.Agent)
	codec.Uint(c, &a.Sequence)
	c.Position(&a.Position)
	a.Activity.Code(c)
}

// AgentPage responds to AgentQuery. Next is the First of the next page, or 0.
type AgentPage struct {
	Agents []AgentActivity
	Next   LogID
}

// Code implements codec.Value.
func (p *AgentPage) Code(c *codec.Coder) {
	codec.Values(c, &p.Agents)
	codec.Uint(c, &p.Next)
}
