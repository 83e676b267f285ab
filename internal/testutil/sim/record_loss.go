package sim

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/sequencing"
)

// These faults exceed what a shard tolerates, so each takes one save out of the observer's acknowledged ones.

// loseUncutRecord empties both disks that hold a closed segment's last record. No leader may then open
// its agent, and members must be replaceable. When a holder returns, even as a draining one, the record must be published.
func loseUncutRecord(s *simulation, agent scriptedAgent) {
	replicas := agent.listReplicas()
	holder, lagging := replicas[0], replicas[2]
	restartLagging, unblockReports := crashProcesses(lagging), s.blockReports(replicas...)
	lost := agent.saveDurably("by two replicas", failoverTimeout)
	agent.client.execute(func() { agent.log.Release(agent.client.getClock()) })
	agent.waitUntil("its release", failoverTimeout, func() bool { return agent.log.GetEndReason() != 0 })
	s.observer.acknowledged = slices.DeleteFunc(slices.Clone(s.observer.acknowledged), func(other *save) bool { return other == lost })
	holderDisk := holder.storage
	for _, p := range replicas[:cluster.Quorum] {
		p.oldStorage = nil
		replaceDisk(p)()
	}
	restartLagging()
	unblockReports()
	s.waitUntil("a status with only the loss", s.computeConvergenceTimeout(), s.checkUndisturbed, s.checkOnlyLossIsListed)

	crashLeader(s)()
	successor := s.startScriptedAgent(lost.agent)
	s.runUntil(s.now + 3*time.Second)
	isCanceled := func() bool { return false }
	s.replaceNode(lagging, isCanceled, nil)
	s.waitForRemoval(lagging, "in a shard with a lost record")
	s.waitUntil("a status with only the loss", s.computeConvergenceTimeout(), s.checkUndisturbed, s.checkOnlyLossIsListed, s.checkNodes)
	if successor.log.IsWritable() {
		s.fail("%s was opened, but %s is lost", lost.agent, lost)
	}

	s.addNodes(s.newAddition(cluster.LogServer, 1), isCanceled, nil)
	s.waitUntil("a spare", s.computeConvergenceTimeout(), s.checkUndisturbed, s.checkOnlyLossIsListed)
	defer s.blockRoutes([]*process{holder}, s.listNodes(cluster.LogServer), true)()
	defer s.blockReports(holder)()
	crashProcesses(holder)()
	holder.storage, s.observer.acknowledged = holderDisk, append(s.observer.acknowledged, lost)
	s.removeNode(holder, isCanceled, nil)
	s.runUntil(s.now + maxFaultDuration)
}

func (s *simulation) checkOnlyLossIsListed() error {
	if err := s.checkProblems(); err == nil || !strings.Contains(err.Error(), "may be lost") || strings.Contains(err.Error(), "logserver-") {
		return errors.Join(errors.New("the status lists no loss, or lists a log server"), err)
	}
	return nil
}

func removeRunningReplicas(s *simulation, agent scriptedAgent) { s.saveOnRemovedReplicas(agent) }

// saveOnRemovedReplicas removes two replicas by force while they run with the writer behind a partition, and returns its next save.
// That save must end without an outcome, whether or not a later writer uses its sequence.
func (s *simulation) saveOnRemovedReplicas(agent scriptedAgent) *save {
	s.addNodes(s.newAddition(cluster.LogServer, cluster.Quorum), func() bool { return false }, nil)
	s.waitUntil("two spares", s.computeConvergenceTimeout(), s.checkUndisturbed, s.checkProblems)
	removed := agent.listReplicas()[:cluster.Quorum]
	isolated := append([]*process{agent.client}, removed...)
	others := filterProcesses(s.listProcesses(), func(p *process) bool { return !slices.Contains(isolated, p) })
	reconnect := s.blockRoutes(isolated, others, true)
	for _, p := range removed {
		p.hasLostDisk = true
		isRemoved := func() bool { return p.getMember().Removed }
		s.repeatCommand((*sequencing.Machine).RemoveNode, &protocol.ControlRequest{Name: p.name, Force: true}, isRemoved, nil)
		s.waitForRemoval(p, "by force")
	}
	lost := agent.submitSave()
	lost.isLost = true
	if s.runUntil(s.now + 3*time.Second); s.drawChance(0.5) {
		s.openScriptedAgent(lost.agent)
	}
	reconnect()
	agent.waitForOutcome(lost)
	return lost
}
