package segments

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/liveness"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

const (
	// The sweep visits all live segments in sweepTickCount ticks, but at most Limits.SweptPerTick in one.
	sweepTickCount = 20
	// RollGracePeriod lets a live writer roll, which does not interrupt its
	// acknowledgements, before the leader seals a degraded segment.
	RollGracePeriod = 3 * time.Second

	minAnnouncementInterval = 100 * time.Millisecond
	maxAnnouncementShift    = 4

	// A shard is overloaded if it has half as many open segments again as the
	// least loaded healthy one, and minImbalance more. After RebalanceDelay of
	// that, one segment per tick is recovered, so that its writer moves.
	// Counts are weighted. A slow shard is allowed only an eighth more, or it would still saturate long before the others.
	minImbalance   = 32
	RebalanceDelay = 15 * time.Second
)

// Sweeper scans the live segments cyclically for work that nobody asks for.
type Sweeper struct {
	*controller.Term
	Placer    *Placer
	recoverer *Recoverer

	nextIndex int
	// runningCount counts the recoveries younger than FillTimeout. Older ones wait
	// for a server, and must not hold up the segments of other shards.
	runningCount int
	// balancedAt is the last time at which no shard was overloaded.
	balancedAt time.Duration
}

func (s *Sweeper) sweepSegments(blockingDisks []cluster.NodeID) {
	live := s.State.LiveSegments
	overloadedShard := s.findOverloadedShard()
	s.runningCount, s.Placer.blockingDisks = 0, blockingDisks
	for _, r := range s.recoverer.recoveries {
		if s.Now-r.since < FillTimeout {
			s.runningCount++
		}
	}
	for range min((len(live)+sweepTickCount-1)/sweepTickCount, s.Limits.SweptPerTick) {
		s.nextIndex = (s.nextIndex + 1) % len(live)
		swept := live[s.nextIndex]
		switch {
		case swept.Closed:
			getProgress(swept).isEndReplicated = getProgress(swept).isEndReplicated || mayBeFrozen(swept) && s.recoverer.isEndOnMajority(swept)
			if !getProgress(swept).hasDeadline || s.Now >= getProgress(swept).deadline {
				s.announceEnd(swept)
				s.recoverer.probeRequestedTail(swept)
			}
		case getProgress(swept).recovery != nil:
		case swept.AgentLog.HasFencedSegment() || swept.AgentLog.HasLostSegment():
			s.recoverer.StartRecovery(swept)
		case s.runningCount < maxAbandonedRecoveries && (s.isAbandoned(swept) || len(s.Placer.blockingDisks) > 0):
			s.runningCount++
			s.recoverer.StartRecovery(swept)
		case swept.Shard == overloadedShard && s.Placer.countTrustedReplicas(&swept.Replicas, nil) == cluster.ReplicaCount:
			overloadedShard = 0
			s.recoverer.StartRecovery(swept)
		default:
			s.checkOpenSegment(swept)
		}
	}
}

// announceEnd sends the end of a closed segment to its shard. The servers then
// report it as durable, even if its writer is gone and only one of them is up.
func (s *Sweeper) announceEnd(closed *state.Segment) {
	announcement := &protocol.SegmentStates{Known: []protocol.SegmentState{closed.SegmentState}}
	shard, _ := s.State.View.FindShard(closed.Shard)
	for _, member := range shard.Members {
		s.Sender.Send(protocol.AddressOf(member), announcement)
	}
	progress := getProgress(closed)
	progress.hasDeadline, progress.deadline = true, s.Now+minAnnouncementInterval<<min(progress.announcementCount, maxAnnouncementShift)
	progress.announcementCount++
}

// segmentCondition summarizes the replicas of an open segment.
type segmentCondition struct {
	// isDegraded: a replica is leaving, restarted or long down, or is back after
	// being down at the open. One more failure could then block recovery.
	isDegraded bool
	// hasQuorum: two replicas may still acknowledge, now or after a pause.
	hasQuorum bool
	// isRecoverable: the replicas that are up meet a seal condition.
	isRecoverable bool
	// hasLiveMajority: they suffice for a partial attempt.
	hasLiveMajority bool

	hasDrainingReplica, hasRemovedReplica bool
}

func (c *Recoverer) assessSegment(open *state.Segment) (condition segmentCondition) {
	var eligibleCount, matchingUpCount, upCount, downCount int
	for index, replica := range open.Replicas {
		server := c.Peers.GetPeer(replica.Node)
		if c.State.IsRemoved(replica.Node) {
			condition.isDegraded, condition.hasRemovedReplica = true, true
			continue
		}
		if c.State.View.IsDraining(replica.Node) {
			condition.isDegraded, condition.hasDrainingReplica = true, true
		}
		isUp := server.IsUp(c.Now)
		if isUp {
			upCount++
		} else {
			downCount++
		}
		switch r := getProgress(open).recovery; {
		case replica.Boot == 0:
			condition.isDegraded = condition.isDegraded || server.IsUsable(c.Now)
		case server.HasRestarted(replica) || r != nil && r.hasDroppedRecords[index]:
			condition.isDegraded = true
		case isUp:
			eligibleCount++
			matchingUpCount++
		default:
			eligibleCount++
			condition.isDegraded = condition.isDegraded || c.Now-server.LastSeen >= liveness.LongDownTimeout
		}
	}
	condition.hasQuorum = eligibleCount >= cluster.Quorum
	condition.isRecoverable = matchingUpCount >= cluster.Quorum || downCount == 0
	condition.hasLiveMajority = upCount >= cluster.Quorum
	return condition
}

// checkOpenSegment recovers a degraded segment. It starts no recovery that
// can publish nothing, which would only stop a writer that reaches more than the leader does.
// After a forced removal that is the aim: the writer may still count the removed replica.
func (s *Sweeper) checkOpenSegment(open *state.Segment) {
	condition, progress := s.recoverer.assessSegment(open), getProgress(open)
	if !condition.isDegraded {
		progress.hasDeadline = false
		return
	}
	if !progress.hasDeadline {
		progress.hasDeadline, progress.deadline = true, s.Now+RollGracePeriod
	}
	isDue := !condition.hasQuorum || condition.hasDrainingReplica || s.Now >= progress.deadline
	canProgress := condition.isRecoverable || condition.hasLiveMajority
	if (isDue && canProgress || condition.hasRemovedReplica) && s.runningCount < s.Limits.AutomaticRecoveries {
		s.runningCount++
		s.recoverer.StartRecovery(open)
	}
}

// findOverloadedShard returns the shard to move a segment from, or 0. Writers
// never leave a healthy shard, so an added or repaired one would stay empty.
func (s *Sweeper) findOverloadedShard() cluster.ShardID {
	var busiest cluster.ShardID
	var highestLoad int
	for _, shard := range s.State.View.Shards {
		if load := s.Placer.weights.weighCount(shard.ID, s.State.OpenCounts[shard.ID]); load > highestLoad {
			busiest, highestLoad = shard.ID, load
		}
	}
	idlest, _ := s.Placer.choosePlacement(nil, 0)
	tolerance := idlest.load / 2
	if s.Placer.weights.slow[busiest] != 0 {
		tolerance = idlest.load / 8
	}
	if idlest.trustedCount < cluster.ReplicaCount || highestLoad < idlest.load+max(tolerance, minImbalance) {
		s.balancedAt = s.Now
	}
	if s.Now-max(s.balancedAt, s.Since) < RebalanceDelay {
		return 0
	}
	return busiest
}
