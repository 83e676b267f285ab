package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// mustDelayCommit reports whether a new leader must ignore response, a MsgAppResp, because of Config.MayCommitInherited.
// Raft commits the entries of earlier terms only through the leader's first entry, which is its last until it leads.
// An ignored response is a lost message to Raft, so each heartbeat causes another.
func (n *Node) mustDelayCommit(response *raftpb.Message) bool {
	if n.config.MayCommitInherited == nil || n.role != raft.StateLeader || n.leadership.IsLeading || response.GetReject() {
		return false
	}
	unapplied, err := n.log.listEntries(n.applied.Entry.Index + 1)
	n.recordError(err)
	hasData := slices.ContainsFunc(unapplied, func(entry *raftpb.Entry) bool { return len(entry.GetData()) > 0 })
	return hasData && response.GetIndex() >= unapplied[len(unapplied)-1].GetIndex() && !n.config.MayCommitInherited()
}
