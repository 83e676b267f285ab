package consensus

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// ErrDiverged is the error after which the owner must start the node on an empty storage.
var ErrDiverged = errors.New("the Raft state differs from the group's, and holds no command that the group lacks")

// CheckDiverged fails if the node can never catch up, and a current voter has every command that it has applied.
// The entries after those are the ones that Raft would overwrite if the node had not learned of its last commit.
func (n *Node) CheckDiverged() error {
	if n.gate.isBootstrapObsolete {
		return fmt.Errorf("%w: the group has formed from another bootstrap", ErrDiverged)
	}
	if n.isDiverged() && n.gate.sharedPoint != nil && *n.gate.sharedPoint == n.config.GetCommitPoint() {
		return ErrDiverged
	}
	return nil
}

// checkDivergence records a MsgApp that contradicts the last applied entry. Raft never replaces a committed entry,
// so it rejects that message and each repetition. The leader of an earlier term may lack the entry without a loss.
func (n *Node) checkDivergence(message *raftpb.Message) {
	applied := n.applied.Entry
	if message.GetType() == raftpb.MsgApp && message.GetTerm() >= n.log.state.Term &&
		message.GetIndex() == applied.Index && message.GetLogTerm() != applied.Term {
		n.divergedEntry = applied
	}
}

// isDiverged is false again once a snapshot or a leader with the entry has advanced the applied state.
func (n *Node) isDiverged() bool {
	return n.divergedEntry.Index != 0 && n.divergedEntry == n.applied.Entry
}
