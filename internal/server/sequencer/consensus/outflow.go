package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	heartbeatInterval = heartbeatTicks * TickInterval
	// maxOutstandingHeartbeats is the count from which a member gets one heartbeat per heartbeatInterval, not one per read.
	maxOutstandingHeartbeats = 16
)

// outflow drops the redundant messages to one member. Raft sends a heartbeat for each batch of reads, and responds to each
// heartbeat response of a member that is behind with the same entries again. A paused member would multiply the two.
// Dropping is safe, because Raft tolerates loss, and the periodic heartbeat repeats both.
type outflow struct {
	outstandingHeartbeats int
	heartbeatAt           time.Duration
	// The last MsgApp with entries was sent in appendTerm at appendAt, and continued entry appendIndex.
	appendTerm, appendIndex uint64
	appendAt                time.Duration
	// lastIndex is that of its last entry.
	lastIndex uint64
}

// isCommitNotice reports whether message follows a recent append, and adds only a commit index.
func (o *outflow) isCommitNotice(now time.Duration, message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp && len(message.GetEntries()) == 0 &&
		message.GetTerm() == o.appendTerm && message.GetIndex() == o.lastIndex && now-o.appendAt < heartbeatInterval
}

// admitMessage reports whether message is to be sent, and then records it.
func (o *outflow) admitMessage(now time.Duration, message *raftpb.Message) bool {
	switch {
	case message.GetType() == raftpb.MsgHeartbeat:
		if o.outstandingHeartbeats >= maxOutstandingHeartbeats && now-o.heartbeatAt < heartbeatInterval-TickInterval/2 {
			return false
		}
		o.outstandingHeartbeats++
		o.heartbeatAt = now
	case message.GetType() == raftpb.MsgApp && len(message.GetEntries()) > 0:
		if o.appendTerm == message.GetTerm() && o.appendIndex == message.GetIndex() && now-o.appendAt < TickInterval {
			return false
		}
		o.appendTerm, o.appendIndex, o.appendAt = message.GetTerm(), message.GetIndex(), now
		o.lastIndex = message.GetIndex() + uint64(len(message.GetEntries()))
	}
	return true
}
