package sequencer

import (
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/control"
)

// minVoterCount is the smallest group that tolerates a failure.
const minVoterCount = 3

// removeNode removes the node that request names from view, a copy of the applied view.
func (l *leader) removeNode(view *cluster.View, request *control.Request) error {
	node, found := view.FindNodeByName(request.Name)
	if !found || node.Removed {
		return apierror.New(apierror.NotFound, "the cluster has no node named %.130q", request.Name)
	}
	if request.Force && l.getPeer(node.ID).isUp(l.now) {
		return newRefusal("cannot force the removal of %s: it is running, so its data need not be given up", node.Name)
	}
	if _, err := l.planRemoval(view, node, request.Force); err != nil {
		return newRefusal("cannot remove %s: %v", node.Name, err)
	}
	return nil
}

// planRemoval marks node as removed in view, and returns the spare that
// replaces it, if any. An error says why the step is unsafe.
func (l *leader) planRemoval(view *cluster.View, node cluster.Node, acceptsLoss bool) (spare cluster.NodeID, err error) {
	view.Nodes[findNodeIndex(view, node.ID)].Removed = true
	switch {
	case node.Spare || node.Role == cluster.Aggregator:
		return 0, nil
	case node.Role == cluster.LogServer:
		return l.replaceShardMember(view, node, acceptsLoss)
	case node.Role == cluster.Sequencer:
		return l.replaceVoter(view, node)
	case !slices.ContainsFunc(view.ListNodes(node.Role), l.isHealthy):
		return 0, fmt.Errorf("no other %s is ready; add and start one first", node.Role)
	}
	return 0, nil
}

// listReadySpares returns the spares of a role that could take over at once.
func (l *leader) listReadySpares(view *cluster.View, role cluster.Role) (spares []cluster.Node) {
	for _, node := range view.Nodes {
		if node.Role == role && node.Spare && !node.Removed && l.getPeer(node.ID).isUsable(l.now) {
			spares = append(spares, node)
		}
	}
	return spares
}

func (l *leader) replaceShardMember(view *cluster.View, node cluster.Node, acceptsLoss bool) (cluster.NodeID, error) {
	shardIndex := slices.IndexFunc(view.Shards, func(shard cluster.Shard) bool { return slices.Contains(shard.Members[:], node.ID) })
	shard := &view.Shards[shardIndex]
	spare, found := l.chooseShardSpare(view, shard)
	if !found {
		return 0, fmt.Errorf("no spare log server is ready on a host that shard %d does not use; add one with `cutlog node add`", shard.ID)
	}
	if !acceptsLoss {
		if err := l.checkShardRedundancy(shard, node.ID); err != nil {
			return 0, fmt.Errorf("shard %d has used up its tolerated loss: %w", shard.ID, err)
		}
	}
	shard.Members[slices.Index(shard.Members[:], node.ID)] = spare.ID
	view.Nodes[findNodeIndex(view, spare.ID)].Spare = false
	return spare.ID, nil
}

// chooseShardSpare prefers a zone that the shard's remaining members do not use.
func (l *leader) chooseShardSpare(view *cluster.View, shard *cluster.Shard) (chosen cluster.Node, found bool) {
	for _, spare := range l.listReadySpares(view, cluster.LogServer) {
		if _, sharesHost := findNodeOnHost(view, shard.Members[:], spare.Host); sharesHost {
			continue
		}
		sharesZone := slices.ContainsFunc(shard.Members[:], func(id cluster.NodeID) bool {
			member, _ := view.FindNode(id)
			return !member.Removed && member.Zone == spare.Zone
		})
		if !sharesZone {
			return spare, true
		}
		if !found {
			chosen, found = spare, true
		}
	}
	return chosen, found
}

// checkShardRedundancy returns an error unless the members other than leaving
// hold, between them, every record that the shard has acknowledged.
func (l *leader) checkShardRedundancy(shard *cluster.Shard, leaving cluster.NodeID) error {
	for _, member := range shard.Members {
		switch server := l.getPeer(member); {
		case member == leaving:
		case !server.isHealthy(l.now):
			return fmt.Errorf("%s is down or not ready", l.getNodeName(member))
		case l.now >= server.completeUntil:
			return fmt.Errorf("%s is still copying the shard's records", l.getNodeName(member))
		}
	}
	// A server cannot tell which uncut records it acknowledged in
	// an earlier boot, so its report of completeness does not cover them.
	for _, live := range l.state.liveSegments {
		index := live.FindReplica(leaving)
		if index < 0 || live.Replicas[index].Boot == 0 {
			continue
		}
		for _, other := range live.Replicas {
			if other.Node != leaving && (l.getPeer(other.Node).hasRestarted(other) || other.Boot != 0 && l.isRemoved(other.Node)) {
				return fmt.Errorf("%s restarted or was removed, and segment %d is not yet recovered and cut", l.getNodeName(other.Node), live.ID)
			}
		}
	}
	return nil
}

func (l *leader) replaceVoter(view *cluster.View, node cluster.Node) (cluster.NodeID, error) {
	voters := l.node.GetStatus().Membership.Voters
	if !slices.Contains(voters, node.ID) {
		return 0, nil
	}
	healthyCount := 0
	for _, id := range view.ListVoters() {
		if slices.Contains(voters, id) && l.isHealthy(id) {
			healthyCount++
		}
	}
	// The change has to commit even if the node stops, and must leave a working group.
	if required := getMajority(len(voters)); healthyCount < required {
		return 0, fmt.Errorf("%d of the other voting sequencers are ready, and the change needs %d", healthyCount, required)
	}
	remainingCount := len(view.ListVoters())
	isDown := !l.getPeer(node.ID).isUp(l.now) && node.ID != l.config.Self
	// A group of odd size, after the operator has added the successor, is complete.
	if remainingCount%2 == 0 {
		if spare, found := l.promoteSpare(view); found {
			return spare, nil
		}
	}
	if remainingCount < minVoterCount && !isDown {
		return 0, fmt.Errorf("%d voting sequencers would remain, and no spare is ready on a suitable host; add one with `cutlog node add`", remainingCount)
	}
	for _, id := range view.ListVoters() {
		if voter, _ := view.FindNode(id); !isDown && hasHostMajority(view, voter.Host) && !hasHostMajority(l.state.view, voter.Host) {
			return 0, fmt.Errorf("host %s would run a majority of the sequencers", voter.Host)
		}
	}
	return 0, nil
}

func (l *leader) promoteSpare(view *cluster.View) (cluster.NodeID, bool) {
	for _, spare := range l.listReadySpares(view, cluster.Sequencer) {
		promoted := &view.Nodes[findNodeIndex(view, spare.ID)]
		promoted.Spare = false
		if !hasHostMajority(view, spare.Host) {
			return spare.ID, true
		}
		promoted.Spare = true
	}
	return 0, false
}
