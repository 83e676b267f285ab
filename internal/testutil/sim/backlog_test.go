package sim

import (
	"errors"
	"strings"
	"testing"
	"time"
)

var backlogMutations = []mutation{
	{"a new leader hides the closed segments that wait for a cut", sequencerDirectory + "segments/controller.go",
		"wasClosedBeforeTerm = true", "wasClosedBeforeTerm = false"},
	{"a log server hides the open segments that wait for a cut", "server/logserver/replica/overdue.go", "s.awaited.queryCount++", ""},
	{"a log server does not query the cut of a tail that moves", "server/logserver/replica/overdue.go", "return isQueryDue", "return false"},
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
func TestStatusListsABacklogOfAnOpenSegment(t *testing.T) {
	for _, saveInterval := range []time.Duration{50 * time.Millisecond, 10 * time.Second} {
		runSegmentFault(t, func(s *simulation, agent scriptedAgent) {
			saveFor := func(duration time.Duration, expectsProblem bool) {
				for end := s.now + duration; s.now < end && s.failure == nil; s.runUntil(s.now + saveInterval) {
					if err := s.checkProblems(); err != nil && !expectsProblem {
						s.fail("the status lists a problem while saves get positions: %v", err)
					}
					agent.submitSave()
				}
			}
			saveFor(10*time.Second, false)
			defer s.blockReports(agent.listReplicas()...)()
			saveFor(20*time.Second, true)
			if err := s.checkProblems(); err == nil || !strings.Contains(err.Error(), "hold saves that have had no position") {
				s.fail("the status does not list the open segment: %v", err)
			}
		})
	}
}
