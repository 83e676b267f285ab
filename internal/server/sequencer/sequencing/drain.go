package sequencing

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// The second step of a removal. Health reports describe the past, so they only
// admit a drain. It ends on responses to requests that were sent after it began.

// proofTimeout is how long the responses of one proofRound count.
const proofTimeout = 2 * time.Second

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
func (l *leader) getProofRound(id cluster.NodeID) *proofRound {
	if l.proofRounds[id] == nil {
		l.proofRounds[id] = &proofRound{proofs: map[cluster.NodeID]*protocol.Proof{}}
	}
	return l.proofRounds[id]
}

// advanceDrains repeats every refused proposal at its next call.
func (l *leader) advanceDrains() {
	for _, drain := range l.state.view.Drains {
		isVoter := l.node.GetStatus().Membership.Contains(drain.Node)
		switch isProved := l.describeDrainWait(drain) == ""; {
		case isProved && isVoter:
			l.removeVoter(drain.Node)
		case isProved:
			l.finishDrain(drain.Node)
		case isVoter:
			l.proposeSuccessor()
			l.probeVoters(drain.Node)
		case drain.Shard != 0:
			l.requestProofs(drain)
		}
	}
}

// describeDrainWait says what a drain waits for. It returns "" if the node can be removed.
func (l *leader) describeDrainWait(drain cluster.Drain) string {
	node, _ := l.state.view.FindNode(drain.Node)
	switch node.Role {
	case cluster.LogServer:
		return l.describeShardWait(drain)
	case cluster.Sequencer:
		return l.describeVoterWait(drain.Node)
	case cluster.Resolver:
		return l.describeResolverWait(drain.Node)
	case cluster.Indexer:
		return cmp.Or(l.describeRoleWait(node.Role), l.describeGroupWait(drain.Node), l.describeResolverWait(drain.Node))
	}
	return l.describeRoleWait(node.Role)
}

func (l *leader) describeRoleWait(role cluster.Role) string {
	// A heartbeat that names the current view was sent after the drain began.
	if slices.ContainsFunc(listRemainingNodes(l.state.view, role), func(id cluster.NodeID) bool {
		return l.canTakeOver(id) && l.getPeer(id).hasReceivedMessage && l.getPeer(id).viewVersion >= l.state.view.Version
	}) {
		return ""
	}
	return fmt.Sprintf("another %s to be ready", role)
}

func (l *leader) finishDrain(id cluster.NodeID) {
	view := l.cloneNextView()
	markRemoved(view, id)
	_ = l.proposeView(&command{kind: commandSetView, view: view}, func(err error) {
		if err == nil {
			delete(l.proofRounds, id)
			l.config.Logger.Info("removed a drained node", "name", l.getNodeName(id))
		}
	})
}

func markRemoved(view *cluster.View, id cluster.NodeID) {
	view.Nodes[findNodeIndex(view, id)].Removed = true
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
