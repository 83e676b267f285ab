package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/sequencing"
)

// The operator sends membership commands at any moment, whatever the state of the cluster.
// It is the leader's job to refuse or delay those that are unsafe.
var operatorFaults = []fault{
	addRandomNode, addShard, removeRandomNode, removeLeader, replaceRole,
	removeMemberThatOnlyClientsReach, removeMemberWhilePeerIsDown, removeMemberWhilePeerIsDown, destroyLogServer,
}

// maxMemberCount bounds the cost of a run.
const maxMemberCount = 20

type membershipMethod func(*sequencing.Machine, *protocol.ControlRequest, func(error))

// repeatCommand sends request to the leader until isDone. It then calls next, which may be nil.
func (s *simulation) repeatCommand(method membershipMethod, request *protocol.ControlRequest, isDone func() bool, next func()) {
	if isDone() {
		if next != nil {
			next()
		}
		return
	}
	if request.ID == 0 {
		request.ID = s.random.Uint64()
	}
	leader := s.findLeader()
	leader.execute(func() {
		s.log("operator -> %s %+v", leader.name, *request)
		method(leader.machine.(*sequencerMachine).Machine, request, func(err error) { s.log("%s -> operator: %v", leader.name, err) })
	})
	s.scheduleDisturbance(s.drawDuration(20*time.Millisecond, time.Second), func() { s.repeatCommand(method, request, isDone, next) })
}

// addNodes adds request.Nodes, and then calls next. It gives up once isCanceled.
func (s *simulation) addNodes(request *protocol.ControlRequest, isCanceled func() bool, next func()) {
	s.repeatCommand((*sequencing.Machine).AddNodes, request, func() bool {
		_, isAdded := s.newestView.FindNodeByName(request.Nodes[0].Name)
		return isAdded || isCanceled()
	}, next)
}

func (s *simulation) removeNode(p *process, isCanceled func() bool, next func()) {
	isDone := func() bool { return p.getMember().Removed || isCanceled() }
	s.repeatCommand((*sequencing.Machine).RemoveNode, &protocol.ControlRequest{Name: p.name}, isDone, next)
	// This races with the removal, so the leader must refuse it at first.
	isRecorded := func() bool { return s.newestView.IsStopped(p.address.GetNode()) || s.isHealed || isCanceled() }
	s.repeatCommand((*sequencing.Machine).MarkNodesStopped, &protocol.ControlRequest{Nodes: []cluster.Node{p.getMember()}}, isRecorded, nil)
}

// checkStoppedNodes requires that revocations skip only removed nodes, and that a history forgets none of those.
func (s *simulation) checkStoppedNodes(previous, view *cluster.View) {
	for _, member := range view.Nodes {
		if view.IsStopped(member.ID) && !member.Removed {
			s.fail("view %d has the member %s as stopped", view.Version, member.Name)
		} else if previous.IsStopped(member.ID) && !view.IsStopped(member.ID) && previous.HistoryID == view.HistoryID {
			s.fail("view %d has forgotten that %s has stopped", view.Version, member.Name)
		}
	}
}

// replaceNode adds a successor, and then removes p.
func (s *simulation) replaceNode(p *process, isCanceled func() bool, next func()) {
	s.addNodes(s.newAddition(p.role, 1), isCanceled, func() { s.removeNode(p, isCanceled, next) })
}

func (s *simulation) newAddition(role cluster.Role, count int) *protocol.ControlRequest {
	request := new(protocol.ControlRequest)
	for range count {
		s.namedNodeCount++
		name := fmt.Sprint(role, "-", s.namedNodeCount)
		request.Nodes = append(request.Nodes, cluster.Node{
			Name: name, Host: name, Address: formatNodeAddress(s.namedNodeCount), Role: role, Spare: role == cluster.Sequencer && s.drawChance(0.5),
		})
	}
	return request
}

func (s *simulation) haveFaultsStopped() bool { return s.isHealed }

func addRandomNode(s *simulation) func() {
	if len(s.listMembers()) < maxMemberCount {
		s.addNodes(s.newAddition(drawElement(s, cluster.Roles), 1), s.haveFaultsStopped, nil)
	}
	return nil
}

func addShard(s *simulation) func() {
	if len(s.listMembers())+cluster.ReplicaCount <= maxMemberCount {
		request := s.newAddition(cluster.LogServer, cluster.ReplicaCount)
		for _, added := range request.Nodes {
			request.ShardMembers = append(request.ShardMembers, added.Name)
		}
		s.addNodes(request, s.haveFaultsStopped, nil)
	}
	return nil
}

// startRemoval tries to remove p, with or without a successor, until the fault is undone.
func startRemoval(p *process) (undo func()) {
	s, isUndone := p.simulation, false
	remove := s.removeNode
	if len(s.listMembers()) < maxMemberCount && s.drawChance(0.5) {
		remove = s.replaceNode
	}
	remove(p, func() bool { return isUndone }, nil)
	return func() { isUndone = true }
}

func removeRandomNode(s *simulation) func() { return startRemoval(drawElement(s, s.listMembers())) }
func removeLeader(s *simulation) func()     { return startRemoval(s.findLeader()) }

// replaceRole replaces all nodes of a role in turn, which outdates the cluster file and the views of nodes that are down.
func replaceRole(s *simulation) func() {
	role := drawElement(s, slices.Concat(cluster.Roles, []cluster.Role{cluster.Sequencer, cluster.Sequencer}))
	remaining := s.newestView.ListNodes(role)
	var replaceNext func()
	replaceNext = func() {
		if len(remaining) > 0 && len(s.listMembers()) < maxMemberCount {
			p := s.getNode(remaining[0])
			remaining = remaining[1:]
			s.replaceNode(p, s.haveFaultsStopped, replaceNext)
		}
	}
	replaceNext()
	return nil
}

func cutOffFromServers(p *process) (undo func()) {
	servers := filterProcesses(p.simulation.nodes, func(other *process) bool { return other.role != cluster.Gateway })
	return p.simulation.blockRoutes([]*process{p}, servers, true)
}

// removeMemberThatOnlyClientsReach aims at a log server that still acknowledges, because it never hears of its removal.
func removeMemberThatOnlyClientsReach(s *simulation) func() {
	leaving := s.getNode(drawElement(s, s.newestView.ListShardServers(drawElement(s, s.newestView.Shards).ID)))
	reconnect, cancel := cutOffFromServers(leaving), startRemoval(leaving)
	return func() {
		reconnect()
		cancel()
	}
}

// removeMemberWhilePeerIsDown aims at stale health. In any order, and before the leader need have noticed, one member goes
// down, a second is removed, and the third loses its disk. If the second is also cut off, saves stay uncut and only it holds them.
func removeMemberWhilePeerIsDown(s *simulation) func() {
	target, peers := s.drawDiskFaultTargetWithPeers()
	if len(peers) < 2 {
		return nil
	}
	var undos []func()
	if target.role == cluster.LogServer && s.drawChance(0.5) {
		undos = append(undos, cutOffFromServers(peers[1]))
	}
	var delay time.Duration
	scheduleStep := func(run func()) {
		delay += s.drawDuration(20*time.Millisecond, time.Second)
		s.scheduleDisturbance(delay, run)
	}
	for _, step := range shuffleElements(s, []func(){
		func() { undos = append(undos, crashProcesses(peers[0])) },
		func() { undos = append(undos, startRemoval(peers[1])) },
		func() {
			if replaceDisk(target)(); s.drawChance(0.5) {
				replaceClient(s)
			}
		},
	}) {
		scheduleStep(step)
	}
	scheduleStep(func() {
		for _, undo := range undos {
			undo()
		}
	})
	return nil
}

// destroyLogServer loses a machine for good. That is the one case for a forced removal.
func destroyLogServer(s *simulation) func() {
	target := s.drawDiskFaultTarget()
	if target.role != cluster.LogServer || target.isHeldDown {
		return nil
	}
	target.destroy()
	s.scheduleDisturbance(s.drawDuration(10*time.Millisecond, maxFaultDuration), func() {
		s.keepSpareAvailable(target)
		isRemoved := func() bool { return target.getMember().Removed }
		s.repeatCommand((*sequencing.Machine).RemoveNode, &protocol.ControlRequest{Name: target.name, Force: true}, isRemoved, nil)
	})
	return nil
}

// keepSpareAvailable adds a log server whenever there is no spare, until leaving is removed.
func (s *simulation) keepSpareAvailable(leaving *process) {
	isRemoved := func() bool { return leaving.getMember().Removed }
	isSpare := func(p *process) bool { return p.role == cluster.LogServer && p.getMember().Spare }
	repeat := func() { s.scheduleDisturbance(time.Second, func() { s.keepSpareAvailable(leaving) }) }
	switch {
	case isRemoved():
	case slices.ContainsFunc(s.listMembers(), isSpare):
		repeat()
	default:
		s.addNodes(s.newAddition(cluster.LogServer, 1), isRemoved, repeat)
	}
}

// restoreRedundancy adds nodes to a role that removals have left with too few. It returns nil if there is none.
func (s *simulation) restoreRedundancy() error {
	if resolvers := s.newestView.ListNodes(cluster.Resolver); len(resolvers) == 1 && !s.getNode(resolvers[0]).getMember().Spare {
		s.addNodes(s.newAddition(cluster.Resolver, 1), func() bool { return false }, nil)
		return errors.New("role resolver has 1 node")
	}
	for _, required := range []struct {
		role  cluster.Role
		count int
	}{{cluster.Sequencer, 3}, {cluster.Indexer, 2}, {cluster.Gateway, s.scenario.counts.Gateways}} {
		active := filterProcesses(s.listMembers(), func(p *process) bool {
			return p.role == required.role && !p.getMember().Spare && !s.newestView.IsDraining(p.address.GetNode())
		})
		if len(active) < required.count {
			request := s.newAddition(required.role, required.count-len(active))
			for index := range request.Nodes {
				request.Nodes[index].Spare = false
			}
			s.addNodes(request, func() bool { return false }, nil)
			return fmt.Errorf("role %s has %d nodes", required.role, len(active))
		}
	}
	return nil
}
