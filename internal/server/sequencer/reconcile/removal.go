package reconcile

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/segments"
)

// MinVoterCount is the smallest group that tolerates a failure.
const MinVoterCount = 3

// The first step of a removal; drain.go has the second. The checks of health in this
// file refuse a drain that would stall or cost availability. No record depends on them.

// RemovalPlanner edits a view so that a node leaves, and a spare takes its duty.
type RemovalPlanner struct {
	*controller.Term
	raft      RaftGroup
	recoverer *segments.Recoverer
	verifier  *RecordVerifier
	guard     *copyGuard
	// isEligible, unless it is nil, excludes some ready spares.
	isEligible func(spare cluster.Node) bool
}

// RemoveNode edits view, a copy of the applied view, so that the node that request names leaves.
func (p *RemovalPlanner) RemoveNode(view *cluster.View, request *protocol.ControlRequest) (err error) {
	node, found := view.FindNodeByName(request.Name)
	replacement, wasReplaced := view.FindReplacement(node.ID)
	isRecomputable := node.Role == cluster.Indexer || node.Role == cluster.Resolver || node.Role == cluster.Aggregator
	if isRecomputable && (replacement.IsVacant || !node.Removed && !view.IsReserve(node) && !view.IsDraining(node.ID)) {
		_, _ = p.activateSpare(view, node) // without a spare, the role shrinks
	}
	switch view.DeleteReplacement(node.ID); {
	case node.Removed && wasReplaced:
	case node.Removed:
		return apierror.New(apierror.NotFound, "%s is already removed", node.Name)
	case !found:
		return apierror.New(apierror.NotFound, "the cluster has no node named %.130q", request.Name)
	case request.Force && !p.Peers.IsDown(node.ID):
		return newRefusal("cannot force the removal of %s: it is running, so its data need not be given up", node.Name)
	case node.Spare || node.Role == cluster.Aggregator:
		markRemoved(view, node.ID)
	case request.RefusesLoss && node.Role == cluster.LogServer && p.recoverer.MayHoldLastCopy(node.ID):
		return newLastCopyRefusal(node.Name, "an open segment cannot be recovered without it")
	case request.Force && node.Role == cluster.LogServer:
		shard, _ := view.FindShardOf(node.ID)
		if !view.IsDraining(node.ID) {
			_, err = p.replaceShardMember(view, node.ID)
		}
		if err == nil && request.RefusesLoss {
			if p.recoverer.RecoverSegmentsOf(node.ID) {
				return apierror.New(apierror.Unavailable, "the open segments of %s are being recovered", node.Name) // the client retries
			}
			if err := p.verifier.verifyRemainingCopies(node); err != nil {
				return err
			}
		}
		if markRemoved(view, node.ID); !request.RefusesLoss {
			p.recordAcceptedLoss(view, shard.ID)
		}
	case !view.IsDraining(node.ID):
		_, err = p.planDrain(view, node)
	}
	if err != nil {
		return newRefusal("cannot remove %s: %v", node.Name, err)
	}
	if found && request.Force && !request.RefusesLoss {
		p.guard.isLossAccepted[node.ID] = true
	}
	return nil
}

func newLastCopyRefusal(name, cause string) error {
	return newRefusal("cannot remove %s: it may hold the only copy of acknowledged saves, because %s; "+
		"start it, or add --accept-data-loss --assume-stopped %[1]s if it is stopped and its disk is gone for good", name, cause)
}

// planDrain marks node as draining in view, and returns the spare that takes over, if any.
func (p *RemovalPlanner) planDrain(view *cluster.View, node cluster.Node) (spare cluster.NodeID, err error) {
	shard, _ := view.FindShardOf(node.ID)
	view.Drains = append(view.Drains, cluster.Drain{Node: node.ID, Shard: shard.ID})
	switch {
	case node.Role == cluster.LogServer:
		spare, err = p.replaceShardMember(view, node.ID)
		return spare, cmp.Or(err, p.checkShardHealth(shard, node.ID))
	case node.Role == cluster.Sequencer:
		return p.replaceVoter(view, node.ID)
	case node.Role == cluster.Resolver: // the indexers succeed the last one
	case node.Role == cluster.Indexer && p.Peers.IsDown(node.ID) &&
		slices.ContainsFunc(listRemainingNodes(view, node.Role), p.Peers.IsReachable):
		// It serves nothing, so its successor need not have caught up yet.
	case !slices.ContainsFunc(listRemainingNodes(view, node.Role), p.Peers.CanTakeOver):
		return 0, fmt.Errorf("no other %s is ready; add and start one first", node.Role)
	}
	return 0, nil
}

func (p *RemovalPlanner) checkDrainCount(view *cluster.View, shard cluster.ShardID) error {
	if draining := view.ListShardServers(shard)[cluster.ReplicaCount:]; len(draining) >= cluster.MaxShardDrainCount {
		return fmt.Errorf("%d log servers are draining from shard %d, which is the limit: %s", len(draining), shard, p.FormatNodeNames(draining))
	}
	return nil
}

// checkShardHealth returns an error unless the members other than leaving report that they hold the shard's records.
func (p *RemovalPlanner) checkShardHealth(shard cluster.Shard, leaving cluster.NodeID) error {
	if err := p.checkDrainCount(p.State.View, shard.ID); err != nil {
		return err
	}
	for _, member := range shard.Members {
		switch name := p.GetNodeName(member); {
		case member == leaving:
		case !p.Peers.IsResponsive(member):
			return fmt.Errorf("shard %d has used up its tolerated loss: %s is down or not ready", shard.ID, name)
		case p.Now >= p.Peers.GetPeer(member).CompleteUntil:
			return fmt.Errorf("shard %d has used up its tolerated loss: %s is still copying the shard's records", shard.ID, name)
		}
	}
	return nil
}

func (p *RemovalPlanner) replaceVoter(view *cluster.View, leaving cluster.NodeID) (spare cluster.NodeID, err error) {
	voters, remaining := p.raft.GetStatus().Membership.Voters, listRemainingNodes(view, cluster.Sequencer)
	// A group of odd size, after the operator has added the successor, is complete.
	hasSpare := false
	if len(remaining)%2 == 0 {
		spare, hasSpare = p.promoteSpare(view)
	}
	if !slices.Contains(voters, leaving) {
		markRemoved(view, leaving) // it has counted in no quorum
		return spare, nil
	}
	healthyCount := 0
	for _, id := range voters {
		if id != leaving && p.Peers.IsResponsive(id) {
			healthyCount++
		}
	}
	host, hasMajorityHost := FindMajorityHost(view)
	// The change has to commit even if the node stops, and must leave a working group.
	switch required := controller.GetMajority(len(voters)); {
	case healthyCount < required:
		return 0, fmt.Errorf("%d of the other voting sequencers are ready, and the change needs %d", healthyCount, required)
	case hasSpare || p.Peers.IsDown(leaving):
	case len(remaining) < MinVoterCount:
		return 0, fmt.Errorf("%d voting sequencers would remain, and no spare is ready on a suitable host; add one with `cutlog node add`",
			len(remaining))
	case hasMajorityHost && !hasHostMajority(p.State.View, host):
		return 0, fmt.Errorf("host %s would run a majority of the sequencers", host)
	}
	return spare, nil
}

// FindMajorityHost returns a host for which hasHostMajority holds.
func FindMajorityHost(view *cluster.View) (string, bool) {
	for _, id := range listRemainingNodes(view, cluster.Sequencer) {
		if voter, _ := view.FindNode(id); hasHostMajority(view, voter.Host) {
			return voter.Host, true
		}
	}
	return "", false
}
