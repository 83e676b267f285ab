package sim

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// repairFaults each begin at a clean status. They require what the repair promises during the failure, and then end it.
var repairFaults = []func(*simulation){
	injectZoneLoss, injectZoneLoss, injectMachineLoss, injectMachineLoss, injectIdleNodeLoss,
	injectFullDisk, injectGroupLoss, injectSoleSurvivor, injectFlapping,
}

// runWithRepair is Run for a cluster of three zones, in which no operator removes or moves anything.
func runWithRepair(seed uint64, trace io.Writer) (Summary, error) {
	return runSeed(seed, trace, func(s *simulation) {
		s.scenario = drawRepairScenario(s)
		s.runFaultPhases()
		for range 3 {
			if s.waitForCleanStatus(); s.failure == nil {
				drawElement(s, repairFaults)(s)
			}
		}
		s.waitForCleanStatus()
		s.waitUntil("convergence after the repairs", s.computeConvergenceTimeout(), s.checkSaves, s.checkNodes, s.checkSlots, s.checkContents,
			s.checkShardCount)
	})
}

func drawRepairScenario(s *simulation) scenario {
	drawn := drawScenario(s)
	drawn.faults = slices.Concat(drawSubset(s, slices.Concat(allFaults, indexerFaults)), zoneFaults, zoneFaults)
	drawn.hasOperator, drawn.hasStaleNodes, drawn.hasIndexerOutage, drawn.singleFailureCount = false, false, false, 0
	drawn.replaceAfter, drawn.limits.sequencer.ConcurrentMoves = s.drawDuration(time.Second, 4*time.Second), drawElement(s, []int{0, 1})
	drawn.limits.logServer.BackfillBytesPerSecond = drawElement(s, []int{0, 50_000})
	counts := &drawn.counts
	counts.Zones, counts.Gateways = cluster.MinZoneCount, 2+s.random.IntN(2)
	counts.Indexers, counts.Resolvers = 2+s.random.IntN(5), drawElement(s, []int{0, 2})
	counts.SpareLogServers, counts.SpareSequencers, counts.SpareIndexers = s.random.IntN(4), s.random.IntN(3), s.random.IntN(3)
	counts.SpareResolvers, counts.SpareAggregators = s.random.IntN(counts.Resolvers/2+1), s.random.IntN(counts.Aggregators/2+1)
	if s.drawChance(0.4) {
		if drawn.addArchive(s); s.drawChance(0.5) { // a shard can then be retired
			counts.LogServers, counts.SpareLogServers = 2*cluster.ReplicaCount, 0
		}
	}
	return drawn
}

// checkShardCount requires a new shard for each retired one.
func (s *simulation) checkShardCount() error {
	spares := filterProcesses(s.listMembers(), func(p *process) bool { return p.role == cluster.LogServer && p.getMember().Spare })
	zones := map[string]bool{}
	for _, p := range spares {
		zones[p.zone] = true
	}
	if count := len(s.newestView.Shards); count < len(s.initialView.Shards) && len(zones) == cluster.MinZoneCount {
		return fmt.Errorf("the cluster has %d shards, and %d spares", count, len(spares))
	}
	return nil
}

func (s *simulation) waitForCleanStatus() {
	s.waitUntil("a clean status without an operator", s.computeConvergenceTimeout()+s.scenario.replaceAfter<<5,
		s.checkUndisturbed, s.checkProblems, s.checkSaves)
	for _, p := range s.nodes {
		p.hasLostDisk = false
	}
	s.observer.checkEveryCopyCount("while the status lists no problem")
}

func (s *simulation) requireService(condition string) {
	s.saveOnEveryLog()
	s.waitUntil("saves "+condition, failoverTimeout, s.checkSaves)
	s.reopenEveryAgent()
	s.waitUntil("opens "+condition, failoverTimeout, s.checkSaves)
	s.requireHeadReads(cluster.AllSlots, condition)
}

// injectZoneLoss checks the truth of the status, before and after the spares have taken over.
func injectZoneLoss(s *simulation) {
	undo := drawElement(s, zoneFaults)(s)
	s.requireService("without a zone")
	if s.drawChance(0.7) {
		s.runUntil(s.now + 3*s.scenario.replaceAfter + 2*time.Second)
		s.requireService("long after the loss of a zone")
	}
	s.scheduleDisturbance(0, undo)
}

// listServingNodes returns the members that a spare can replace.
func (s *simulation) listServingNodes() []*process {
	return filterProcesses(s.listMembers(), func(p *process) bool { return p.role != cluster.Gateway && !p.getMember().Spare })
}

// addSpareFor adds a new, empty machine in the zone of p.
func (s *simulation) addSpareFor(p *process) {
	request := s.newAddition(p.role, 1)
	request.Nodes[0].Zone, request.Nodes[0].Spare = p.zone, true
	s.addNodes(request, func() bool { return false }, nil)
}

// injectMachineLoss destroys a node for good. The new machine joins before or after its replacement.
func injectMachineLoss(s *simulation) {
	lost := drawElement(s, []*process{drawElement(s, s.listServingNodes()), s.getNode(drawElement(s, s.newestView.Shards).Members[0])})
	lost.destroy()
	s.requireService("without " + lost.name)
	if lost.role == cluster.Indexer && len(lost.listPeers()) >= 2 && s.drawChance(0.5) {
		s.waitUntil("redundant groups without a spare", s.computeConvergenceTimeout(), func() error {
			for _, group := range s.newestView.Groups {
				if !group.Slots.IsEmpty() && len(slices.DeleteFunc(slices.Clone(group.Members), lost.hasID)) < 2 {
					return fmt.Errorf("group %d has the members %v", group.ID, group.Members)
				}
			}
			return nil
		})
	}
	hasSpare := slices.ContainsFunc(s.listMembers(), func(p *process) bool { return p.role == lost.role && p.getMember().Spare })
	if lost.role == cluster.LogServer && !hasSpare && s.scenario.archive.url != "" && len(s.newestView.Shards) > 1 {
		s.waitForRemoval(lost, "of a shard without a spare")
		// A node that was rejoining may have replaced it instead, in another zone.
		if _, remains := s.newestView.FindShard(lost.shard); !remains {
			s.waitForCleanStatus()
			s.requireService("after the retirement of a shard")
		}
	}
	s.addSpareFor(lost)
	s.waitForRemoval(lost, "of a destroyed machine")
}

// injectIdleNodeLoss destroys a spare, or one of three gateways. The status must become clean without a new machine.
func injectIdleNodeLoss(s *simulation) {
	hasSurplusGateway := len(s.newestView.ListNodes(cluster.Gateway)) > cluster.MinGroupHostCount
	idle := filterProcesses(s.listMembers(), func(p *process) bool {
		return p.getMember().Spare || p.role == cluster.Gateway && hasSurplusGateway
	})
	if len(idle) > 0 {
		lost := drawElement(s, idle)
		lost.destroy()
		s.waitForRemoval(lost, "of a node without a duty")
	}
}

func (p *process) hasID(id cluster.NodeID) bool { return p.address.GetNode() == id }

func injectFullDisk(s *simulation) {
	full := drawElement(s, filterProcesses(s.listServingNodes(), func(p *process) bool {
		return p.role != cluster.LogServer && p.role != cluster.Aggregator
	}))
	s.log("the disk of %s is nearly full", full.name)
	full.isDiskNearlyFull = true
	s.addSpareFor(full)
	s.waitForRemoval(full, "of a full disk")
}

// injectGroupLoss requires that spares, or else the other groups, take the slots of a group that is down.
func injectGroupLoss(s *simulation) {
	s.waitUntil("settled groups", s.computeConvergenceTimeout(), s.checkSlots)
	members := s.drawGroupMembers()
	if len(members) == len(s.newestView.ListNodes(cluster.Indexer)) {
		return
	}
	restart := crashProcesses(members...)
	s.waitUntil("new owners of a group's slots", s.computeConvergenceTimeout(), func() error {
		for _, group := range s.newestView.Groups {
			if !group.Slots.IsEmpty() && !slices.ContainsFunc(group.Members, func(id cluster.NodeID) bool { return s.getNode(id).machine != nil }) {
				return errors.Join(fmt.Errorf("group %d has no running member", group.ID), s.checkProblems())
			}
		}
		return nil
	})
	s.requireService("without a group")
	s.scheduleDisturbance(0, restart)
}

// injectSoleSurvivor stops two members of a shard, which alone may have acknowledged the last saves.
// Spares must copy the survivor's published records, and those saves must be published when the two return.
func injectSoleSurvivor(s *simulation) {
	shard := drawElement(s, s.newestView.Shards)
	members := shuffleElements(s, filterProcesses(s.nodes, func(p *process) bool { return slices.ContainsFunc(shard.Members[:], p.hasID) }))
	survivor, failed := members[0], members[1:]
	for _, p := range failed {
		s.addSpareFor(p)
	}
	s.waitForCleanStatus()
	s.waitUntil("three copies", s.computeConvergenceTimeout(), s.checkNodes)
	publishedCount, reconnect := len(s.observer.history), []func(){}
	if s.drawChance(0.5) {
		reconnect = append(reconnect, isolateProcess(survivor), cutOffFromServers(failed[0]), cutOffFromServers(failed[1]))
		s.saveOnEveryLog()
		s.runUntil(s.now + 100*time.Millisecond)
	}
	restart := crashProcesses(failed...)
	for _, undo := range reconnect {
		undo()
	}
	s.waitUntil("copies of a sole survivor", s.computeConvergenceTimeout(), func() error {
		return s.checkSpareCopies(shard.ID, s.observer.history[:publishedCount])
	})
	s.runUntil(s.now + s.drawDuration(time.Millisecond, 5*time.Second))
	s.scheduleDisturbance(0, restart)
}

// checkSpareCopies requires that three running members hold the shard's records among published.
func (s *simulation) checkSpareCopies(id cluster.ShardID, published []publishedChange) error {
	shard, _ := s.newestView.FindShard(id)
	for _, member := range shard.Members {
		p := s.getNode(member)
		if p.machine == nil {
			return errors.Join(fmt.Errorf("%s is still a member", p.name), s.checkProblems())
		}
		for _, change := range published {
			isHeld := p.storage.(logStorage).holdsRecord(change.Segment, change.Sequence) || s.checkpoints.coversPosition(change.Position)
			if change.Shard == id && !isHeld {
				return fmt.Errorf("%s lacks position %d", p.name, change.Position)
			}
		}
	}
	return nil
}

// injectFlapping stops and starts one log server, each time for longer than ReplaceAfter.
func injectFlapping(s *simulation) {
	const cycleCount, maxReplacementCount = 8, 4
	name := s.getNode(drawElement(s, s.newestView.Shards).Members[s.random.IntN(cluster.ReplicaCount)]).name
	findNewest := func() *process {
		member, _ := s.newestView.FindNodeByName(name)
		return s.getNode(member.ID)
	}
	// A new leader has not seen the earlier failures.
	leader, replaced := s.findLeader(), map[*process]bool{} // a slow drain can last for two cycles
	for range cycleCount {
		flapping := findNewest()
		restart := crashProcesses(flapping)
		s.runUntil(s.now + 2*s.scenario.replaceAfter + 3*time.Second)
		if flapping.shard != 0 && s.newestView.IsReplaced(flapping.address.GetNode()) {
			replaced[flapping] = true
		}
		restart()
		s.saveOnEveryLog()
		s.runUntil(s.now + 2*s.scenario.replaceAfter + 3*time.Second)
	}
	if len(replaced) > maxReplacementCount && s.findLeader() == leader {
		s.fail("%s was replaced %d times in %d cycles", name, len(replaced), cycleCount)
	}
}
