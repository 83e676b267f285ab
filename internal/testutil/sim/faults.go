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
type fault func(w *world) (undo func())

var allFaults = []fault{
	crashNode, crashNode, crashLeader, crashRole, crashEveryNode, pauseProcess, pauseLeader, replaceClient,
	partitionProcesses, partitionProcesses, cutOneRoute, degradeNetwork,
	slowDisk, fillDisk, loseDisk, loseDisk, loseDiskWhilePeerIsCutOff, damageRecord,
}

// injectFaults starts a fault, and schedules its end and the next one.
func (w *world) injectFaults() {
	if w.isHealed {
		return
	}
	for _, p := range w.nodes {
		if p.mayLoseDisk && p.storage != nil && w.drawChance(0.2) {
			p.oldStorage = p.storage.clone()
		}
	}
	if undo := drawElement(w, w.scenario.faults)(w); undo != nil {
		w.schedule(min(w.drawDuration(minFaultDuration, maxFaultDuration), w.scenario.faultPeriod-w.now), undo)
	}
	w.schedule(w.drawDuration(w.scenario.faultGap/20, w.scenario.faultGap), w.injectFaults)
}

func (w *world) listNodes(role cluster.Role) []*process {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(p *process) bool { return p.role != role })
}

func (w *world) listProcesses() []*process { return slices.Concat(w.nodes, w.listLiveClients()) }

func (w *world) findLeader() *process {
	sequencers := w.listNodes(cluster.Sequencer)
	for _, p := range sequencers {
		if m, isRunning := p.machine.(*sequencerMachine); isRunning && m.GetConsensus().GetLeadership().IsLeading {
			return p
		}
	}
	return drawElement(w, sequencers)
}

// crashProcesses is a power loss: unflushed writes are lost or torn.
func crashProcesses(processes ...*process) func() {
	for _, p := range processes {
		p.crash()
	}
	return func() {
		for _, p := range processes {
			p.world.schedule(p.world.drawDuration(time.Microsecond, 100*time.Millisecond), p.start)
		}
	}
}

func crashNode(w *world) func()      { return crashProcesses(drawElement(w, w.nodes)) }
func crashLeader(w *world) func()    { return crashProcesses(w.findLeader()) }
func crashRole(w *world) func()      { return crashProcesses(w.listNodes(drawElement(w, w.nodes).role)...) }
func crashEveryNode(w *world) func() { return crashProcesses(w.nodes...) }

func pause(p *process) func() {
	p.world.log("pause %s", p.name)
	p.pauseCount++
	return p.resume
}

// pauseProcess also makes zombies: a paused client's agents get reopened elsewhere.
func pauseProcess(w *world) func() { return pause(drawElement(w, w.listProcesses())) }
func pauseLeader(w *world) func()  { return pause(w.findLeader()) }

func (w *world) blockRoutes(sources, destinations []*process, isTwoWay bool) func() {
	var routes []route
	for _, from := range sources {
		for _, to := range destinations {
			w.log("block %s -> %s, two-way %t", from.name, to.name, isTwoWay)
			if routes = append(routes, route{from.address, to.address}); isTwoWay {
				routes = append(routes, route{to.address, from.address})
			}
		}
	}
	addCount := func(count int) {
		for _, blocked := range routes {
			w.network.blockCounts[blocked] += count
		}
	}
	addCount(1)
	return func() {
		w.log("unblock %v", routes)
		addCount(-1)
	}
}

func partitionProcesses(w *world) func() {
	processes := w.listProcesses()
	w.random.Shuffle(len(processes), func(i, j int) { processes[i], processes[j] = processes[j], processes[i] })
	split := drawElement(w, []int{1, len(processes) - 1, 1 + w.random.IntN(len(processes)-1)})
	return w.blockRoutes(processes[:split], processes[split:], w.drawChance(0.5))
}

func cutOneRoute(w *world) func() {
	from, to := drawElement(w, w.listProcesses()), drawElement(w, w.listNodes(cluster.LogServer))
	return w.blockRoutes([]*process{from}, []*process{to}, false)
}

func degradeNetwork(w *world) func() {
	w.network.lossRate, w.network.duplicationRate, w.network.lateRate = w.random.Float64()/3, w.random.Float64()/5, w.random.Float64()/5
	w.log("degrade the network: %.2f lost, %.2f duplicated, %.2f late", w.network.lossRate, w.network.duplicationRate, w.network.lateRate)
	return func() { w.network.lossRate, w.network.duplicationRate, w.network.lateRate = 0, 0, 0 }
}

func slowDisk(w *world) func() {
	p := drawElement(w, w.nodes)
	w.log("slow the disk of %s", p.name)
	p.isDiskSlow = true
	return func() { p.isDiskSlow = false }
}

func fillDisk(w *world) func() {
	p := drawElement(w, w.listNodes(cluster.LogServer))
	storage, hasDisk := p.storage.(logStorage)
	if !hasDisk {
		return nil
	}
	w.log("fill the disk of %s", p.name)
	storage.DiskFull = true
	return func() { storage.DiskFull = false }
}

func (w *world) drawDiskFaultTarget() *process {
	return drawElement(w, slices.DeleteFunc(slices.Clone(w.nodes), func(p *process) bool { return !p.mayLoseDisk }))
}

// replaceDisk brings p back with an empty disk, or with an old copy of its disk.
func replaceDisk(p *process) func() {
	restart := crashProcesses(p)
	p.storage, p.hasLostDisk = nil, true
	if p.oldStorage != nil && p.world.drawChance(0.5) {
		p.storage = p.oldStorage.clone()
	}
	p.world.log("replace the disk of %s, empty %t", p.name, p.storage == nil)
	p.views = cluster.NewViewHolder(p.world.initialView)
	return restart
}

func loseDisk(w *world) func() { return replaceDisk(w.drawDiskFaultTarget()) }

// loseDiskWhilePeerIsCutOff aims at the case in which trusting the lost disk is
// fatal: the third member lags, and the only other copy is then unreachable.
func loseDiskWhilePeerIsCutOff(w *world) func() {
	target := w.drawDiskFaultTarget()
	peers := w.listNodes(target.role)
	if shard, isMember := w.initialView.FindShardOf(target.address.GetNode()); isMember {
		peers = slices.DeleteFunc(peers, func(p *process) bool { return !slices.Contains(shard.Members[:], p.address.GetNode()) })
	}
	peers = slices.DeleteFunc(peers, func(p *process) bool { return p == target })
	if len(peers) < 2 {
		return nil
	}
	w.random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	reconnect := w.blockRoutes(peers[:1], w.listProcesses(), true)
	lag := w.drawDuration(10*time.Millisecond, time.Second)
	w.schedule(lag, func() {
		reconnect()
		if !w.isHealed {
			w.schedule(w.drawDuration(100*time.Millisecond, maxFaultDuration), w.blockRoutes(peers[1:2], w.listProcesses(), true))
			replaceDisk(target)()
		}
	})
	return nil
}

// damageRecord flips bits in a published record, on the member whose disk may fail.
func damageRecord(w *world) func() {
	if storage, isLogServer := w.drawDiskFaultTarget().storage.(logStorage); isLogServer && len(w.observer.history) > 0 {
		damaged := drawElement(w, w.observer.history)
		storage.Damage(damaged.Segment, damaged.Sequence)
	}
	return nil
}
