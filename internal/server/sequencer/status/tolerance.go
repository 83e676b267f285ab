package status

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/reconcile"
)

// States in which every node may be healthy, although one more failure is not tolerated.

// describeDegradedSegments lists the open segments that have lost a replica which is usable
// again, or removed. Their recovery needs both other replicas.
func (r *LeaderReporter) describeDegradedSegments() (problems []string) {
	type lostReplica struct {
		shard cluster.ShardID
		node  cluster.NodeID
	}
	counts := map[lostReplica]int{}
	for set, segmentCount := range r.State.OpenCountsByReplicaSet {
		for _, replica := range set.Replicas {
			server := r.Peers.GetPeer(replica.Node)
			if server.Boot != replica.Boot && server.IsUsable(r.Now) || r.State.IsRemoved(replica.Node) {
				counts[lostReplica{set.Shard, replica.Node}] += segmentCount
			}
		}
	}
	const format = "shard %d tolerates no further failure until %d segments that lost %s as a replica are closed"
	for lost, count := range counts {
		problems = append(problems, fmt.Sprintf(format, lost.shard, count, r.GetNodeName(lost.node)))
	}
	slices.Sort(problems)
	return problems
}

// describeReducedVoters reports a group that removals have left unable to lose a host.
// The size of a group that was created small is its operator's choice.
func describeReducedVoters(view *cluster.View) []string {
	if !reconcile.HasRemovedVoter(view) {
		return nil
	}
	const format = "the sequencers tolerate no further failure: %s; add one with `cutlog node add`"
	if count := len(view.ListVoters()); count < reconcile.MinVoterCount {
		return []string{fmt.Sprintf(format, fmt.Sprintf("only %d vote", count))}
	}
	if host, found := reconcile.FindMajorityHost(view); found {
		return []string{fmt.Sprintf(format, "ordering depends on host "+host)}
	}
	return nil
}

// describeReducedResolvers reports resolvers that share one host, unless the cluster was created with no other host for them.
func describeReducedResolvers(view *cluster.View) []string {
	hosts := view.ListHosts(view.ListResolvers())
	if len(hosts) != 1 || !slices.ContainsFunc(view.Nodes, func(node cluster.Node) bool {
		return node.Role == cluster.Resolver && !node.Spare && node.Host != hosts[0]
	}) {
		return nil
	}
	return []string{"the resolvers tolerate no further failure: outcomes depend on host " + hosts[0] + "; add one with `cutlog node add`"}
}

// describeColocatedRoles reports several indexers, or gateways, that removals have left on one host.
func describeColocatedRoles(view *cluster.View) (problems []string) {
	for _, role := range []cluster.Role{cluster.Indexer, cluster.Gateway} {
		nodes := view.ListActiveNodes(role)
		if hosts := view.ListHosts(nodes); len(nodes) > 1 && len(hosts) == 1 &&
			slices.ContainsFunc(view.Nodes, func(node cluster.Node) bool { return node.Role == role && !node.Spare && node.Host != hosts[0] }) {
			problems = append(problems,
				fmt.Sprintf("the %ss tolerate no further failure: all are on host %s; add one with `cutlog node add`", role, hosts[0]))
		}
	}
	return problems
}

// describeColocatedShardMembers reports shards that an earlier release formed from two spellings of one host.
func describeColocatedShardMembers(view *cluster.View) (problems []string) {
	for _, shard := range view.Shards {
		for index, id := range shard.Members {
			member, _ := view.FindNode(id)
			if other, found := reconcile.FindNodeOnHost(view, shard.Members[:index], member.Host); found {
				problems = append(problems,
					fmt.Sprintf("shard %d tolerates no further failure: %s and %s are on host %s", shard.ID, other.Name, member.Name, other.Host))
			}
		}
	}
	return problems
}

// describeCriticalZones reports, in a cluster of three or more zones, what depends on one of them.
func describeCriticalZones(view *cluster.View) (problems []string) {
	if view.CountZones() >= cluster.MinZoneCount {
		for _, description := range view.DescribeCriticalZones() {
			problems = append(problems, description+"; this ends once that role has a spare, or a gateway, in another zone")
		}
	}
	return problems
}

// describeAcquisitions sets WaitsFor in statuses, which were built from view.
func (r *LeaderReporter) describeAcquisitions(view *cluster.View, statuses []cluster.GroupStatus) {
	for index, group := range view.ListGroups() {
		statuses[index].WaitsFor = r.Reconciler.Groups.DescribeAcquisition(group)
	}
}

// describeDrains also sets WaitsFor in those of nodes that are draining, or whose forced removal is under way.
func (r *LeaderReporter) describeDrains(nodes []cluster.NodeStatus) (problems []string) {
	for index := range nodes {
		node := &nodes[index]
		if drain, found := r.State.View.FindDrain(node.ID); found {
			if node.WaitsFor = r.Reconciler.Drainer.DescribeDrainWait(drain); node.WaitsFor == "" {
				node.WaitsFor = "the sequencers to commit it"
			}
			problems = append(problems, fmt.Sprintf("%s is draining: its removal waits for %s", node.Name, node.WaitsFor))
		}
		node.WaitsFor = cmp.Or(r.Reconciler.Verifier.DescribeRemovalWait(node.ID), node.WaitsFor)
	}
	return problems
}
