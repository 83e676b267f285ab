package sim

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// maxFeedDelay allows for a switch to another resolver on a slow clock. It is below protocol.FeedLease,
// so a resolver that waits for a lost indexer until its lease ends exceeds it.
const maxFeedDelay = 700 * time.Millisecond

var (
	indexerFaults = []fault{
		func(s *simulation) func() { return failIndexers(s, s.drawGroupMembers()) },
		func(s *simulation) func() { return failIndexers(s, s.drawGroupMembers()[:1]) },
		damageSlots,
	}
	groupOperatorFaults = []fault{
		func(s *simulation) func() { return addPair(s, cluster.Indexer) },
		func(s *simulation) func() { return addPair(s, cluster.Resolver) },
		func(s *simulation) func() { return startRemoval(s.drawGroupMembers()[0]) },
		func(s *simulation) func() {
			return startRemoval(s.getNode(drawElement(s, s.newestView.ListResolvers())))
		},
	}
)

// addGroups gives a third of the scenarios more indexers, possibly resolver nodes, and faults that aim at those.
func (drawn *scenario) addGroups(s *simulation) {
	if !s.drawChance(1.0 / 3) {
		return
	}
	drawn.counts.Indexers, drawn.counts.Resolvers = drawElement(s, []int{2, 3, 4, 4, 5}), drawElement(s, []int{0, 2})
	drawn.faults, drawn.hasIndexerOutage = append(drawn.faults, drawSubset(s, indexerFaults)...), s.drawChance(0.5)
	drawn.singleFailureCount = max(drawn.singleFailureCount, drawn.counts.Resolvers)
	if drawn.hasOperator {
		selected := drawSubset(s, groupOperatorFaults)
		drawn.faults = slices.Concat(drawn.faults, selected, selected)
	}
}

// drawGroupMembers returns the members of a group that owns slots, in random order.
func (s *simulation) drawGroupMembers() (members []*process) {
	for _, id := range s.newestView.GetSlotOwner(cluster.Slot(s.random.IntN(cluster.SlotCount))).Members {
		members = append(members, s.getNode(id))
	}
	return shuffleElements(s, members)
}

// addPair aims at a handover to a node that sends heartbeats, but cannot catch up.
func addPair(s *simulation, role cluster.Role) func() {
	if len(s.newestView.ListNodes(role)) >= 5 {
		return nil
	}
	request := s.newAddition(role, 2)
	s.addNodes(request, s.haveFaultsStopped, func() {
		for _, requested := range request.Nodes {
			if added, found := s.newestView.FindNodeByName(requested.Name); found && s.drawChance(0.5) {
				s.scheduleDisturbance(s.drawDuration(200*time.Millisecond, 3*time.Second), preventCatchUp(s.getNode(added.ID)))
			}
		}
	})
	return nil
}

func preventCatchUp(p *process) func() {
	if p.role == cluster.Indexer {
		return hangSlotStore(p)
	}
	return p.simulation.blockRoutes(p.simulation.listNodes(cluster.LogServer), []*process{p}, false)
}

func hangSlotStore(p *process) func() {
	p.simulation.log("hang the slot store of %s", p.name)
	p.hangCount++
	return func() { p.hangCount-- }
}

func failIndexers(s *simulation, indexers []*process) func() {
	var undos []func()
	inject := drawElement(s, []func(*process) func(){
		func(p *process) func() { return crashProcesses(p) }, replaceDisk, pause, hangSlotStore,
	})
	for _, p := range indexers {
		undos = append(undos, inject(p))
	}
	return func() {
		for _, undo := range undos {
			undo()
		}
	}
}

func damageSlots(s *simulation) func() {
	p := s.drawGroupMembers()[0]
	s.log("damage slots of %s", p.name)
	p.execute(func() { p.machine.(*indexerMachine).feed.DiscardSlots(p.getClock(), drawSlots(s.random)) })
	return func() {} // the status needs time to reflect it
}

func (s *simulation) waitForSettledGroups() {
	s.waitUntil("settled groups", s.computeConvergenceTimeout(),
		s.checkUndisturbed, s.restoreRedundancy, s.checkProblems, s.checkSaves, s.checkNodes, s.checkSlots)
}

// injectIndexerOutage fails one indexer or a whole group of a healthy cluster. Outcomes and the
// other groups' reads must continue, and no indexer that runs may get a position late.
func (s *simulation) injectIndexerOutage() {
	s.waitForSettledGroups()
	failed, readable := s.drawGroupMembers(), cluster.AllSlots
	if group, _ := s.newestView.FindGroupOf(failed[0].address.GetNode()); group.Slots != cluster.AllSlots {
		readable = readable.Subtract(group.Slots)
	} else {
		failed = failed[:1]
	}
	undo := failIndexers(s, failed)
	s.timedIndexers = filterProcesses(s.listMembers(), func(p *process) bool { return p.role == cluster.Indexer && p.isResponsive() })
	for _, startSaves := range []func(){s.saveOnEveryLog, s.reopenEveryAgent, s.saveOnEveryLog} {
		startSaves()
		s.waitUntil("outcomes during an outage of indexers", failoverTimeout, s.checkSaves)
	}
	s.requireHeadReads(readable, "during an outage of indexers")
	s.timedIndexers = nil
	s.runUntil(s.now + maxFeedDelay)
	s.scheduleDisturbance(0, undo)
}

func (s *simulation) scheduleFeedCheck(position uint64) {
	for _, p := range s.timedIndexers {
		s.schedule(maxFeedDelay, func() {
			if reached := p.machine.(*indexerMachine).outcomes.GetPosition(); reached < position {
				s.fail("%s has the outcomes through position %d, %s after the publication of %d", p.name, reached, maxFeedDelay, position)
			}
		})
	}
}
