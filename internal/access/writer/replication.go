package writer

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// Losses that the writer knows of (a disconnection, a full queue, an overloaded
	// replica) are repaired at these intervals.
	minCheckInterval = 20 * time.Millisecond
	maxCheckInterval = 250 * time.Millisecond
	// A stream loses nothing silently, so resending on a timeout mostly adds load
	// to a replica that is slow. It is rare, and backs off.
	minRetransmitTimeout = 500 * time.Millisecond
	maxRetransmitTimeout = 4 * time.Second
	// After a loss, a replica gets minResendWindow records at a time, and resendWindowGrowth more for each that
	// it acknowledges. One that is down or overloaded would otherwise get the whole window at every check.
	minResendWindow    = 4
	resendWindowGrowth = 4
	// transferTimePerByte, 10 MB/s, extends timeouts while large records are in flight.
	transferTimePerByte = 100 * time.Nanosecond
)

// replica is the writer's view of one member of its segment.
type replica struct {
	peer *peer
	// sent is the last sequence queued under this value of peer.connection.
	sent, connection uint64
	acknowledged     uint64
	// resendWindow bounds the records in flight, unless it is 0.
	resendWindow uint64
	// mac is that of the protocol.SignedTail for acknowledged.
	mac [8]byte
	// refusal is set once the replica will acknowledge nothing more.
	refusal protocol.RefusalReason
	// pausedUntil suspends sending after RefusedOverloaded.
	pausedUntil time.Duration
	// If acknowledged < lagSequence, the replica has lacked that durable sequence since lagSince.
	lagSequence uint64
	lagSince    time.Duration
}

type replicationState struct {
	// waitingSince is when sequence durable+1 became the oldest unacknowledged one.
	waitingSince time.Duration
	// checkAt is set while the log is appending and has unacknowledged records.
	checkAt           time.Duration
	retransmittedAt   time.Duration
	retransmitTimeout time.Duration
	// checkedView is the last view that hasRemovedReplica compared with the segment.
	checkedView *cluster.View
}

// enterSegment starts counting acknowledgements in l.segment, and sends the unacknowledged records.
func (l *Log) enterSegment(now time.Duration) {
	l.phase, l.checkedView = appending, nil
	l.client.logsBySegment[l.segment.ID] = l
	for index, member := range l.segment.Replicas {
		l.replicas[index] = replica{peer: l.client.getPeer(member.Node), acknowledged: l.durable}
		if member.Boot == 0 {
			l.replicas[index].refusal = protocol.RefusedRestarted
		}
	}
	for sequence := l.durable + 1; sequence <= l.getLast(); sequence++ {
		record := l.getEntry(sequence)
		record.message = &protocol.Append{Segment: l.segment.ID, Grant: l.grant, Record: record.message.Record}
	}
	l.restartReplicationTimers(now)
}

// leaveSegment stops counting acknowledgements. It is irreversible: the segment
// may now be closed at l.durable.
func (l *Log) leaveSegment() {
	delete(l.client.logsBySegment, l.segment.ID)
	l.checkAt, l.probeAt, l.probing = Never, Never, false
}

func (l *Log) restartReplicationTimers(now time.Duration) {
	l.waitingSince, l.retransmittedAt = now, now
	l.retransmitTimeout = l.client.acknowledgementDelay.computeTimeout(now, minRetransmitTimeout, maxRetransmitTimeout)
	if l.durable < l.admitted {
		l.setTimer(&l.checkAt, now+minCheckInterval)
	} else {
		l.checkAt = Never
	}
}

func (l *Log) sendToReplicas(now time.Duration) {
	for index := range l.replicas {
		l.sendToReplica(now, &l.replicas[index])
	}
}

// sendToReplica queues the unacknowledged records that target lacks. Durable
// records are gone from the writer: a replica gets those from its peers.
func (l *Log) sendToReplica(now time.Duration, target *replica) {
	if target.refusal != 0 || now < target.pausedUntil {
		return
	}
	if target.connection != target.peer.connection {
		target.connection = target.peer.connection
		l.restartSending(target)
	}
	held, last := max(target.acknowledged, l.durable), l.admitted
	if target.resendWindow != 0 {
		last = min(last, held+target.resendWindow)
	}
	target.sent = max(target.sent, held)
	for target.sent < last && l.client.send(target.peer.node, l.getEntry(target.sent+1).message) {
		target.sent++
	}
}

// restartSending treats the records in flight to target as lost.
func (l *Log) restartSending(target *replica) {
	if target.sent > max(target.acknowledged, l.durable) {
		target.sent, target.resendWindow = 0, minResendWindow
	}
}

func (l *Log) findReplica(node cluster.NodeID) *replica {
	if index := l.segment.FindReplica(node); index >= 0 {
		return &l.replicas[index]
	}
	return nil
}

func (l *Log) handleAcknowledgement(now time.Duration, node cluster.NodeID, signed protocol.SignedTail) {
	source := l.findReplica(node)
	if source == nil || signed.Tail <= source.acknowledged || signed.Tail > l.getLast() {
		return
	}
	if source.resendWindow != 0 {
		source.resendWindow += resendWindowGrowth * (signed.Tail - source.acknowledged)
	}
	source.acknowledged, source.mac = signed.Tail, signed.MAC
	if l.hasRemovedReplica() {
		l.roll(now)
		return
	}
	l.sendToReplica(now, source)
	if quorumTail := l.computeQuorumTail(); quorumTail > l.durable {
		l.client.acknowledgementDelay.addSample(now, now-l.waitingSince-l.computeTransferTime())
		l.markDurable(now, quorumTail)
		l.unacknowledgedRollCount = 0
		l.restartReplicationTimers(now)
		l.admitRecords(now)
		l.scheduleProbeIfDegraded(now)
		l.releaseIfDrained(now)
	}
}

// listAcknowledgements returns the proof that the segment is durable through l.durable.
func (l *Log) listAcknowledgements() (acknowledgements protocol.Acknowledgements) {
	for index, r := range l.replicas {
		acknowledgements[index] = protocol.SignedTail{Segment: l.segment.ID, Tail: r.acknowledged, MAC: r.mac}
	}
	return acknowledgements
}

// hasRemovedReplica reports whether a replica was removed by force. A recovery
// ignores such a replica, so no further quorum may include it.
func (l *Log) hasRemovedReplica() bool {
	view := l.client.config.Views.Get()
	if view == l.checkedView {
		return false
	}
	l.checkedView = view
	return slices.ContainsFunc(l.segment.Replicas[:], func(member protocol.Replica) bool {
		node, _ := view.FindNode(member.Node)
		return node.Removed
	})
}

func (l *Log) computeQuorumTail() uint64 {
	var tails [cluster.ReplicaCount]uint64
	for index := range l.replicas {
		tails[index] = l.replicas[index].acknowledged
	}
	slices.Sort(tails[:])
	return tails[cluster.ReplicaCount-cluster.Quorum]
}

func (l *Log) handleRefusal(now time.Duration, node cluster.NodeID, message *protocol.RefuseAppend) {
	source := l.findReplica(node)
	if source == nil || source.refusal != 0 || message.Reason == 0 {
		return
	}
	l.lastRefusal = message.Detail
	if message.Reason == protocol.RefusedOverloaded {
		l.restartSending(source)
		source.pausedUntil = now + l.client.addJitter(l.computeCheckInterval(now))
		return
	}
	source.refusal = message.Reason
	l.rollIfQuorumIsLost(now)
}

func (l *Log) computeCheckInterval(now time.Duration) time.Duration {
	return computeBackoff(now-l.waitingSince, minCheckInterval, maxCheckInterval)
}

func (l *Log) computeTransferTime() time.Duration {
	return time.Duration(l.usage.UnacknowledgedBytes) * transferTimePerByte
}

// checkReplicas runs while the oldest unacknowledged record is late.
func (l *Log) checkReplicas(now time.Duration) {
	if now-l.retransmittedAt >= l.retransmitTimeout+l.computeTransferTime() {
		l.retransmittedAt, l.retransmitTimeout = now, min(2*l.retransmitTimeout, maxRetransmitTimeout)
		for index := range l.replicas {
			if l.replicas[index].acknowledged <= l.durable {
				l.restartSending(&l.replicas[index])
			}
		}
	}
	l.sendToReplicas(now)
	l.checkAt = now + l.computeCheckInterval(now)
	l.probeIfStalled(now)
}
