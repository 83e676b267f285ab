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
	// degradedSilenceTimeout replaces it when a replica has already refused the segment.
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

type rollState struct {
	// probing is set while a ProbeRoll is recent enough for its answer to count.
	probing       bool
	probedAt      time.Duration
	probeAt       time.Duration
	probeInterval time.Duration
	// avoid is the list sent with the current probe or roll.
	avoid []cluster.NodeID
	// unacknowledgedRollCount counts the rolls since the last acknowledgement.
	unacknowledgedRollCount int
	lastRefusal             string
}

func (r *replica) isSlow(now time.Duration) bool {
	return r.acknowledged < r.lagSequence && now-r.lagSince >= slowReplicaTimeout
}

func (l *Log) countRefusals() (count int) {
	for index := range l.replicas {
		if l.replicas[index].refusal != 0 {
			count++
		}
	}
	return count
}

func (l *Log) listRefusers() (nodes []cluster.NodeID) {
	for index := range l.replicas {
		if l.replicas[index].refusal != 0 {
			nodes = append(nodes, l.replicas[index].peer.node)
		}
	}
	return nodes
}

// isSilent reports whether the oldest unacknowledged record has waited too long for r.
func (l *Log) isSilent(now time.Duration, r *replica) bool {
	if l.durable == l.admitted || r.acknowledged > l.durable {
		return false
	}
	timeout := silenceTimeout
	if l.countRefusals() > 0 {
		timeout = degradedSilenceTimeout
	} else if len(l.client.config.Views.Get().Shards) == 1 {
		timeout = slowReplicaTimeout // a roll could only return to the same replicas
	}
	timeout = l.client.acknowledgementDelay.computeTimeout(l.waitingSince, timeout, slowReplicaTimeout)
	// A replica that answers for other logs is busy, not gone.
	now -= l.computeTransferTime()
	return r.peer.disconnected || now-max(l.waitingSince, r.peer.heardAt) >= timeout || now-l.waitingSince >= slowReplicaTimeout
}

// listSuspects returns the replicas that have not refused the segment, but are slow or silent.
func (l *Log) listSuspects(now time.Duration) (suspects []cluster.NodeID) {
	for index := range l.replicas {
		if r := &l.replicas[index]; r.refusal == 0 && (r.isSlow(now) || l.isSilent(now, r)) {
			suspects = append(suspects, r.peer.node)
		}
	}
	return suspects
}

func (l *Log) isDegraded(now time.Duration) bool {
	return l.countRefusals() > 0 || len(l.listSuspects(now)) > 0
}

// scheduleProbeIfDegraded runs after each acknowledgement, so an idle log never probes.
func (l *Log) scheduleProbeIfDegraded(now time.Duration) {
	degraded := false
	for index := range l.replicas {
		r := &l.replicas[index]
		if r.acknowledged >= r.lagSequence {
			r.lagSequence, r.lagSince = l.durable, now
		}
		degraded = degraded || r.refusal != 0 || r.isSlow(now)
	}
	if degraded && l.probeAt == Never {
		jitter := time.Duration(l.client.config.Random.Int64N(int64(probeJitter)))
		l.setTimer(&l.probeAt, now+l.probeInterval+jitter)
	}
}

func (l *Log) probeIfDegraded(now time.Duration) {
	l.probeAt = Never
	if l.isDegraded(now) {
		l.probeInterval = min(2*l.probeInterval+probeJitter, maxProbeInterval)
		l.sendProbe(now)
	}
}

func (l *Log) probeIfStalled(now time.Duration) {
	interval := computeBackoff(now-l.waitingSince, minStalledProbeInterval, maxStalledProbeInterval)
	if now-l.probedAt >= interval && cluster.ReplicaCount-l.countRefusals()-len(l.listSuspects(now)) < cluster.Quorum {
		l.sendProbe(now)
	}
}

func (l *Log) sendProbe(now time.Duration) {
	if !l.probing {
		l.probing, l.probedAt, l.avoid = true, now, l.listSuspects(now)
		l.startRequest(now)
	}
}

func (l *Log) handleAdvice(now time.Duration, advice *protocol.AdviseRoll) {
	if !l.probing || advice.Segment != l.segment.ID {
		return
	}
	l.probing = false
	l.cancelRequest()
	if advice.Roll && l.isDegraded(now) {
		l.roll(now)
	}
}

func (l *Log) rollIfQuorumIsLost(now time.Duration) {
	if cluster.ReplicaCount-l.countRefusals() < cluster.Quorum {
		l.roll(now)
	}
}

// roll leaves the segment and asks for the next one.
func (l *Log) roll(now time.Duration) {
	l.avoid = l.listSuspects(now)
	for index := range l.replicas {
		// A node that restarted, or that sealed this segment, can serve the next one.
		if r := &l.replicas[index]; r.refusal != 0 && r.refusal != protocol.RefusedRestarted && r.refusal != protocol.RefusedSealed {
			l.avoid = append(l.avoid, r.peer.node)
		}
	}
	l.leaveSegment()
	l.cancelRequest()
	l.phase, l.probeInterval = opening, 0
	l.unacknowledgedRollCount++
	if l.unacknowledgedRollCount == 1 {
		l.startRequest(now)
		return
	}
	// Each roll adds a segment to the sequencers' state, so a cluster that
	// refuses every record must not cause a tight loop.
	backoff := min(minRollBackoff<<min(l.unacknowledgedRollCount-2, 16), maxRollBackoff)
	l.requestedAt = now + backoff
	l.setTimer(&l.requestAt, now+l.client.addJitter(backoff))
}
