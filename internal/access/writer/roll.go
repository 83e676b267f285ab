package writer

import (
	"cmp"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/backoff"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const maxFlushTimeoutShift = 6

// rollPolicy paces a log's probes and rolls. A roll cannot be undone, and acknowledgements wait until a leader
// serves it. So only a quorum that is permanently lost forces one; in every other case the writer keeps its
// segment until a leader has advised a roll (journal/roll-policy.md).
type rollPolicy struct {
	// probing is set while a ProbeRoll is recent enough for its response to count.
	probing  bool
	probedAt time.Duration
	// degradedSince is 0 unless the segment was degraded at its last acknowledgement.
	degradedSince time.Duration
	// avoid is the list sent with the current probe or roll.
	avoid []cluster.NodeID
	// failedNodes has the nodes that the rolls since the last acknowledgement have left, newest first.
	failedNodes []cluster.NodeID
	// unacknowledgedRollCount counts the rolls since the last acknowledgement, of which the first was at firstRollAt.
	unacknowledgedRollCount int
	firstRollAt             time.Duration
}

// computeTimeout returns how long the oldest unacknowledged record may wait for a silent replica.
func (r *replicator) computeTimeout() time.Duration {
	return r.client.acknowledgementDelay.computeTimeout(r.waitingSince)
}

// getSlowFlush returns Client.slowFlush, or 0 if it expired before the current wait.
func (r *replicator) getSlowFlush() time.Duration {
	if r.waitingSince < r.client.slowFlushExpiry {
		return r.client.slowFlush
	}
	return 0
}

// computeFlushTimeout returns how long that record may wait for a replica that responds. It is relative
// to the fastest replica, and grows while no shard is faster.
func (r *replicator) computeFlushTimeout() time.Duration {
	expected := max(r.computeTimeout(), r.getSlowFlush())
	for index := range r.replicas {
		if member := &r.replicas[index]; member.acknowledged > r.records.durable {
			expected = max(expected, min(member.firstAcknowledgedAt-r.waitingSince, slowReplicaTimeout))
		}
	}
	return max(slowReplicaTimeout<<r.flushTimeoutShift, slownessFactor*expected)
}

// resetRollBackoff runs just before a record becomes durable. latency is the time since its admission.
func (l *Log) resetRollBackoff(now, latency time.Duration) {
	waited := now - l.replicator.waitingSince
	// A shorter wait would extend no timeout.
	if waited >= failoverTimeout/slownessFactor && (l.replicator.flushTimeoutShift > 0 || now < l.client.slowFlushExpiry) {
		l.client.isSlowFlushUneven = l.replicator.hasFastReplica(waited) || l.client.isSlowFlushUneven && now < l.client.slowFlushExpiry
		l.client.slowFlush, l.client.slowFlushExpiry = max(l.client.slowFlush, waited), now+slowFlushRetention
	}
	// waited is no measure of a fast flush: it is near 0 for each record of a slow batch but the first.
	l.client.slowFlush = min(l.client.slowFlush, latency)
	l.rolls.unacknowledgedRollCount, l.rolls.failedNodes, l.replicator.flushTimeoutShift = 0, nil, 0
}

// isSlow reports whether member has long lacked a record that the other two have acknowledged.
func (r *replicator) isSlow(now time.Duration, member *replica) bool {
	lag := now - max(member.lagSince, member.peer.receivingAt)
	return member.acknowledged < member.lagSequence && lag >= max(slowReplicaTimeout, slownessFactor*r.computeTimeout())
}

func (r *replicator) countRefusals() (count int) {
	for index := range r.replicas {
		if r.replicas[index].refusal != 0 {
			count++
		}
	}
	return count
}

func (r *replicator) listRefusers() (nodes []cluster.NodeID) {
	for index := range r.replicas {
		if r.replicas[index].refusal != 0 {
			nodes = append(nodes, r.replicas[index].peer.node)
		}
	}
	return nodes
}

// isStalled reports whether the oldest unacknowledged record waits for member, and member is worse than late.
func (r *replicator) isStalled(now time.Duration, member *replica) bool {
	if r.records.durable == r.records.admitted || member.acknowledged > r.computeQuorumTail() {
		return false
	}
	// Until a relayed record is queried, its delay may be the relay's.
	if r.records.getEntry(r.records.durable+1).relay != nil {
		return false
	}
	// A replica that acknowledges for other logs, or is still receiving a record, is busy, not gone.
	progressAt := max(r.waitingSince, r.suspectedAt, member.peer.acknowledgedAt, member.peer.receivingAt)
	waited, timeout := now-r.computeTransferTime()-progressAt, r.computeTimeout()
	switch {
	case member.peer.disconnected:
		return true
	case member.peer.receivingAt > r.waitingSince: // a roll would discard the transfer, and a congested link pauses for seconds
		return waited >= r.computeFlushTimeout()
	case r.countRefusals() > r.absentCount && r.flushTimeoutShift == 0:
		// The segment needs a roll anyway. One that was degraded when the leader chose it does not: no shard was better.
		return waited >= MinRetryInterval
	case waited >= r.computeFlushTimeout(): // its disk is silent, even if its process responds
		return true
	case waited < timeout || len(r.client.config.Views.Get().Shards) == 1: // with one shard, a roll would return to it
		return false
	}
	// A query waits in the same queues as the record. So while all three are silent, they are more often overloaded than gone.
	if member.peer.getSilence(now) >= slownessFactor*timeout {
		return true
	}
	// One fast replica suggests that another shard is faster. After a roll that found one as slow, that needs a longer wait.
	isRollDue := r.flushTimeoutShift == 0 || waited >= (slowReplicaTimeout<<r.flushTimeoutShift)/slownessFactor
	isKnownWait := r.client.isSlowFlushUneven && waited < slownessFactor*r.getSlowFlush()
	return isRollDue && !isKnownWait && r.hasFastReplica(waited)
}

// hasFastReplica reports whether one replica acknowledged the oldest waiting record in a small part of waited.
func (r *replicator) hasFastReplica(waited time.Duration) bool {
	return slices.ContainsFunc(r.replicas[:], func(member replica) bool {
		return member.acknowledged > r.records.durable && member.firstAcknowledgedAt-r.waitingSince <= waited/slownessFactor
	})
}

// listSuspects returns the replicas that have not refused the segment, but are slow or stalled.
func (r *replicator) listSuspects(now time.Duration) (suspects []cluster.NodeID) {
	for index := range r.replicas {
		if member := &r.replicas[index]; member.refusal == 0 && (r.isSlow(now, member) || r.isStalled(now, member)) {
			suspects = append(suspects, member.peer.node)
		}
	}
	return suspects
}

func (r *replicator) isDegraded(now time.Duration) bool {
	return r.countRefusals() > 0 || len(r.listSuspects(now)) > 0
}

// updateLags reports whether a replica is slow or has refused the segment.
func (r *replicator) updateLags(now time.Duration) (degraded bool) {
	for index := range r.replicas {
		member := &r.replicas[index]
		if member.acknowledged >= member.lagSequence {
			member.lagSequence, member.lagSince = r.records.durable, now
		}
		degraded = degraded || member.refusal != 0 || r.isSlow(now, member)
	}
	return degraded
}

// scheduleProbeIfDegraded runs after each acknowledgement, so an idle log never probes.
func (l *Log) scheduleProbeIfDegraded(now time.Duration) {
	if !l.replicator.updateLags(now) {
		l.rolls.degradedSince = 0
	} else if l.probeAt == Never {
		l.rolls.degradedSince = cmp.Or(l.rolls.degradedSince, now)
		// All the agents of a shard see a fault at once.
		jitter := time.Duration(l.client.config.Random.Int64N(int64(MaxRetryInterval)))
		l.setTimer(&l.probeAt, now+jitter+backoff.ComputeDelay(now-l.rolls.degradedSince, 0, maxProbeInterval, nil))
	}
}

func (l *Log) probeIfDegraded(now time.Duration) {
	l.probeAt = Never
	if l.replicator.isDegraded(now) {
		l.sendProbe(now)
	}
}

func (l *Log) probeIfStalled(now time.Duration) {
	interval := backoff.ComputeDelay(now-l.replicator.waitingSince, searchInterval, MaxRetryInterval, nil)
	if now-l.rolls.probedAt >= interval &&
		cluster.ReplicaCount-l.replicator.countRefusals()-len(l.replicator.listSuspects(now)) < cluster.Quorum {
		l.sendProbe(now)
	}
}

func (l *Log) sendProbe(now time.Duration) {
	if !l.rolls.probing {
		l.rolls.probing, l.rolls.probedAt, l.rolls.avoid = true, now, l.rolls.addFailedNodes(l.replicator.listSuspects(now))
		l.startRequest(now)
	}
}

func (l *Log) handleAdvice(now time.Duration, advice *protocol.AdviseRoll) {
	if !l.rolls.probing || advice.Segment != l.segment.ID {
		return
	}
	l.rolls.probing = false
	l.cancelRequest()
	if !advice.Roll {
		l.rolls.failedNodes = nil // every shard has failed once, and any may have recovered
	} else if l.replicator.isDegraded(now) {
		l.roll(now) // first, because no replica is a suspect under the longer flush timeout
		l.replicator.flushTimeoutShift = min(l.replicator.flushTimeoutShift+2, maxFlushTimeoutShift)
	}
}

// addFailedNodes appends those of failedNodes that nodes lacks.
func (p *rollPolicy) addFailedNodes(nodes []cluster.NodeID) []cluster.NodeID {
	ownCount := len(nodes)
	for _, node := range p.failedNodes {
		if !slices.Contains(nodes[:ownCount], node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (l *Log) rollIfQuorumIsLost(now time.Duration) {
	if cluster.ReplicaCount-l.replicator.countRefusals() < cluster.Quorum {
		l.roll(now)
	}
}

// listNodesToAvoid returns the replicas that should not serve the next segment.
func (r *replicator) listNodesToAvoid(now time.Duration) []cluster.NodeID {
	nodes := r.listSuspects(now)
	for index := range r.replicas {
		// A node that restarted, or that sealed this segment, can serve the next one.
		member := &r.replicas[index]
		if member.refusal != 0 && member.refusal != protocol.RefusedRestarted && member.refusal != protocol.RefusedSealed {
			nodes = append(nodes, member.peer.node)
		}
	}
	return nodes
}

// roll leaves the segment and asks for the next one.
func (l *Log) roll(now time.Duration) {
	l.rolls.avoid, l.rolls.degradedSince = l.rolls.addFailedNodes(l.replicator.listNodesToAvoid(now)), 0
	if !l.isIdle() {
		l.rolls.failedNodes = l.rolls.avoid
	}
	l.leaveSegment()
	l.cancelRequest()
	l.phase = opening
	if l.rolls.unacknowledgedRollCount++; l.rolls.unacknowledgedRollCount == 1 {
		l.rolls.firstRollAt = now
		l.startRequest(now)
		return
	}
	// Each roll adds a segment to the sequencers' state, so the delay grows as fast as the wait.
	waited := now - l.rolls.firstRollAt
	l.requestedAt = now + backoff.ComputeDelay(waited, MinRetryInterval+waited, 2*MaxRetryInterval, l.client.config.Random)
	l.setTimer(&l.requestAt, l.requestedAt)
}
