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
	partitionProcesses, partitionProcesses, partitionRoles, partitionNodeFromRoles, cutOneRoute, degradeNetwork,
	separateLogServers, loseDiskWithUncutRecords, delayTransfers, resetClientConnections,
	slowDisk, fillDisk, refuseRecords, loseDisk, loseDisk, loseDiskWhilePeerIsCutOff, damageRecord,
}

// injectFaults starts a fault, and schedules its end and the next one.
func (s *simulation) injectFaults() {
	if s.isHealed {
		return
	}
	for _, p := range s.nodes {
		if p.mayLoseDisk && p.storage != nil && s.drawChance(0.2) {
			p.oldStorage, p.oldWitness = p.storage.clone(), p.witness
		}
	}
	if undo := drawElement(s, s.scenario.faults)(s); undo != nil {
		s.scheduleDisturbance(min(s.drawDuration(minFaultDuration, maxFaultDuration), s.scenario.faultPeriod-s.now), undo)
	}
	s.schedule(s.drawDuration(s.scenario.faultGap/20, s.scenario.faultGap), s.injectFaults)
}

// crashProcesses is a power loss: unflushed writes are lost or torn.
func crashProcesses(processes ...*process) func() {
	for _, p := range processes {
		p.crash()
	}
	return func() {
		for _, p := range processes {
			p.scheduleStart()
		}
	}
}

func crashNode(s *simulation) func()   { return crashProcesses(drawElement(s, s.listMembers())) }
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
	processes := shuffleElements(s, s.listProcesses())
	split := drawElement(s, []int{1, len(processes) - 1, 1 + s.random.IntN(len(processes)-1)})
	return s.blockRoutes(processes[:split], processes[split:], s.drawChance(0.5))
}

func isolateProcess(p *process) func() {
	return p.simulation.blockRoutes([]*process{p}, p.simulation.listProcesses(), true)
}

// blockRoles cuts processes off from a random set of roles, in one direction or in both.
// The partition includes the processes of those roles that start later.
func (s *simulation) blockRoles(processes []*process) func() {
	roles := drawSubset(s, slices.Concat(cluster.Roles, []cluster.Role{clientRole}))
	directions := drawElement(s, [][]bool{{true}, {false}, {true, false}, {true, false}})
	addCount := func(count int) {
		for _, p := range processes {
			s.log("add %d to the blocks between %s and the roles %q, outbound %v", count, p.name, roles, directions)
			for _, role := range roles {
				for _, isOutbound := range directions {
					s.network.roleBlockCounts[roleRoute{p.address, role, isOutbound}] += count
				}
			}
		}
	}
	addCount(1)
	return func() { addCount(-1) }
}

func partitionFromRoles(p *process) func() { return p.simulation.blockRoles([]*process{p}) }

func partitionRoles(s *simulation) func() {
	return s.blockRoles(s.listNodes(drawElement(s, cluster.Roles)))
}

func partitionNodeFromRoles(s *simulation) func() {
	return partitionFromRoles(drawElement(s, []*process{s.findLeader(), drawElement(s, s.listProcesses())}))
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
