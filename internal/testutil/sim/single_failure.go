package sim

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// failoverTimeout bounds each wait while a single failure lasts.
const failoverTimeout = 15 * time.Second

// singleFailures each affect one node, wholly or in part, so the others always offer a healthy route.
var singleFailures = []func(*process) (undo func()){
	func(p *process) func() { return crashProcesses(p) }, replaceDisk, pause, partitionFromRoles, partitionFromRoles,
}

// injectSingleFailure checks the truth of the status. As soon as it lists no problem, one node fails,
// and opens, saves, outcomes, head reads and that node's replacement must complete while the failure lasts.
func (s *simulation) injectSingleFailure() {
	s.waitUntil("a status without problems", s.computeConvergenceTimeout(), s.checkUndisturbed, s.restoreRedundancy, s.checkProblems)
	for _, p := range s.nodes {
		p.hasLostDisk = false
	}
	s.observer.checkEveryCopyCount("while the status lists no problem")
	failed := drawElement(s, []*process{
		s.findLeader(), drawElement(s, s.listMembers()), s.getNode(drawElement(s, s.newestView.ListNodes(cluster.LogServer))),
	})
	inject := drawElement(s, singleFailures)
	if s.scenario.counts.Resolvers > 0 && s.drawChance(0.1) { // cuts then continue, and only head reads show the partition
		failed = s.findLeader()
		inject = func(p *process) func() {
			return s.blockRoutes([]*process{p}, s.listNodes(cluster.Indexer), s.drawChance(0.5))
		}
	}
	if s.scenario.callers.httpCount > 0 && s.drawChance(0.1) { // the other gateways then still hear from it
		failed = s.getNode(drawElement(s, s.newestView.ListNodes(cluster.Gateway)))
		inject = func(p *process) func() { return s.blockRoutes([]*process{p}, s.listNodes(cluster.LogServer), true) }
	}
	s.log("single failure of %s", failed.name)
	s.failedNode = failed
	undos := []func(){inject(failed)}
	if failed.role == cluster.Aggregator && s.drawChance(0.5) { // log servers can also report to the resolvers
		for _, peer := range failed.listPeers() {
			undos = append(undos, inject(peer))
		}
	}
	// A short failure with no saves, such as a restart, leaves idle agents' segments degraded for the next one.
	if s.drawChance(0.6) {
		s.requireAvailability("while " + failed.name + " has failed")
	} else {
		s.runUntil(s.now + s.drawDuration(minFaultDuration, time.Second))
	}
	s.failedNode = nil
	for _, undo := range undos {
		s.scheduleDisturbance(0, undo)
	}
}

func (s *simulation) requireAvailability(condition string) {
	failed := s.failedNode
	if s.drawChance(0.5) {
		s.saveOnEveryLog()
	}
	s.saveAsEveryCaller()
	s.waitUntil("saves "+condition, failoverTimeout, s.checkSaves)
	s.reopenEveryAgent()
	s.waitUntil("opens "+condition, failoverTimeout, s.checkSaves)
	s.requireHeadReads(cluster.AllSlots, condition)
	s.requireCheckpoint(condition)
	if s.scenario.hasOperator && failed.machine == nil && s.drawChance(0.5) {
		s.replaceNode(failed, func() bool { return false }, nil)
		s.waitForRemoval(failed, condition)
	}
}
