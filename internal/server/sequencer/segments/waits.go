package segments

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

const (
	// slowRecoveryAge is the age at which the status lists a recovery.
	slowRecoveryAge = time.Second
	// slowAnnouncementCount announcements take about three seconds.
	slowAnnouncementCount = 6
)

// Wait groups logs that wait for the same thing.
type Wait struct {
	Shard cluster.ShardID
	// Awaited is padded with 0. It is empty if the logs wait for a cut.
	Awaited [cluster.ReplicaCount]cluster.NodeID
	// IsLost means that they wait for a segment of the shard that is marked as lost.
	IsLost bool
}

// FindWait reports whether a live segment has been waiting for long, and for what.
func (s *Sweeper) FindWait(live *state.Segment) (key Wait, isWaiting bool) {
	key.Shard = live.Shard
	progress := getProgress(live)
	switch r := progress.recovery; {
	case live.Closed && live.AgentLog.HasLostSegment():
		return Wait{Shard: live.AgentLog.FindLostSegment().Shard, IsLost: true}, true
	case live.Closed:
		// The problem of an incomplete shard suggests a loss, so it always waits for the announcements.
		return key, progress.announcementCount >= slowAnnouncementCount || progress.wasClosedBeforeTerm && !s.IsShardIncomplete(live.Shard)
	case r != nil:
		return key, s.Now-r.since >= slowRecoveryAge && copy(key.Awaited[:], s.recoverer.listAwaitedReplicas(r)) > 0
	case progress.hasDeadline && s.Now >= progress.deadline:
		return key, !s.recoverer.IsRecoverable(live) && copy(key.Awaited[:], s.recoverer.ListDownReplicas(live)) > 0
	}
	return key, false
}

// ListDownReplicas omits the replicas that are removed.
func (c *Recoverer) ListDownReplicas(live *state.Segment) (down []cluster.NodeID) {
	for _, replica := range live.Replicas {
		if !c.State.IsRemoved(replica.Node) && !c.Peers.GetPeer(replica.Node).IsUp(c.Now) {
			down = append(down, replica.Node)
		}
	}
	return down
}

// IsShardIncomplete reports whether every server of a shard responds, and yet every member lacks records.
func (s *Sweeper) IsShardIncomplete(id cluster.ShardID) bool {
	for index, server := range s.State.View.ListShardServers(id) {
		if !s.Peers.IsResponsive(server) || index < cluster.ReplicaCount && s.Peers.GetPeer(server).Health.UnderReplicatedSegments == 0 {
			return false
		}
	}
	return true
}
