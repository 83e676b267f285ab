package writer

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// A roll cannot be undone, and acknowledgements wait until a leader serves it.
// So only a quorum that is permanently lost forces one; in every other case the
// writer keeps its segment until a leader has advised a roll. journal/roll-policy.md
// has the reasons for these values.
const (
	// slowReplicaTimeout is the lag at which a replica justifies a roll. It
	// exceeds the pauses that the cluster is expected to tolerate.
	slowReplicaTimeout = 3 * time.Second
	// silenceTimeout is how long the replicas that a record waits for may send nothing.
	silenceTimeout = 400 * time.Millisecond
	// overloadTimeout replaces both in an overload, in which a roll only adds handshakes.
	overloadTimeout = 10 * time.Second
	// degradedSilenceTimeout replaces silenceTimeout when a replica has already refused the segment.
	degradedSilenceTimeout = minCheckInterval
	// The first probe of a degraded segment comes at a random time within
	// probeJitter, because all the agents of a shard see a fault at once.
	probeJitter      = time.Second
	maxProbeInterval = 8 * time.Second
	// The bounds of the interval between probes while acknowledgements are stalled.
	minStalledProbeInterval = 50 * time.Millisecond
	maxStalledProbeInterval = time.Second
	// The bounds of the delay before a roll that follows a segment with no acknowledgement.
	minRollBackoff = 10 * time.Millisecond
	maxRollBackoff = 2 * time.Second
)

// rollPolicy paces a log's probes and rolls.
type rollPolicy struct {
	// probing is set while a ProbeRoll is recent enough for its response to count.
	probing       bool
	probedAt      time.Duration
	probeInterval time.Duration
	// avoid is the list sent with the current probe or roll.
	avoid []cluster.NodeID
	// unacknowledgedRollCount counts the rolls since the last acknowledgement.
	unacknowledgedRollCount int
}

// recordRoll returns the delay before the roll's request. Each roll adds a segment to the
// sequencers' state, so a cluster that refuses every record must not cause a tight loop.
func (p *rollPolicy) recordRoll(avoid []cluster.NodeID) time.Duration {
	p.avoid, p.probeInterval = avoid, 0
	if p.unacknowledgedRollCount++; p.unacknowledgedRollCount == 1 {
		return 0
	}
	return min(minRollBackoff<<min(p.unacknowledgedRollCount-2, 16), maxRollBackoff)
}

func (p *rollPolicy) backOffProbes() {
	p.probeInterval = min(2*p.probeInterval+probeJitter, maxProbeInterval)
}

func (r *replicator) isSlow(now time.Duration, member *replica) bool {
	timeout := slowReplicaTimeout
	if r.client.isOverloaded(now) {
		timeout = overloadTimeout
	}
	return member.acknowledged < member.lagSequence && now-member.lagSince >= timeout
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

// isSilent reports whether the oldest unacknowledged record has waited too long for member.
func (r *replicator) isSilent(now time.Duration, member *replica) bool {
	if r.records.durable == r.records.admitted || member.acknowledged > r.records.durable {
		return false
	}
	timeout := silenceTimeout
	if r.countRefusals() > 0 {
		timeout = degradedSilenceTimeout
	} else if r.client.isOverloaded(r.waitingSince) {
		return member.peer.disconnected || now-r.computeTransferTime()-r.waitingSince >= overloadTimeout
	} else if len(r.client.config.Views.Get().Shards) == 1 {
		timeout = slowReplicaTimeout // a roll could only return to the same replicas
	}
	timeout = r.client.acknowledgementDelay.computeTimeout(r.waitingSince, timeout, slowReplicaTimeout)
	// A replica that responds for other logs is busy, not gone.
	now -= r.computeTransferTime()
	return member.peer.disconnected || now-max(r.waitingSince, member.peer.heardAt) >= timeout || now-r.waitingSince >= slowReplicaTimeout
}

// listSuspects returns the replicas that have not refused the segment, but are slow or silent.
func (r *replicator) listSuspects(now time.Duration) (suspects []cluster.NodeID) {
	for index := range r.replicas {
		if member := &r.replicas[index]; member.refusal == 0 && (r.isSlow(now, member) || r.isSilent(now, member)) {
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
	if l.replicator.updateLags(now) && l.probeAt == Never {
		jitter := time.Duration(l.client.config.Random.Int64N(int64(probeJitter)))
		l.setTimer(&l.probeAt, now+l.rolls.probeInterval+jitter)
	}
}

func (l *Log) probeIfDegraded(now time.Duration) {
	l.probeAt = Never
	if l.replicator.isDegraded(now) {
		l.rolls.backOffProbes()
		l.sendProbe(now)
	}
}

func (l *Log) probeIfStalled(now time.Duration) {
	interval := computeBackoff(now-l.replicator.waitingSince, minStalledProbeInterval, maxStalledProbeInterval)
	if now-l.rolls.probedAt >= interval &&
		cluster.ReplicaCount-l.replicator.countRefusals()-len(l.replicator.listSuspects(now)) < cluster.Quorum {
		l.sendProbe(now)
	}
}

func (l *Log) sendProbe(now time.Duration) {
	if !l.rolls.probing {
		l.rolls.probing, l.rolls.probedAt, l.rolls.avoid = true, now, l.replicator.listSuspects(now)
		l.startRequest(now)
	}
}

func (l *Log) handleAdvice(now time.Duration, advice *protocol.AdviseRoll) {
	if !l.rolls.probing || advice.Segment != l.segment.ID {
		return
	}
	l.rolls.probing = false
	l.cancelRequest()
	if advice.Roll && l.replicator.isDegraded(now) {
		l.roll(now)
	}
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
	backoff := l.rolls.recordRoll(l.replicator.listNodesToAvoid(now))
	l.leaveSegment()
	l.cancelRequest()
	l.phase = opening
	if backoff == 0 {
		l.startRequest(now)
		return
	}
	l.requestedAt = now + backoff
	l.setTimer(&l.requestAt, now+l.client.addJitter(backoff))
}
