package sim

import (
	"errors"
	"strings"
	"testing"
	"time"
)

var backlogMutations = []mutation{
	{"a new leader hides the closed segments that wait for a cut", sequencingDirectory + "leader.go",
		"wasClosedBeforeTerm: live.Closed", "wasClosedBeforeTerm: false"},
}

// Few seeds end their faults with an election, and with a backlog that outlasts failoverTimeout.
func TestNewLeaderListsABacklog(t *testing.T) {
	runSegmentFault(t, func(s *simulation, agent scriptedAgent) {
		defer s.blockReports(agent.listReplicas()...)()
		uncut := agent.saveDurably("without reports", failoverTimeout)
		agent.client.crash()
		s.startScriptedAgent(uncut.agent)
		s.runUntil(s.now + 5*time.Second)
		previous := s.findLeader()
		defer crashProcesses(previous)()
		s.waitUntil("a new leader", failoverTimeout, func() error {
			if m, isRunning := s.findLeader().machine.(*sequencerMachine); !isRunning || !m.GetConsensus().GetLeadership().IsLeading {
				return errors.New("no sequencer leads")
			}
			return nil
		})
		if err := s.checkProblems(); err == nil || !strings.Contains(err.Error(), "hold saves that have no position yet") {
			s.fail("the status does not list the segment of %s: %v", uncut, err)
		}
	})
}
