package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/sequencing"
)

// These sequences leave a record on one disk only.

// loseSegmentEnd closes the agent's segment at a record that replicas[2] lacks, empties replicas[1], and lets loseCopy
// take the copy of replicas[0]. The records since blockReports stay uncut. The observer omits them until restoreSaves.
func (s *simulation) loseSegmentEnd(agent scriptedAgent, replicas []*process, loseCopy func(*save)) (restoreSaves func()) {
	defer s.blockReports(replicas...)()
	restart := crashProcesses(replicas[2])
	lost := agent.saveDurably("by two replicas", failoverTimeout)
	agent.client.execute(func() { agent.log.Release(agent.client.getClock()) })
	agent.waitUntil("its release", failoverTimeout, func() bool { return agent.log.GetEndReason() != 0 })
	acknowledged := s.observer.acknowledged
	s.observer.acknowledged = slices.DeleteFunc(slices.Clone(acknowledged), func(other *save) bool { return other.position == 0 })
	emptyDisk(replicas[1])
	loseCopy(lost)
	restart()
	s.waitUntil("a status with only the loss", s.computeConvergenceTimeout(), s.checkUndisturbed, s.checkOnlyLossIsListed)
	return func() { s.observer.acknowledged = acknowledged }
}

func emptyDisk(p *process) {
	p.oldStorage = nil
	replaceDisk(p)()
}

// requireNoRemoval adds a spare, and requests the removal of p without consent to a loss.
func (s *simulation) requireNoRemoval(p *process, isForced bool) {
	deadline := s.now + 30*time.Second
	hasExpired := func() bool { return s.now >= deadline }
	s.addNodes(s.newAddition(cluster.LogServer, 1), hasExpired, nil)
	request := &protocol.ControlRequest{Name: p.name, Force: isForced, RefusesLoss: isForced}
	s.repeatCommand((*sequencing.Machine).RemoveNode, request, hasExpired, nil)
	if s.runUntil(deadline); p.getMember().Removed {
		s.fail("%s was removed with the last copy of an acknowledged record", p.name)
	}
}

func TestLastCopyBeforeALostRecordIsNotDrained(t *testing.T) {
	runSegmentFault(t, func(s *simulation, agent scriptedAgent) {
		replicas := agent.listReplicas()
		holder, holderDisk := replicas[0], replicas[0].storage
		defer s.blockReports(replicas...)()
		agent.saveDurably("by three replicas", failoverTimeout)
		s.runUntil(s.now + time.Second)
		defer s.loseSegmentEnd(agent, replicas, func(*save) { emptyDisk(holder) })()
		s.requireNoRemoval(replicas[2], false)
		defer crashProcesses(holder)()
		holder.storage = holderDisk
	})
}

func TestLastCopyOfALostRecordIsNotRemovedWhileItsServerIsDown(t *testing.T) {
	for _, isForced := range []bool{false, true} {
		runSegmentFault(t, func(s *simulation, agent scriptedAgent) {
			replicas := agent.listReplicas()
			holder, holderDisk := replicas[0], replicas[0].storage
			defer s.loseSegmentEnd(agent, replicas, func(*save) { emptyDisk(holder) })()
			defer crashProcesses(holder)()
			holder.storage = holderDisk
			s.requireNoRemoval(holder, isForced)
		})
	}
}

func TestLastCopyThatIsDamagedBlocksNoDrain(t *testing.T) {
	runSegmentFault(t, func(s *simulation, agent scriptedAgent) {
		replicas := agent.listReplicas()
		damaged, holder, holderDisk := replicas[0], replicas[1], replicas[1].storage
		defer s.blockReports(damaged)()
		defer s.loseSegmentEnd(agent, replicas, func(lost *save) {
			damaged.hasLostDisk = damaged.storage.(logStorage).Damage(lost.segment, lost.sequence)
		})()
		s.replaceNode(damaged, func() bool { return false }, nil)
		s.waitForRemoval(damaged, "with a damaged lost record")
		defer crashProcesses(holder)()
		holder.storage = holderDisk
	})
}

func TestLastCopyInAnOpenSegmentIsNotRemovedByForce(t *testing.T) {
	runSegmentFault(t, func(s *simulation, agent scriptedAgent) {
		replicas := agent.listReplicas()
		damaged, lagging, holder := replicas[0], replicas[1], replicas[2]
		defer s.blockReports(replicas...)()
		defer s.blockRoutes([]*process{lagging}, []*process{damaged, holder, agent.client}, true)()
		saved := agent.saveDurably("by two replicas", failoverTimeout)
		damaged.hasLostDisk = damaged.storage.(logStorage).Damage(saved.segment, saved.sequence)
		defer crashProcesses(holder)()
		agent.client.crash()
		s.requireNoRemoval(holder, true)
	})
}

func TestLastCopyInAClosedSegmentIsNotRemovedByForce(t *testing.T) {
	runSegmentFault(t, func(s *simulation, agent scriptedAgent) {
		replicas := agent.listReplicas()
		damaged := agent.submitSave()
		agent.waitForOutcome(damaged)
		agent.waitForOutcome(agent.submitSave())
		agent.client.execute(func() { agent.log.Release(agent.client.getClock()) })
		s.runUntil(s.now + 5*time.Second)
		defer crashProcesses(replicas[2])()
		for _, p := range replicas[:2] { // nothing reads the record, so health omits the damage
			p.hasLostDisk = p.storage.(logStorage).Damage(damaged.segment, damaged.sequence)
		}
		s.requireNoRemoval(replicas[2], true)
	})
}

func TestLastCopyOfAFrozenEndDelaysNoEarlierRecord(t *testing.T) {
	runSegmentFault(t, func(s *simulation, agent scriptedAgent) {
		shared := len(s.observer.acknowledged)
		if freezeSegmentWithoutFill(s, agent); s.failure == nil && s.observer.acknowledged[shared].position == 0 {
			s.fail("two running replicas hold %s, but it has no position", s.observer.acknowledged[shared])
		}
	})
}

func TestLastCopyThatFitsOnNoReachablePeerIsNotStoredAgain(t *testing.T) {
	runSegmentFault(t, func(s *simulation, agent scriptedAgent) {
		replicas, first := agent.listReplicas(), agent.log.GetSegmentID()
		defer refuseRecordsOn(replicas[2], true)()
		defer s.blockRoutes(replicas[1:2], []*process{replicas[0], agent.client}, true)()
		submitted := agent.submitSave()
		if s.runUntil(s.now + 30*time.Second); agent.log.GetSegmentID() != first {
			s.fail("%s fits on one reachable disk, but moved from segment %d to %d", submitted, first, agent.log.GetSegmentID())
		}
	})
}
