package reconcile

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/segments"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// The second step of a removal. Health reports describe the past, so they only
// admit a drain. It ends on responses to requests that were sent after it began.

// ProofTimeout is how long the responses of one proofRound count.
const ProofTimeout = 2 * time.Second

// Drainer removes each draining node once the cluster no longer depends on it.
type Drainer struct {
	*controller.Term
	raft      RaftGroup
	proposer  *ViewProposer
	planner   *RemovalPlanner
	groups    *GroupReconciler
	resolvers *resolverReconciler
	recoverer *segments.Recoverer
	guard     *copyGuard
	// proofRounds is keyed by the draining node.
	proofRounds map[cluster.NodeID]*proofRound
}

// proofRound collects evidence that the cluster no longer depends on a draining node.
type proofRound struct {
	deadline time.Duration
	// nonce and proofs belong to the drain of a log server.
	nonce  uint64
	proofs map[cluster.NodeID]*protocol.Proof
	// probeIndex, in the drain of a voter, is the Raft index of an entry that was
	// proposed in this round. It is 0 until that entry is applied.
	probeIndex uint64
}

// getProofRound returns the last round of a drain, or an expired one.
func (d *Drainer) getProofRound(id cluster.NodeID) *proofRound {
	if d.proofRounds[id] == nil {
		d.proofRounds[id] = &proofRound{proofs: map[cluster.NodeID]*protocol.Proof{}}
	}
	return d.proofRounds[id]
}

// advanceDrains repeats every refused proposal at its next call.
func (d *Drainer) advanceDrains() {
	for _, drain := range d.State.View.Drains {
		isVoter := d.raft.GetStatus().Membership.Contains(drain.Node)
		switch isProved := d.DescribeDrainWait(drain) == ""; {
		case isProved && isVoter:
			d.removeVoter(drain.Node)
		case isProved:
			d.finishDrain(drain.Node)
		case isVoter:
			d.proposeSuccessor()
			d.probeVoters(drain.Node)
		case drain.Shard != 0:
			d.requestProofs(drain)
		}
	}
}

// DescribeDrainWait says what a drain waits for. It returns "" if the node can be removed.
func (d *Drainer) DescribeDrainWait(drain cluster.Drain) string {
	node, _ := d.State.View.FindNode(drain.Node)
	wait := d.describeProofsWait(drain, node)
	if node.Role == cluster.Sequencer || node.Role == cluster.Gateway {
		return wait
	}
	if wait == "" {
		d.guard.describeWait(abandonment{removedNode: node.ID}, node.Role)
	}
	return cmp.Or(d.guard.getRemovalWait(node.ID), wait)
}

func (d *Drainer) describeProofsWait(drain cluster.Drain, node cluster.Node) string {
	switch node.Role {
	case cluster.LogServer:
		return d.describeShardWait(drain)
	case cluster.Sequencer:
		return d.describeVoterWait(drain.Node)
	case cluster.Resolver:
		return d.resolvers.describeResolverWait(drain.Node)
	case cluster.Indexer:
		return cmp.Or(d.describeRoleWait(node.Role), d.groups.describeGroupWait(drain.Node), d.resolvers.describeResolverWait(drain.Node))
	}
	return d.describeRoleWait(node.Role)
}

func (d *Drainer) describeRoleWait(role cluster.Role) string {
	// A heartbeat that names the current view was sent after the drain began.
	if slices.ContainsFunc(listRemainingNodes(d.State.View, role), func(id cluster.NodeID) bool {
		return d.Peers.CanTakeOver(id) && d.Peers.GetPeer(id).HasReceivedMessage && d.Peers.GetPeer(id).ViewVersion >= d.State.View.Version
	}) {
		return ""
	}
	return fmt.Sprintf("another %s to be ready", role)
}

func (d *Drainer) finishDrain(id cluster.NodeID) {
	view := d.State.CloneNextView()
	markRemoved(view, id)
	_ = d.proposer.ProposeView(&state.Command{Kind: state.CommandSetView, View: view}, func(err error) {
		if err == nil {
			delete(d.proofRounds, id)
			d.Logger.Info("removed a drained node", "name", d.GetNodeName(id))
		}
	})
}

func markRemoved(view *cluster.View, id cluster.NodeID) {
	view.Nodes[findNodeIndex(view, id)].Removed = true
	view.ReserveResolvers = slices.DeleteFunc(view.ReserveResolvers, func(reserve cluster.NodeID) bool { return reserve == id })
	for index := range view.Groups {
		view.Groups[index].Remove(id)
	}
	view.Drains = slices.DeleteFunc(view.Drains, func(drain cluster.Drain) bool { return drain.Node == id })
}

// listRemainingNodes returns the nodes of a role that are not spares, draining or removed.
func listRemainingNodes(view *cluster.View, role cluster.Role) []cluster.NodeID {
	return slices.DeleteFunc(view.ListNodes(role), func(id cluster.NodeID) bool {
		node, _ := view.FindNode(id)
		return node.Spare || view.IsDraining(id)
	})
}
