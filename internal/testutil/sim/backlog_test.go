package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

var backlogMutations = []mutation{
	{"a new leader hides the closed segments that wait for a cut", sequencerDirectory + "segments/controller.go",
		"wasClosedBeforeTerm = true", "wasClosedBeforeTerm = false"},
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

// The blocked reports stand in for slow fetches of headers. A real log server would list the broken link.
func TestKnownIssueStatusOmitsUncutSavesOfAnOpenSegment(t *testing.T) {
	var problems error
	runSegmentFault(t, func(s *simulation, agent scriptedAgent) {
		defer s.blockReports(agent.listReplicas()...)()
		uncut := agent.saveDurably("without reports", failoverTimeout)
		s.runUntil(s.now + 10*time.Second)
		if problems = s.checkProblems(); uncut.position != 0 {
			s.fail("%s has a position without reports", uncut)
		}
	})
	knownissue.ExpectFailure(t, problems != nil, "the status lists the save that has had no position for 10 s", "no problem")
}
