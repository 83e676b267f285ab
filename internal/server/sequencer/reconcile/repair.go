package reconcile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/liveness"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// A repair only starts drains, so the proofs that end them keep it from discarding data. journal/repair.md has the reasons for its rules.

var (
	errBudgetExhausted = errors.New("other repairs are under way")
	errMayBeServing    = errors.New("it may still answer queries behind a partition")
)

// Repairer compares the nodes' health and zones with the intended placement, and drains the nodes that are failed or misplaced.
type Repairer struct {
	*controller.Term
	proposer *ViewProposer
	planner  *RemovalPlanner
	budget   repairBudget
	guard    *copyGuard
}

// move is one drain of a repair. spare is 0 if none takes over.
type move struct{ leaving, spare cluster.NodeID }

// repairPlan is the next view, and the moves that it starts.
type repairPlan struct {
	view  *cluster.View
	moves []move
}

// repair proposes at most one view. The next call repeats a refused proposal.
func (r *Repairer) repair() {
	if r.ReplaceAfter == 0 {
		return
	}
	plan, failed := &repairPlan{view: r.State.CloneNextView()}, r.listFailedNodes()
	hasMovedVoter := false // a view can remove only one sequencer from the Raft group
	for _, node := range failed {
		if isVoter := node.Role == cluster.Sequencer; !isVoter || !hasMovedVoter {
			hasMovedVoter = r.planMove(plan, node) == nil && isVoter || hasMovedVoter
		}
	}
	failed = append(failed, r.retireIdleNodes(plan)...)
	if len(plan.moves) == 0 {
		r.retireShard(plan, failed)
	}
	if len(plan.moves) == 0 && !r.fillVacancy(plan) && !r.restoreZoneTolerance(plan) && !r.restoreShard(plan) {
		return
	}
	_ = r.proposer.ProposeView(&state.Command{Kind: state.CommandSetView, View: plan.view}, func(err error) {
		if err != nil {
			return
		}
		for _, started := range plan.moves {
			index := slices.IndexFunc(failed, func(node cluster.Node) bool { return node.ID == started.leaving })
			if r.Totals.Replacements++; index >= 0 {
				r.budget.recordFailure(failed[index])
			}
			spare, _ := plan.view.FindNode(started.spare)
			r.Logger.Warn("replacing a node", "name", r.GetNodeName(started.leaving), "failed", index >= 0, "spare", spare.Name)
		}
	})
}

// hasFailedFor reports whether a node has been down, in a crash loop, or without a usable disk, for duration.
// A full log server stays: its records would fill the spare too, and new segments avoid it. So does any full node during a hold.
func (r *Repairer) hasFailedFor(node cluster.Node, duration time.Duration) bool {
	peer := r.Peers.GetPeer(node.ID)
	return r.Peers.IsDown(node.ID) && r.Now-peer.GetFailureStart() >= duration ||
		peer.Health.DiskUnusable && r.Now-peer.DiskUnusableSince >= duration ||
		peer.Health.DiskNearlyFull && node.Role != cluster.LogServer && !r.State.HoldsTrimming() && r.Now-peer.DiskFullSince >= duration
}

// listFailedNodes returns the nodes to replace. Those with the fewest running peers come first, because spares may be scarce.
func (r *Repairer) listFailedNodes() (failed []cluster.Node) {
	view := r.State.View
	for _, node := range view.Nodes {
		hasDuty := node.Role != cluster.Gateway && !node.Removed && !view.IsReserve(node) && !view.IsDraining(node.ID)
		if hasDuty && r.ReplaceAfter > 0 && r.hasFailedFor(node, r.ReplaceAfter) {
			failed = append(failed, node)
		}
	}
	slices.SortStableFunc(failed, func(a, b cluster.Node) int {
		return cmp.Compare(len(r.planner.listRunningPeers(view, a)), len(r.planner.listRunningPeers(view, b)))
	})
	return failed
}

// ListBlockedReplacements yields each failed node that cannot be replaced, with the cause. Only shard members and voters need spares.
func (r *Repairer) ListBlockedReplacements(yield func(cluster.Node, error) bool) {
	for _, node := range r.listFailedNodes() {
		err := r.planMove(&repairPlan{view: r.State.View}, node)
		if node.Role != cluster.LogServer && node.Role != cluster.Sequencer && !errors.Is(err, errMayBeServing) {
			continue
		}
		if shard, _ := r.State.View.FindShardOf(node.ID); err != nil {
			if wait := r.guard.getLastWait(abandonment{retiredShard: shard.ID}); wait != "" {
				err = fmt.Errorf("%w; the retirement of shard %d waits for %s", err, shard.ID, wait)
			}
		}
		if err != nil && !yield(node, err) {
			return
		}
	}
}

// planMove adds the drain of leaving to plan, or returns the cause that prevents it.
func (r *Repairer) planMove(plan *repairPlan, leaving cluster.Node) (err error) {
	view, planner := plan.view.Clone(), *r.planner
	isHealthy := r.Peers.IsResponsive(leaving.ID)
	planner.isEligible = func(spare cluster.Node) bool { return r.budget.isStable(spare, isHealthy) }
	if !r.budget.admitsMove(view, leaving, len(planner.listRunningPeers(view, leaving))) {
		return errBudgetExhausted
	}
	var spare cluster.NodeID
	switch leaving.Role {
	case cluster.LogServer:
		spare, err = planner.planShardRepair(view, leaving, isHealthy)
	case cluster.Sequencer:
		spare, err = planner.planVoterRepair(view, leaving)
	default:
		if spare, err = planner.activateSpare(view, leaving); err != nil && r.mayShrink(view, leaving) {
			err = nil
		}
		if leaving.Role == cluster.Aggregator {
			markRemoved(view, leaving.ID)
		} else {
			err = cmp.Or(err, r.checkViewReachesQueries())
			view.Drains = append(view.Drains, cluster.Drain{Node: leaving.ID})
		}
	}
	if err == nil {
		view.Replacements = append(view.Replacements, cluster.Replacement{Node: leaving.ID, IsVacant: spare == 0})
		plan.view, plan.moves = view, append(plan.moves, move{leaving.ID, spare})
	}
	return err
}

// checkViewReachesQueries fails if a query without a leader could miss the next view: it asks every indexer, and a quorum of any shard.
func (r *Repairer) checkViewReachesQueries() error {
	view := r.State.View
	isSilent := func(id cluster.NodeID) bool { return !r.Peers.GetPeer(id).IsUp(r.Now) }
	if _, running := partitionNodes(view.ListActiveNodes(cluster.Indexer), isSilent); len(running) > 0 {
		return nil
	}
	for _, shard := range view.Shards {
		if silent, _ := partitionNodes(view.ListShardServers(shard.ID), isSilent); len(silent) >= cluster.Quorum {
			return fmt.Errorf("%w, with all indexers and %s; start those log servers or an indexer, or remove them",
				errMayBeServing, r.FormatNodeNames(silent))
		}
	}
	return nil
}

// mayShrink reports whether the other indexers should take the slots of one that is down, and has no spare.
func (r *Repairer) mayShrink(view *cluster.View, leaving cluster.Node) bool {
	if leaving.Role != cluster.Indexer || !r.Peers.IsDown(leaving.ID) {
		return false
	}
	down, running := partitionNodes(r.State.View.ListActiveNodes(cluster.Indexer), r.Peers.IsDown)
	running = r.State.ExcludeDraining(running)
	if len(running) == 0 || slices.ContainsFunc(running, func(id cluster.NodeID) bool { return r.Peers.GetPeer(id).Health.DiskNearlyFull }) {
		return false
	}
	peers := r.planner.listRunningPeers(view, leaving)
	if len(peers) == 0 {
		group, _ := view.FindGroupOf(leaving.ID)
		return !slices.ContainsFunc(group.ListIndexers(), func(id cluster.NodeID) bool {
			member, _ := view.FindNode(id)
			return !r.hasFailedFor(member, r.ReplaceAfter)
		})
	}
	// The group still serves, so a reboot gets more time. After the loss of a zone, regrouping would move most slots to loaded indexers.
	isSmallLoss := len(view.ListHosts(down)) == 1 || 3*len(down) <= len(running)
	return isSmallLoss && r.hasFailedFor(leaving, 2*r.ReplaceAfter) &&
		len(view.ListHosts(peers)) < cluster.MinGroupHostCount && len(view.ListHosts(running)) >= cluster.MinGroupHostCount
}

// retireIdleNodes removes the spares that are long down, and such gateways while others run on two hosts. Nothing depends on them.
func (r *Repairer) retireIdleNodes(plan *repairPlan) (retired []cluster.Node) {
	view := plan.view
	for _, node := range r.State.View.Nodes {
		if node.Removed || view.IsDraining(node.ID) || !r.Peers.IsDown(node.ID) ||
			!r.hasFailedFor(node, max(2*r.budget.computeDelay(node), liveness.LongDownTimeout)) {
			continue
		}
		switch {
		case view.IsReserve(node):
			markRemoved(view, node.ID)
		case node.Role == cluster.Gateway && len(view.ListHosts(r.planner.listRunningPeers(view, node))) >= cluster.MinGroupHostCount:
			view.Drains = append(view.Drains, cluster.Drain{Node: node.ID})
		default:
			continue
		}
		view.Replacements = append(view.Replacements, cluster.Replacement{Node: node.ID, IsVacant: !node.Spare})
		plan.moves, retired = append(plan.moves, move{leaving: node.ID}), append(retired, node)
	}
	return retired
}

// fillVacancy activates a spare for an indexer that was drained without one. The groups' plan then assigns it.
func (r *Repairer) fillVacancy(plan *repairPlan) bool {
	index := slices.IndexFunc(plan.view.Replacements, func(entry cluster.Replacement) bool {
		replaced, _ := plan.view.FindNode(entry.Node)
		return entry.IsVacant && replaced.Role == cluster.Indexer
	})
	if index < 0 {
		return false
	}
	isStable := func(spare cluster.Node) bool { return r.budget.isStable(spare, false) }
	spare, found := r.planner.chooseSpare(plan.view, cluster.Indexer, listRemainingNodes(plan.view, cluster.Indexer), isStable)
	if found {
		plan.view.Replacements[index].IsVacant, plan.view.Nodes[findNodeIndex(plan.view, spare.ID)].Spare = false, false
	}
	return found
}

// restoreZoneTolerance exchanges one member of a healthy set that depends on a zone for a spare in a zone with fewer members.
func (r *Repairer) restoreZoneTolerance(plan *repairPlan) bool {
	view := plan.view
	if view.CountZones() < cluster.MinZoneCount || r.State.HoldsTrimming() {
		return false
	}
	for _, set := range view.ListReplicaSets() {
		zone, found := view.FindCrowdedZone(set)
		if !found || !r.isSettled(view, set) {
			continue
		}
		crowded := view.ListNodesInZone(set.Members, zone)
		// The newest was a spare. The leader stays, so that the move needs no election.
		leaving, _ := view.FindNode(slices.Max(slices.DeleteFunc(slices.Clone(crowded), func(id cluster.NodeID) bool { return id == r.Self })))
		trial := *plan
		if leaving.Role != set.Role || r.planMove(&trial, leaving) != nil {
			continue
		}
		if spare, _ := view.FindNode(trial.moves[0].spare); len(view.ListNodesInZone(set.Members, spare.Zone)) < len(crowded)-1 {
			*plan = trial
			return true
		}
	}
	return false
}

// isSettled reports whether the members of set are healthy, and no other change of it is under way.
func (r *Repairer) isSettled(view *cluster.View, set cluster.ReplicaSet) bool {
	isOfSet := func(drain cluster.Drain) bool {
		node, _ := view.FindNode(drain.Node)
		shard, _ := view.FindShardOf(set.Members[0])
		return node.Role == set.Role && drain.Shard == shard.ID
	}
	_, unresponsive := partitionNodes(set.Members, r.Peers.IsResponsive)
	return len(unresponsive) == 0 && !slices.ContainsFunc(view.Drains, isOfSet) &&
		(set.Role != cluster.Indexer || !slices.ContainsFunc(view.Groups, cluster.Group.IsAcquiring))
}

// planShardRepair needs only one running member, from which the spares copy. They are replicas of no
// earlier segment, so they count in no recovery of one: the drain waits for the members that it names.
func (p *RemovalPlanner) planShardRepair(view *cluster.View, leaving cluster.Node, isHealthy bool) (cluster.NodeID, error) {
	if isHealthy {
		return p.planDrain(view, leaving)
	}
	shard, _ := view.FindShardOf(leaving.ID)
	if len(p.listRunningPeers(view, leaving)) == 0 {
		return 0, fmt.Errorf("no other member of shard %d runs, so a spare could copy nothing", shard.ID)
	}
	if err := p.checkDrainCount(view, shard.ID); err != nil {
		return 0, err
	}
	view.Drains = append(view.Drains, cluster.Drain{Node: leaving.ID, Shard: shard.ID})
	return p.replaceShardMember(view, leaving.ID)
}

// planVoterRepair keeps the size of the group, whereas planDrain lets one of even size shrink.
func (p *RemovalPlanner) planVoterRepair(view *cluster.View, leaving cluster.Node) (cluster.NodeID, error) {
	spare, err := p.planDrain(view, leaving)
	if err != nil || spare != 0 {
		return spare, err
	}
	if spare, found := p.promoteSpare(view); found {
		return spare, nil
	}
	return 0, errors.New("no spare sequencer is ready on a suitable host; add one with `cutlog node add`")
}
