package sim

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

const (
	minFaultDuration = 5 * time.Millisecond
	maxFaultDuration = 8 * time.Second
)

// A fault starts when it is called, and returns how to end it.
type fault func(s *simulation) (undo func())

var allFaults = []fault{
	crashNode, crashNode, crashLeader, crashRole, crashEveryNode, pauseProcess, pauseLeader, replaceClient,
	partitionProcesses, partitionProcesses, cutOneRoute, degradeNetwork,
	slowDisk, fillDisk, loseDisk, loseDisk, loseDiskWhilePeerIsCutOff, damageRecord,
}

// injectFaults starts a fault, and schedules its end and the next one.
func (s *simulation) injectFaults() {
	if s.isHealed {
		return
	}
	for _, p := range s.nodes {
		if p.mayLoseDisk && p.storage != nil && s.drawChance(0.2) {
			p.oldStorage = p.storage.clone()
		}
	}
	if undo := drawElement(s, s.scenario.faults)(s); undo != nil {
		s.schedule(min(s.drawDuration(minFaultDuration, maxFaultDuration), s.scenario.faultPeriod-s.now), undo)
	}
	s.schedule(s.drawDuration(s.scenario.faultGap/20, s.scenario.faultGap), s.injectFaults)
}

func (s *simulation) listNodes(role cluster.Role) []*process {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(p *process) bool { return p.role != role })
}

func (s *simulation) listProcesses() []*process { return slices.Concat(s.nodes, s.listLiveClients()) }

func (s *simulation) findLeader() *process {
	sequencers := s.listNodes(cluster.Sequencer)
	for _, p := range sequencers {
		if m, isRunning := p.machine.(*sequencerMachine); isRunning && m.GetConsensus().GetLeadership().IsLeading {
			return p
		}
	}
	return drawElement(s, sequencers)
}

// crashProcesses is a power loss: unflushed writes are lost or torn.
func crashProcesses(processes ...*process) func() {
	for _, p := range processes {
		p.crash()
	}
	return func() {
		for _, p := range processes {
			p.simulation.schedule(p.simulation.drawDuration(time.Microsecond, 100*time.Millisecond), p.start)
		}
	}
}

func crashNode(s *simulation) func()   { return crashProcesses(drawElement(s, s.nodes)) }
func crashLeader(s *simulation) func() { return crashProcesses(s.findLeader()) }
func crashRole(s *simulation) func() {
	return crashProcesses(s.listNodes(drawElement(s, s.nodes).role)...)
}
func crashEveryNode(s *simulation) func() { return crashProcesses(s.nodes...) }

func pause(p *process) func() {
	p.simulation.log("pause %s", p.name)
	p.pauseCount++
	return p.resume
}

// pauseProcess also makes zombies: a paused client's agents get reopened elsewhere.
func pauseProcess(s *simulation) func() { return pause(drawElement(s, s.listProcesses())) }
func pauseLeader(s *simulation) func()  { return pause(s.findLeader()) }

func (s *simulation) blockRoutes(sources, destinations []*process, isTwoWay bool) func() {
	var routes []route
	for _, from := range sources {
		for _, to := range destinations {
			s.log("block %s -> %s, two-way %t", from.name, to.name, isTwoWay)
			if routes = append(routes, route{from.address, to.address}); isTwoWay {
				routes = append(routes, route{to.address, from.address})
			}
		}
	}
	addCount := func(count int) {
		for _, blocked := range routes {
			s.network.blockCounts[blocked] += count
		}
	}
	addCount(1)
	return func() {
		s.log("unblock %v", routes)
		addCount(-1)
	}
}

func partitionProcesses(s *simulation) func() {
	processes := s.listProcesses()
	s.random.Shuffle(len(processes), func(i, j int) { processes[i], processes[j] = processes[j], processes[i] })
	split := drawElement(s, []int{1, len(processes) - 1, 1 + s.random.IntN(len(processes)-1)})
	return s.blockRoutes(processes[:split], processes[split:], s.drawChance(0.5))
}

func cutOneRoute(s *simulation) func() {
	from, to := drawElement(s, s.listProcesses()), drawElement(s, s.listNodes(cluster.LogServer))
	return s.blockRoutes([]*process{from}, []*process{to}, false)
}

func degradeNetwork(s *simulation) func() {
	s.network.lossRate, s.network.duplicationRate, s.network.lateRate = s.random.Float64()/3, s.random.Float64()/5, s.random.Float64()/5
	s.log("degrade the network: %.2f lost, %.2f duplicated, %.2f late", s.network.lossRate, s.network.duplicationRate, s.network.lateRate)
	return func() { s.network.lossRate, s.network.duplicationRate, s.network.lateRate = 0, 0, 0 }
}

func slowDisk(s *simulation) func() {
	p := drawElement(s, s.nodes)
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

func (s *simulation) drawDiskFaultTarget() *process {
	return drawElement(s, slices.DeleteFunc(slices.Clone(s.nodes), func(p *process) bool { return !p.mayLoseDisk }))
}

// replaceDisk brings p back with an empty disk, or with an old copy of its disk.
func replaceDisk(p *process) func() {
	restart := crashProcesses(p)
	p.storage, p.hasLostDisk = nil, true
	if p.oldStorage != nil && p.simulation.drawChance(0.5) {
		p.storage = p.oldStorage.clone()
	}
	p.simulation.log("replace the disk of %s, empty %t", p.name, p.storage == nil)
	p.views = cluster.NewViewHolder(p.simulation.initialView)
	return restart
}

func loseDisk(s *simulation) func() { return replaceDisk(s.drawDiskFaultTarget()) }

// loseDiskWhilePeerIsCutOff aims at the case in which trusting the lost disk is
// fatal: the third member lags, and the only other copy is then unreachable.
func loseDiskWhilePeerIsCutOff(s *simulation) func() {
	target := s.drawDiskFaultTarget()
	peers := s.listNodes(target.role)
	if shard, isMember := s.initialView.FindShardOf(target.address.GetNode()); isMember {
		peers = slices.DeleteFunc(peers, func(p *process) bool { return !slices.Contains(shard.Members[:], p.address.GetNode()) })
	}
	peers = slices.DeleteFunc(peers, func(p *process) bool { return p == target })
	if len(peers) < 2 {
		return nil
	}
	s.random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	reconnect := s.blockRoutes(peers[:1], s.listProcesses(), true)
	lag := s.drawDuration(10*time.Millisecond, time.Second)
	s.schedule(lag, func() {
		reconnect()
		if !s.isHealed {
			s.schedule(s.drawDuration(100*time.Millisecond, maxFaultDuration), s.blockRoutes(peers[1:2], s.listProcesses(), true))
			replaceDisk(target)()
		}
	})
	return nil
}

// damageRecord flips bits in a published record, on the member whose disk may fail.
func damageRecord(s *simulation) func() {
	if storage, isLogServer := s.drawDiskFaultTarget().storage.(logStorage); isLogServer && len(s.observer.history) > 0 {
		damaged := drawElement(s, s.observer.history)
		storage.Damage(damaged.Segment, damaged.Sequence)
	}
	return nil
}
