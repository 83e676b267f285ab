package writer

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/backoff"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// After a loss, a replica gets minResendWindow records at a time, and resendWindowGrowth more for each that
	// it acknowledges. One that is down or overloaded would otherwise get the whole window at every check.
	minResendWindow    = 4
	resendWindowGrowth = 4
)

// replica is the writer's view of one member of its segment.
type replica struct {
	peer *peer
	// sent is the last sequence queued under this value of peer.connection.
	sent, connection uint64
	acknowledged     uint64
	acknowledgedAt   time.Duration
	// firstAcknowledgedAt is the time of its first acknowledgement of a record that is not durable, since replicator.waitingSince.
	// That measures its speed: the later ones depend on when the agent saves.
	firstAcknowledgedAt time.Duration
	// isRegistered means that the grant was sent under connection.
	isRegistered bool
	// resendWindow bounds the records in flight, unless it is 0.
	resendWindow uint64
	// refusal is set once the replica will acknowledge nothing more.
	refusal protocol.RefusalReason
	// RefusedOverloaded suspends sending from pausedAt to pausedUntil.
	pausedAt, pausedUntil time.Duration
	// If acknowledged < lagSequence, the replica has lacked that durable sequence since lagSince.
	lagSequence uint64
	lagSince    time.Duration
	// isBehind means that it has lacked a durable record for minRelayTimeout, and has not caught up since.
	isBehind bool
}

func (r *replica) recordAcknowledgement(signed protocol.SignedTail) {
	if signed.Tail <= r.acknowledged {
		return
	}
	if r.resendWindow != 0 {
		r.resendWindow += resendWindowGrowth * (signed.Tail - r.acknowledged)
	}
	r.acknowledged = signed.Tail
}

// replicator sends a log's admitted records to the replicas of its segment, and tracks what each has acknowledged.
type replicator struct {
	client *Client
	// records is only read.
	records *recordQueue

	replicas    [cluster.ReplicaCount]replica
	lastRefusal string
	// proof has the signatures that made the last record durable.
	proof signatures
	// waitingSince is when sequence durable+1 became the oldest unacknowledged one.
	waitingSince time.Duration
	queriedAt    time.Duration
	// flushTimeoutShift quadruples the flush timeout for each roll that was advised since the last acknowledgement.
	flushTimeoutShift int
	// absentCount counts the replicas that the segment was opened without.
	absentCount int
	// checkedView is the last view that hasRemovedReplica compared with the segment.
	checkedView *cluster.View
	relayRoute
}

// enterSegment starts counting acknowledgements in l.segment, and sends the unacknowledged records.
func (l *Log) enterSegment(now time.Duration) {
	l.phase = appending
	l.client.logsBySegment[l.segment.ID] = l
	l.replicator.setReplicas(&l.segment)
	l.records.moveToSegment(l.segment.ID, l.grant)
	l.restartReplicationTimers(now)
	if l.isIdle() {
		l.client.scheduleRegistration(now)
	}
}

func (r *replicator) setReplicas(segment *protocol.Segment) {
	r.checkedView, r.proof, r.absentCount, r.relayRoute = nil, signatures{}, 0, relayRoute{}
	for index, member := range segment.Replicas {
		r.replicas[index] = replica{peer: r.client.getPeer(member.Node), acknowledged: r.records.durable}
		if member.Boot == 0 {
			r.replicas[index].refusal = protocol.RefusedRestarted
			r.absentCount++
		}
	}
}

// leaveSegment stops counting acknowledgements. It is irreversible: the segment
// may now be closed at l.records.durable.
func (l *Log) leaveSegment() {
	delete(l.client.logsBySegment, l.segment.ID)
	l.checkAt, l.probeAt, l.rolls.probing = Never, Never, false
}

func (l *Log) restartReplicationTimers(now time.Duration) {
	l.replicator.waitingSince, l.replicator.queriedAt, l.replicator.lateRelay = now, now, nil
	if l.records.durable < l.records.admitted {
		l.setTimer(&l.checkAt, now+MinRetryInterval)
	} else {
		l.checkAt = Never
	}
}

func (r *replicator) sendToReplicas(now time.Duration) {
	r.sendThroughRelay(now)
	for index := range r.replicas {
		r.sendToReplica(now, &r.replicas[index])
	}
}

// sendToReplica queues the unacknowledged records that target lacks. Durable
// records are gone from the writer: a replica gets those from its peers.
func (r *replicator) sendToReplica(now time.Duration, target *replica) {
	isPaused := now < target.pausedUntil
	if target.refusal != 0 || isPaused && target.acknowledgedAt <= target.pausedAt {
		return
	}
	if target.connection != target.peer.connection {
		target.connection, target.isRegistered = target.peer.connection, false
		r.restartSending(target)
	}
	held, last := max(target.acknowledged, r.records.durable), r.records.admitted
	if isPaused { // a log server has a reserve for one record of each segment
		last = min(last, held+1)
	} else if target.resendWindow != 0 {
		last = min(last, held+target.resendWindow)
	}
	target.sent = max(target.sent, held)
	for target.sent < last && r.client.send(target.peer.node, r.records.getEntry(target.sent+1).message) {
		target.sent, target.isRegistered = target.sent+1, true
	}
}

// restartSending treats the records in flight to target as lost.
func (r *replicator) restartSending(target *replica) {
	if target.sent > max(target.acknowledged, r.records.durable) {
		target.sent, target.resendWindow = 0, minResendWindow
	}
}

func (l *Log) findReplica(node cluster.NodeID) *replica {
	if index := l.segment.FindReplica(node); index >= 0 {
		return &l.replicator.replicas[index]
	}
	return nil
}

func (c *Client) handleAcknowledgements(now time.Duration, source *peer, message *protocol.Acknowledge) {
	source.acknowledgedAt = now
	for _, relayed := range message.Relayed {
		if log := c.logsBySegment[relayed.Segment]; log != nil {
			log.replicator.isRelayOffered = message.OffersRelay
			log.handleAcknowledgement(now, relayed.Replica, relayed.SignedTail, source)
		}
	}
	for _, tail := range message.Tails {
		if log := c.logsBySegment[tail.Segment]; log != nil {
			if log.replicator.isRelayOffered = message.OffersRelay; tail.Tail > log.records.durable {
				log.replicator.judgeRelay(now, source, false)
			}
			log.handleAcknowledgement(now, source.node, tail, nil)
		}
	}
}

// handleAcknowledgement takes what node has signed. relay is nil if that came directly.
func (l *Log) handleAcknowledgement(now time.Duration, node cluster.NodeID, signed protocol.SignedTail, relay *peer) {
	source := l.findReplica(node)
	if source == nil || signed.Tail <= min(source.acknowledged, l.records.durable) || signed.Tail > l.records.getLast() {
		return
	}
	source.recordAcknowledgement(signed)
	source.acknowledgedAt = now
	agreeingCount, differingCount := 0, 0
	if signed.Tail > l.records.durable {
		if source.firstAcknowledgedAt <= l.replicator.waitingSince {
			source.firstAcknowledgedAt = now
		}
		agreeingCount, differingCount = l.records.getEntry(signed.Tail).signatures.addSignature(l.segment.FindReplica(node), signed)
	}
	// Replicas differ only if the record changed on its way to one. A new segment gets it again.
	if l.replicator.hasRemovedReplica() || differingCount > 0 {
		l.roll(now)
		return
	}
	l.replicator.sendToReplica(now, source)
	if quorumTail := signed.Tail; agreeingCount >= cluster.Quorum {
		l.replicator.proof = l.records.getEntry(quorumTail).signatures
		l.client.acknowledgementDelay.addSample(now, now-l.replicator.waitingSince-l.replicator.computeTransferTime())
		latency := now - l.records.getEntry(quorumTail).admittedAt
		l.replicator.observeQuorum(now, l.records.getEntry(quorumTail), relay)
		l.resetRollBackoff(now, latency)
		l.markDurable(now, quorumTail)
		l.restartReplicationTimers(now)
		l.admitRecords(now)
		l.scheduleProbeIfDegraded(now)
		l.releaseIfDrained(now)
	}
}

// listAcknowledgements returns the proof that the segment is durable through records.durable.
func (r *replicator) listAcknowledgements(segment protocol.SegmentID) (acknowledgements protocol.Acknowledgements) {
	for index, signed := range r.proof {
		if acknowledgements[index] = (protocol.SignedTail{Segment: segment, Hash: signed.hash, MAC: signed.mac}); signed.isReceived {
			acknowledgements[index].Tail = r.records.durable
		}
	}
	return acknowledgements
}

// hasRemovedReplica reports whether a replica was removed by force. A recovery
// ignores such a replica, so no further quorum may include it.
func (r *replicator) hasRemovedReplica() bool {
	view := r.client.config.Views.Get()
	if view == r.checkedView {
		return false
	}
	r.checkedView = view
	return slices.ContainsFunc(r.replicas[:], func(member replica) bool {
		node, _ := view.FindNode(member.peer.node)
		return node.Removed
	})
}

// computeQuorumTail exceeds records.durable only if acknowledgements were lost, so that no two replicas have signed one sequence.
func (r *replicator) computeQuorumTail() uint64 {
	var tails [cluster.ReplicaCount]uint64
	for index := range r.replicas {
		tails[index] = r.replicas[index].acknowledged
	}
	slices.Sort(tails[:])
	return tails[cluster.ReplicaCount-cluster.Quorum]
}

func (l *Log) handleRefusal(now time.Duration, node cluster.NodeID, message *protocol.RefuseAppend) {
	source := l.findReplica(node)
	// A log that has stopped its renewals needs no segment before its next record.
	if source == nil || source.refusal != 0 || message.Reason == 0 || l.isIdle() && l.renewAt == Never {
		return
	}
	l.replicator.lastRefusal = message.Detail
	if message.Reason == protocol.RefusedOverloaded {
		l.replicator.restartSending(source)
		source.pausedAt, source.pausedUntil = now, now+computeCheckDelay(now-l.replicator.waitingSince)
		return
	}
	source.refusal = message.Reason
	l.rollIfQuorumIsLost(now)
}

// handleLoss sends again what a replica has said that it lacks.
func (l *Log) handleLoss(now time.Duration, node cluster.NodeID, sequence uint64) {
	if source := l.findReplica(node); source != nil && sequence > max(source.acknowledged, l.records.durable) {
		l.replicator.restartSending(source)
		l.replicator.sendToReplica(now, source)
	}
}

func (r *replicator) computeTransferTime() time.Duration {
	return time.Duration(r.records.usage.UnacknowledgedBytes) * transferTimePerByte
}

// checkReplicas runs while the oldest unacknowledged record is late.
func (l *Log) checkReplicas(now time.Duration) {
	l.replicator.sendToReplicas(now)
	l.replicator.queryIfDue(now)
	l.checkAt = now + computeCheckDelay(now-l.replicator.waitingSince)
	l.probeIfStalled(now)
}

// queryIfDue asks for the oldest unacknowledged record, twice in a timeout. That finds a loss, and shows which replicas are alive.
func (r *replicator) queryIfDue(now time.Duration) {
	interval := backoff.ComputeDelay(now-r.waitingSince, r.computeTimeout()/2, slowReplicaTimeout, nil)
	if record := r.records.getEntry(r.records.durable + 1); record.relay != nil {
		if !r.isRelayLate(now, record) {
			return
		}
		r.suspectRelay(now, record)
	} else if now-r.queriedAt < interval || now-r.waitingSince < r.computeTransferTime() {
		return
	}
	r.queriedAt, r.queriedThrough = now, r.records.admitted
	oldest := r.records.getEntry(r.records.durable + 1).message
	query := &protocol.QueryAppend{
		Segment: oldest.Segment, Grant: oldest.Grant, Sequence: oldest.Record.Sequence, RecordSize: uint32(oldest.GetPayloadSize()),
	}
	for index, signed := range r.records.getEntry(query.Sequence).signatures {
		if member := &r.replicas[index]; member.refusal == 0 && !signed.isReceived {
			r.client.sendQuery(now, member.peer, query)
		}
	}
}
