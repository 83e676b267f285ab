package sim

import (
	"cmp"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// A segmentFault is a sequence of faults around one agent's segment, which random faults rarely produce. It ends them before it returns.
type segmentFault func(*simulation, scriptedAgent)

var segmentFaults = []segmentFault{
	loseUncutRecord, removeRunningReplicas, freezeSegmentWithoutFill, refuseRecordOnTwoDisks, pauseWriter, hangShardDisks,
}

// injectSegmentFault needs a scenario without automatic replacement, which would remove the nodes that a sequence isolates.
func (s *simulation) injectSegmentFault(inject segmentFault) {
	s.waitUntil("a clean status", s.computeConvergenceTimeout(), s.checkUndisturbed, s.checkProblems)
	agent := s.openScriptedAgent("scripted")
	s.waitUntil("three copies of its save", s.computeConvergenceTimeout(), s.checkNodes)
	if s.failure != nil {
		return
	}
	inject(s, agent)
	s.waitUntil("convergence after a sequence of faults", s.computeConvergenceTimeout(), s.checkSaves, s.checkProblems, s.checkNodes)
	s.openScriptedAgent(agent.log.GetAgent())
}

// freezeSegmentWithoutFill leaves the last acknowledged record on one running replica, which only the writer and the leader hear from.
// The writer must roll, and a request for the record before it must not stop other agents' outcomes.
func freezeSegmentWithoutFill(s *simulation, agent scriptedAgent) {
	replicas := agent.listReplicas()
	holder, dead, restarted := replicas[0], replicas[1], replicas[2]
	unblockRequests := s.blockRoutes(s.listResolvingNodes(), s.listNodes(cluster.Sequencer), false)
	agent.saveDurably("without cuts", failoverTimeout)
	s.runUntil(s.now + time.Second)
	restart, unblockReports := crashProcesses(restarted), s.blockReports(holder, dead)
	agent.saveDurably("by two replicas", failoverTimeout)
	defer crashProcesses(dead)()
	defer separateLogServers(s)()
	restart()
	s.runUntil(s.now + maxFaultDuration)
	agent.saveDurably("after a freeze", failoverTimeout)

	defer s.blockRoutes(s.listResolvingNodes(), []*process{holder}, false)()
	unblockReports()
	unblockRequests()
	s.runUntil(s.now + 2*time.Second)
	s.openScriptedAgent("bystander")
}

// refuseRecordOnTwoDisks requires that a record which no shard can store gets no further segments.
func refuseRecordOnTwoDisks(s *simulation, agent scriptedAgent) {
	for _, shard := range s.newestView.Shards {
		for _, member := range shuffleElements(s, shard.Members[:])[:cluster.Quorum] {
			defer refuseRecordsOn(s.getNode(member), true)()
		}
	}
	submitted := agent.submitSave()
	s.runUntil(s.now + 2*time.Second)
	last := agent.log.GetSegmentID()
	if s.runUntil(s.now + 5*time.Second); agent.log.GetSegmentID() != last {
		s.fail("%s fits on no two disks, but got segment %d after segment %d", submitted, agent.log.GetSegmentID(), last)
	}
}

// pauseWriter requires an acknowledgement without the sequencers, after a pause that exceeds the abandonment timeout.
func pauseWriter(s *simulation, agent scriptedAgent) {
	resume := pause(agent.client)
	s.runUntil(s.now + cmp.Or(s.scenario.limits.logServer.AbandonmentTimeout, time.Minute) + maxFaultDuration)
	defer crashProcesses(s.listNodes(cluster.Sequencer)...)()
	resume()
	agent.saveDurably("after a pause, without the sequencers", failoverTimeout)
}

// hangShardDisks requires that a writer leaves a shard that does not flush after one base timeout, even after an earlier slow flush.
func hangShardDisks(s *simulation, agent scriptedAgent) {
	// The writer's first timeout is 3 s, and its second 12 s, on a clock that is up to a quarter off.
	const moveTimeout = 8 * time.Second
	if len(s.newestView.Shards) == 1 {
		return
	}
	if s.drawChance(0.5) {
		s.schedule(maxFaultDuration, hangFlushes(s.listNodes(cluster.LogServer)))
		agent.saveDurably("after a slow flush", failoverTimeout)
		agent.waitForOutcome(agent.submitSave())
	}
	defer hangFlushes(agent.listReplicas())()
	agent.saveDurably("from another shard", moveTimeout)
}

func hangFlushes(servers []*process) (undo func()) {
	addCount := func(count int) {
		for _, p := range servers {
			p.simulation.log("add %d to the hangs of %s", count, p.name)
			p.hangCount += count
		}
	}
	addCount(1)
	return func() { addCount(-1) }
}

// resetClientConnections tells the log servers that a client's connections have ended, so its idle segments may be abandoned.
func resetClientConnections(s *simulation) func() {
	client := drawElement(s, s.clients)
	s.log("reset the connections of %s", client.name)
	for _, server := range s.listNodes(cluster.LogServer) {
		server.execute(func() { server.machine.HandleDisconnect(server.getClock(), client.address) })
	}
	return nil
}
