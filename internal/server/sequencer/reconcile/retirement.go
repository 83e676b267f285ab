package reconcile

import (
	"errors"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// retireShard removes a shard whose failed member no spare can replace, once a checkpoint has all its records.
// The survivors delete the last other copies, and rejoin as spares. So it first waits for a new read of the archive's objects.
func (r *Repairer) retireShard(plan *repairPlan, failed []cluster.Node) {
	if !r.mayRetireShards() {
		return
	}
	for _, node := range failed {
		shard, isMember := plan.view.FindShardOf(node.ID)
		if !isMember || !r.hasFailedFor(node, 2*r.budget.computeDelay(node)) {
			continue
		}
		if err := r.planMove(&repairPlan{view: plan.view}, node); err == nil || errors.Is(err, errBudgetExhausted) {
			continue
		}
		if !r.State.IsShardCovered(shard.ID) {
			r.closeSegments(shard.ID)
			continue
		}
		if r.guard.describeWait(abandonment{retiredShard: shard.ID}, cluster.LogServer) != "" {
			continue
		}
		for _, draining := range plan.view.ListShardServers(shard.ID)[cluster.ReplicaCount:] {
			markRemoved(plan.view, draining)
		}
		plan.view.Shards = slices.DeleteFunc(plan.view.Shards, func(other cluster.Shard) bool { return other.ID == shard.ID })
		plan.view.RetiredShards.Count++
		plan.view.RetiredShards.MaxID = max(plan.view.RetiredShards.MaxID, shard.ID)
		for _, member := range shard.Members {
			markRemoved(plan.view, member)
			plan.view.Replacements = append(plan.view.Replacements, cluster.Replacement{Node: member})
			plan.moves = append(plan.moves, move{leaving: member})
		}
		return
	}
}

// mayRetireShards requires an archive, and that at least half of the shards are healthy. Those already have the load of the others.
func (r *Repairer) mayRetireShards() bool {
	isStrained := func(id cluster.NodeID) bool {
		health := &r.Peers.GetPeer(id).Health
		return !r.Peers.IsComplete(id) || health.DiskNearlyFull || health.Load.IsOverloaded()
	}
	view, healthyCount := r.State.View, 0
	for _, shard := range view.Shards {
		if !slices.ContainsFunc(shard.Members[:], isStrained) {
			healthyCount++
		}
	}
	return view.ArchiveURL != "" && 2*healthyCount >= len(view.Shards)
}

// closeSegments also closes those that were opened without the failed member, which the sweep leaves alone.
func (r *Repairer) closeSegments(shard cluster.ShardID) {
	for _, live := range r.State.LiveSegments {
		if live.Shard == shard && !live.Closed && r.planner.recoverer.IsRecoverable(live) {
			r.planner.recoverer.StartRecovery(live)
		}
	}
}

// restoreShard forms a shard of three stable spares for one that was retired.
func (r *Repairer) restoreShard(plan *repairPlan) bool {
	if plan.view.RetiredShards.Count == 0 {
		return false
	}
	var members []cluster.NodeID
	var names []string
	for range cluster.ReplicaCount {
		spare, found := r.planner.chooseSpare(plan.view, cluster.LogServer, members, func(spare cluster.Node) bool {
			_, sharesHost := FindNodeOnHost(plan.view, members, spare.Host)
			return !sharesHost && r.budget.isStable(spare, true)
		})
		if !found {
			return false
		}
		members, names = append(members, spare.ID), append(names, spare.Name)
	}
	view := plan.view.Clone()
	if addShard(view, names) != nil {
		return false
	}
	plan.view = view
	return true
}
