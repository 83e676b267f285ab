package sequencing

import (
	"github.com/civet-labs/cutlog/internal/model/agents"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// SuspendAgents fences the agents that match request.Name, and refuses their opens. It does not wait for their segments.
func (m *Machine) SuspendAgents(request *protocol.ControlRequest, done func(error)) {
	rule := agents.Rule{Pattern: agents.Pattern(request.Name), IsSuspended: true}
	m.addRule(request, rule, func(err error) {
		if err == nil {
			m.leader.segments.Recoverer.RecoverSuspendedSegments(rule.Pattern)
		}
		done(err)
	})
}

// ResumeAgents allows the opens of the agents that match request.Name.
func (m *Machine) ResumeAgents(request *protocol.ControlRequest, done func(error)) {
	m.addRule(request, agents.Rule{Pattern: agents.Pattern(request.Name)}, done)
}

func (m *Machine) addRule(request *protocol.ControlRequest, rule agents.Rule, done func(error)) {
	m.submitRequest(request, done, func(*leader) (*state.Command, error) {
		return &state.Command{Kind: state.CommandAddRule, Rule: rule}, rule.Pattern.Validate()
	})
}

// GetSuspensions serves protocol.GetSuspensions.
func (m *Machine) GetSuspensions(request *protocol.ControlRequest, done func(*protocol.Suspensions, error)) {
	pattern := agents.Pattern(request.Name)
	if err := pattern.Validate(); err != nil && pattern != "" {
		done(nil, err)
		return
	}
	m.ReadIndex(func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(m.env.State.DescribeSuspensions(pattern), nil)
	})
}
