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

// unrecoverableSets maps each replica set whose open segments cannot be recovered to its down replicas, padded with 0.
type unrecoverableSets map[state.ReplicaSet][cluster.ReplicaCount]cluster.NodeID

func (s *Sweeper) findUnrecoverableSets() unrecoverableSets {
	sets := unrecoverableSets{}
	for set := range s.State.OpenCountsByReplicaSet {
		var sample state.Segment
		var down [cluster.ReplicaCount]cluster.NodeID
		sample.Replicas = set.Replicas
		if !s.recoverer.IsRecoverable(&sample) && copy(down[:], s.recoverer.ListDownReplicas(&sample)) > 0 {
			sets[set] = down
		}
	}
	return sets
}

// VisitWaits calls visit, in no particular order, for each live segment that has been waiting for long.
// A scan of all live segments delays Raft's heartbeats. Unless a replica set is unrecoverable, only closed and recovering ones can wait.
func (s *Sweeper) VisitWaits(visit func(agent string, key Wait)) {
	unrecoverable := s.findUnrecoverableSets()
	visitSegment := func(live *state.Segment) {
		if key, isWaiting := s.findWait(live, unrecoverable); isWaiting {
			visit(live.Agent, key)
		}
	}
	if len(unrecoverable) > 0 {
		for _, live := range s.State.LiveSegments {
			visitSegment(live)
		}
		return
	}
	for _, closed := range s.State.ClosedSegments {
		visitSegment(closed)
	}
	for _, r := range s.recoverer.recoveries {
		if !r.segment.Closed {
			visitSegment(r.segment)
		}
	}
}

func (s *Sweeper) findWait(live *state.Segment, unrecoverable unrecoverableSets) (key Wait, isWaiting bool) {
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
		key.Awaited, isWaiting = unrecoverable[live.GetReplicaSet()]
	}
	return key, isWaiting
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
