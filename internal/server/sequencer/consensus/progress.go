package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// HasFlushed reports whether member has told this leader, in this term, that it flushed the
// log through index. A member that restarts raises the term, so no later boot of it has voted.
func (n *Node) HasFlushed(member cluster.NodeID, index uint64) (hasFlushed bool) {
	n.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		hasFlushed = hasFlushed || id == uint64(member) && progress.Match >= index
	})
	return hasFlushed && n.leadership.IsLeading
}
