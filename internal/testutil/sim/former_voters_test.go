package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

var formerVoterMutations = []mutation{
	{"voters on copies elect a deposed leader", sequencerDirectory + "consensus/gate_copies.go",
		"len(copies)+emptyCount > len(membership.Voters)/2", "emptyCount < 0"},
}

// Few seeds isolate the leader while it has an uncommitted view.
func TestFormerVotersCommitNoProposalOfADeposedLeader(t *testing.T) {
	runSegmentFault(t, func(s *simulation, _ scriptedAgent) {
		s.waitUntil("a clean status", s.computeConvergenceTimeout(), s.checkUndisturbed, s.checkProblems)
		leader, oldView := s.findLeader(), s.newestView
		copied := filterProcesses(s.listNodes(cluster.Sequencer), func(p *process) bool { return p != leader })
		for _, p := range copied {
			p.oldStorage, p.oldWitness = p.storage.clone(), p.witness
		}
		s.setRoleBlocks(leader, 1)
		machine := leader.machine.(*sequencerMachine)
		leader.execute(func() { machine.AddNodes(s.newAddition(cluster.Gateway, 1), func(error) {}) })
		s.runUntil(s.now + 5*time.Second)
		if len(machine.GetConsensus().ListUnappliedCommands()) == 0 {
			s.fail("%s has no uncommitted command", leader.name)
		}
		s.restartFormerVoters(slices.Concat([]*process{leader}, copied), copied, oldView)
	})
}
