package sim

import (
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

var delayedRejoinMutations = []mutation{
	{"a delayed query of a voter's predecessor blocks that voter", sequencerDirectory + "takeover/high_water_marks.go",
		"if slices.ContainsFunc(message.Incarnations, isFencedProcess) {", "if slices.ContainsFunc(message.Incarnations[:0], isFencedProcess) {"},
}

func TestDelayedQueryOfAnEarlierProcessBlocksNoVoter(t *testing.T) {
	runOnIdleCluster(t, func(s *simulation) {
		s.waitUntil("a clean status", s.computeConvergenceTimeout(), s.checkUndisturbed, s.checkProblems)
		voters := s.listNodes(cluster.Sequencer)
		delayed := &protocol.QueryGate{Nonce: 1, Process: 1, Applied: protocol.CommitPoint{TermID: 1, CommandCount: 1}}
		voters[0].execute(func() { voters[0].Send(protocol.AddressOf(voters[1].getMember().ID), delayed) })
		s.runUntil(s.now + time.Second)
		isolateProcess(voters[2])
		s.runUntil(s.now + time.Second)
		s.commitTag("without-the-third-voter", 0)
	})
}
