package sim

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	minVoterCount = 3
	// A leader cannot consider a node down before minDownTime without its heartbeat.
	minDownTime = time.Second
)

func (m *sequencerMachine) Step(now time.Duration, from protocol.Address, message protocol.Message) {
	if _, isHeartbeat := message.(*protocol.Heartbeat); isHeartbeat {
		m.heartbeatTimes[from.GetNode()] = now
	}
	m.Machine.Step(now, from, message)
}

func (m *sequencerMachine) Tick(now time.Duration) {
	m.checkVoterRemoval(now)
	m.Machine.Tick(now)
}

// checkVoterRemoval requires that only the removal of a voter that is down leaves fewer than minVoterCount.
func (m *sequencerMachine) checkVoterRemoval(now time.Duration) {
	s, previous, drains := m.process.simulation, m.previousVoters, m.GetView().Drains
	if m.previousVoters = nil; !m.GetConsensus().GetLeadership().IsLeading || len(drains)+len(previous) == 0 {
		return
	}
	voters := m.GetConsensus().GetStatus().Membership.Voters
	for _, id := range previous {
		if p := s.getNode(id); len(voters) < minVoterCount && !slices.Contains(voters, id) && !p.wasSilentWhileDraining {
			s.fail("%s is running, but has left only the voters %v", p.name, voters)
		}
	}
	for _, drain := range drains {
		if m.previousVoters = slices.Clone(voters); now-m.heartbeatTimes[drain.Node] >= minDownTime {
			s.getNode(drain.Node).wasSilentWhileDraining = true
		}
	}
}
