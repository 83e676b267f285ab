package reconcile

import (
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// chooseSpare returns a ready spare of role that isAllowed accepts, in the zone with the fewest of peers. It prefers a host without one.
func (p *RemovalPlanner) chooseSpare(
	view *cluster.View, role cluster.Role, peers []cluster.NodeID, isAllowed func(cluster.Node) bool,
) (chosen cluster.Node, found bool) {
	var lowestCost []int
	for _, node := range view.Nodes {
		if node.Role != role || node.Removed || !view.IsReserve(node) || !p.isReadySpare(node) || !isAllowed(node) {
			continue
		}
		cost := []int{len(view.ListNodesInZone(peers, node.Zone)), -len(view.ListHosts(append(slices.Clip(peers), node.ID)))}
		if !found || slices.Compare(cost, lowestCost) < 0 {
			chosen, lowestCost, found = node, cost, true
		}
	}
	return chosen, found
}

func (p *RemovalPlanner) isReadySpare(node cluster.Node) bool {
	peer := p.Peers.GetPeer(node.ID)
	isReady := peer.IsUsable(p.Now) && p.Peers.IsResponsive(node.ID)
	if node.Role == cluster.Indexer { // it is not ready without a resolver, and the failed indexers may have been the only ones
		isReady = p.Peers.IsReachable(node.ID) && !peer.Health.DiskUnusable && !peer.Health.Stopping
	}
	return isReady && !peer.Health.DiskNearlyFull && (p.isEligible == nil || p.isEligible(node))
}

// listRunningPeers returns the other nodes of the shard, the group or else the role of node that are neither down nor draining.
func (p *RemovalPlanner) listRunningPeers(view *cluster.View, node cluster.Node) (peers []cluster.NodeID) {
	switch node.Role {
	case cluster.LogServer:
		shard, _ := view.FindShardOf(node.ID)
		committed, _ := p.State.View.FindShard(shard.ID) // a spare that joins in the same view holds nothing
		peers = committed.Members[:]
	case cluster.Indexer:
		group, _ := view.FindGroupOf(node.ID)
		peers = group.ListIndexers()
	default:
		peers = listRemainingNodes(view, node.Role)
	}
	return slices.DeleteFunc(peers, func(id cluster.NodeID) bool { return id == node.ID || p.Peers.IsDown(id) || view.IsDraining(id) })
}

func (p *RemovalPlanner) replaceShardMember(view *cluster.View, leaving cluster.NodeID) (cluster.NodeID, error) {
	shardIndex := slices.IndexFunc(view.Shards, func(shard cluster.Shard) bool { return slices.Contains(shard.Members[:], leaving) })
	shard := &view.Shards[shardIndex]
	index := slices.Index(shard.Members[:], leaving)
	remaining := slices.Concat(shard.Members[:index], shard.Members[index+1:])
	spare, found := p.chooseSpare(view, cluster.LogServer, remaining, func(spare cluster.Node) bool {
		_, sharesHost := FindNodeOnHost(view, remaining, spare.Host)
		return !sharesHost
	})
	if !found {
		return 0, fmt.Errorf("no spare log server is ready on a host that shard %d does not use; add one with `cutlog node add`", shard.ID)
	}
	shard.Members[index] = spare.ID
	view.Nodes[findNodeIndex(view, spare.ID)].Spare = false
	return spare.ID, nil
}

// promoteSpare makes a spare sequencer a voter of view.
func (p *RemovalPlanner) promoteSpare(view *cluster.View) (cluster.NodeID, bool) {
	voters := listRemainingNodes(view, cluster.Sequencer)
	spare, found := p.chooseSpare(view, cluster.Sequencer, voters, func(spare cluster.Node) bool {
		return !hasHostMajorityAmong(view, append(slices.Clip(voters), spare.ID), spare.Host)
	})
	if found {
		view.Nodes[findNodeIndex(view, spare.ID)].Spare = false
	}
	return spare.ID, found
}

// activateSpare gives a spare the duty of leaving, an indexer, a resolver or an aggregator. The first two serve only after a proof.
func (p *RemovalPlanner) activateSpare(view *cluster.View, leaving cluster.Node) (cluster.NodeID, error) {
	spare, found := p.chooseSpare(view, leaving.Role, p.listRunningPeers(view, leaving), func(cluster.Node) bool { return true })
	if !found {
		return 0, fmt.Errorf("no spare %s is ready", leaving.Role)
	}
	view.ReserveResolvers = slices.DeleteFunc(view.ReserveResolvers, func(id cluster.NodeID) bool { return id == spare.ID })
	view.Nodes[findNodeIndex(view, spare.ID)].Spare = spare.Role == cluster.Resolver
	if index := slices.IndexFunc(view.Groups, func(group cluster.Group) bool { return group.Contains(leaving.ID) }); index >= 0 {
		view.Groups[index].Add(spare.ID)
	}
	return spare.ID, nil
}
