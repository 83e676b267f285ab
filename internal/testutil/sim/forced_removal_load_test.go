package sim

import (
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/liveness"
)

func TestLastCopyCheckFinishesWhileAWriterReopens(t *testing.T) {
	runSegmentFault(t, func(s *simulation, agent scriptedAgent) {
		leaving := agent.listReplicas()[0]
		s.addNodes(s.newAddition(cluster.LogServer, 1), func() bool { return false }, nil)
		s.runUntil(s.now + 5*time.Second)
		leaving.crash()
		s.runUntil(s.now + 2*liveness.DownTimeout)
		request := &protocol.ControlRequest{ID: 1, Name: leaving.name, Force: true, RefusesLoss: true}
		for range 3 { // the recovery, the verification and the removal
			leader := s.findLeader()
			leader.execute(func() { leader.machine.(*sequencerMachine).RemoveNode(request, func(error) {}) })
			s.runUntil(s.now + 500*time.Millisecond)
			agent.saveDurably("after a request for a forced removal", failoverTimeout)
		}
		if !leaving.getMember().Removed {
			s.fail("%s is not removed after the recovery of its segments", leaving.name)
		}
	})
}
