package consensus

import "go.etcd.io/raft/v3/raftpb"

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
