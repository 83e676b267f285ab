package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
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
	// With a moving tail, the sampled record may precede the backlog, so a second sample is needed.
	for saveInterval, timeout := range map[time.Duration]time.Duration{
		10 * time.Second: 10 * time.Second, 50 * time.Millisecond: 15 * time.Second,
	} {
		runSegmentFault(t, func(s *simulation, agent scriptedAgent) {
			isListed := func() bool {
				err := s.checkProblems()
				return err != nil && strings.Contains(err.Error(), "hold saves that have had no position")
			}
			saveFor := func(duration time.Duration, expectsProblem bool) {
				for end := s.now + duration; s.now < end && s.failure == nil; s.runUntil(s.now + saveInterval) {
					if isListed() && !expectsProblem {
						s.fail("the status lists a backlog while saves get positions")
					}
					agent.submitSave()
				}
			}
			// A query to a sequencer that is down must not make a cut overdue.
			followers := filterProcesses(s.listNodes(cluster.Sequencer), func(p *process) bool { return p != s.findLeader() })
			defer crashProcesses(followers[0])()
			saveFor(25*time.Second, false)
			defer s.blockReports(agent.listReplicas()...)()
			if saveFor(timeout, true); !isListed() {
				s.fail("the status does not list the open segment: %v", s.checkProblems())
			}
		})
	}
}
