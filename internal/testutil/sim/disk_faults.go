package sim

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/node"
)

func slowDisk(s *simulation) func() {
	p := drawElement(s, s.listMembers())
	s.log("slow the disk of %s", p.name)
	p.isDiskSlow = true
	return func() { p.isDiskSlow = false }
}

func fillDisk(s *simulation) func() {
	p := drawElement(s, s.listNodes(cluster.LogServer))
	storage, hasDisk := p.storage.(logStorage)
	if !hasDisk {
		return nil
	}
	s.log("fill the disk of %s", p.name)
	storage.DiskFull = true
	return func() { storage.DiskFull = false }
}

// selectDiskFaultTargets keeps losses within what the cluster tolerates: one disk of each shard, and a
// minority of the sequencers' disks. A removal without force is not a loss, whatever else happens meanwhile.
func (s *simulation) selectDiskFaultTargets() {
	for _, p := range s.nodes {
		p.mayLoseDisk = p.role == cluster.Indexer || p.role == cluster.Resolver
	}
	for _, shard := range s.newestView.Shards {
		s.getNode(drawElement(s, shard.Members[:])).mayLoseDisk = true
	}
	voters := s.newestView.ListVoters()
	targetCount := (len(voters) - 1) / 2
	if s.scenario.hasOperator { // who may shrink the group to three
		targetCount = 1
	}
	for range targetCount {
		s.getNode(drawElement(s, voters)).mayLoseDisk = true
	}
}

// drawDiskFaultTarget first moves the permission to lose a disk, if it is unused, to a random
// peer. So it also reaches the nodes that have joined since the start.
func (s *simulation) drawDiskFaultTarget() *process {
	target := drawElement(s, filterProcesses(s.nodes, func(p *process) bool { return p.mayLoseDisk }))
	peers := filterProcesses(target.listPeers(), func(p *process) bool { return !p.mayLoseDisk })
	if !target.hasLostDisk && !target.isDiskLossScheduled && len(peers) > 0 && (target.getMember().Removed || s.drawChance(0.2)) {
		target.mayLoseDisk = false
		target = drawElement(s, peers)
		target.mayLoseDisk = true
	}
	return target
}

// drawDiskFaultTargetWithPeers is for a loss at a later time. It returns the peers in random order.
func (s *simulation) drawDiskFaultTargetWithPeers() (target *process, peers []*process) {
	target = s.drawDiskFaultTarget()
	target.isDiskLossScheduled = true
	return target, shuffleElements(s, target.listPeers())
}

// replaceDisk brings p back with an empty disk, or with an old copy of its disk.
func replaceDisk(p *process) func() {
	restart := crashProcesses(p)
	p.storage, p.hasLostDisk, p.witness = nil, true, node.WitnessRecord{Origin: protocol.OriginEmpty}
	if p.oldStorage != nil && p.simulation.drawChance(0.5) {
		p.restoreOldDisk(p.simulation.drawChance(0.5))
	}
	p.simulation.log("replace the disk of %s, empty %t", p.name, p.storage == nil)
	p.resetView()
	return restart
}

func loseDisk(s *simulation) func() { return replaceDisk(s.drawDiskFaultTarget()) }

// loseDiskWhilePeerIsCutOff aims at the case in which trusting the lost disk is
// fatal: the third member lags, and the only other copy is then unreachable.
func loseDiskWhilePeerIsCutOff(s *simulation) func() {
	target, peers := s.drawDiskFaultTargetWithPeers()
	if len(peers) < 2 {
		return nil
	}
	reconnect := isolateProcess(peers[0])
	s.scheduleDisturbance(s.drawDuration(10*time.Millisecond, time.Second), func() {
		reconnect()
		if !s.isHealed {
			s.scheduleDisturbance(s.drawDuration(100*time.Millisecond, maxFaultDuration), isolateProcess(peers[1]))
			replaceDisk(target)()
		}
	})
	return nil
}

// damageRecord flips bits in a published record, on the member whose disk may fail.
func damageRecord(s *simulation) func() {
	target := s.drawDiskFaultTarget()
	if storage, isLogServer := target.storage.(logStorage); isLogServer && len(s.observer.history) > 0 {
		damaged := drawElement(s, s.observer.history)
		if storage.Damage(damaged.Segment, damaged.Sequence) {
			s.log("damage position %d on %s", damaged.Position, target.name)
			target.hasLostDisk = true
		}
	}
	return nil
}
