package writer

import (
	"math"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// While its log servers offer it, a log sends each record to one replica, which forwards it and returns the acknowledgements
// of all three. The relay is only a route: queries and resends always go directly (journal/append-relay.md).
const (
	// minRelayTimeout is the least wait for a relayed record before the replicas are queried.
	minRelayTimeout = 50 * time.Millisecond
	// A relay that is clearly slower than the direct route is suspended. The time doubles until it has delivered a record again.
	minRelaySuspension, maxRelaySuspensionShift = time.Second, 5
	// A client leaves its preferred relay for one that is faster by its margin. The margins differ, so a slow relay's load drains gradually.
	minRelayMargin, maxRelayMargin = 10 * time.Millisecond, 35 * time.Millisecond
	// The delay of an unused relay halves in relayDelayHalfLife, so that it is tried again.
	relayDelayHalfLife = 2 * time.Second
	// A record goes directly if a replica has been silent for directInterval. Log servers take a silent connection for a paused client.
	directInterval = 10 * time.Second
)

// relayPreference is drawn once, so that a client's logs on one shard share their packets.
type relayPreference struct {
	// replicaIndexes has the preferred relay first.
	replicaIndexes []int
	margin         time.Duration
}

func (c *Client) getRelayPreference() relayPreference {
	if random := c.config.Random; c.relayPreference.margin == 0 {
		margin := minRelayMargin + time.Duration(random.Int64N(int64(maxRelayMargin-minRelayMargin)))
		c.relayPreference = relayPreference{random.Perm(cluster.ReplicaCount), margin}
	}
	return c.relayPreference
}

// appendRelayState is what a client knows about a log server as a relay.
type appendRelayState struct {
	// relayDelay is the smoothed time from a record's admission to its quorum, as of relayDelayAt.
	relayDelay, relayDelayAt time.Duration
	suspendedUntil           time.Duration
	suspensionShift          int
}

func (s *appendRelayState) getRelayDelay(now time.Duration) time.Duration {
	return time.Duration(float64(s.relayDelay) * math.Exp2(-float64(now-s.relayDelayAt)/float64(relayDelayHalfLife)))
}

func (s *appendRelayState) addRelayDelay(now, delay time.Duration) {
	const smoothingDivisor = 4
	if now-s.relayDelayAt < relayDelayHalfLife {
		delay = s.relayDelay + (delay-s.relayDelay)/smoothingDivisor
	}
	s.relayDelay, s.relayDelayAt, s.suspensionShift = delay, now, 0
}

// relayRoute is one log's use of relays in its segment.
type relayRoute struct {
	// isRelayOffered is from the last acknowledgement.
	isRelayOffered bool
	// registeredAt is when a record last went directly only to reach a replica's own connection.
	registeredAt time.Duration
	// Nothing is relayed until queriedThrough, the last record at the last query, is durable. The rules for a roll need each
	// replica's own responses. And a resend to one replica would divert its acknowledgements from the relay that waits for them.
	queriedThrough uint64
	// lastWait is that for the last quorum. It does not decay, because an agent that saves rarely has no other sample.
	lastWait time.Duration
	// lateRelay carried the oldest unacknowledged record, about which no other replica has responded yet. It may be nil.
	lateRelay *peer
	// suspectedAt is the time of the last query that ended a wait for a relay.
	suspectedAt time.Duration
}

// sendThroughRelay sends the records that no replica has been sent, as long as each replica may get them.
func (r *replicator) sendThroughRelay(now time.Duration) {
	if !r.isRelayOffered {
		return
	}
	sequence := r.records.durable + 1
	for index := range r.replicas {
		sequence = max(sequence, r.replicas[index].sent+1)
	}
	var relay *peer
	for ; sequence <= r.records.admitted && r.canRelay(now, sequence); sequence++ {
		if relay == nil {
			relay = r.selectRelay(now)
		}
		record := r.records.getEntry(sequence)
		message := *record.message
		if message.IsRelayed = true; relay == nil || !r.client.send(relay.node, &message) {
			return
		}
		record.relay, record.relayConnection = relay, relay.connection
		for index := range r.replicas {
			r.replicas[index].sent = sequence
		}
	}
}

func (r *replicator) canRelay(now time.Duration, sequence uint64) bool {
	for index := range r.replicas {
		member := &r.replicas[index]
		held := max(member.acknowledged, r.records.durable)
		isNext := sequence == max(member.sent, held)+1 && (member.resendWindow == 0 || sequence <= held+member.resendWindow)
		if member.refusal == 0 && (!isNext || now < member.pausedUntil) {
			return false
		}
	}
	return r.records.getEntry(sequence).message.GetPayloadSize() <= protocol.MaxRelayedRecordBytes
}

// selectRelay returns nil if the next record must go directly.
func (r *replicator) selectRelay(now time.Duration) (selected *peer) {
	if r.records.durable < r.queriedThrough {
		return nil
	}
	if now-r.registeredAt >= registrationDelay && slices.ContainsFunc(r.replicas[:], func(member replica) bool {
		return needsRegistration(member) || member.refusal == 0 && now-member.peer.heardAt >= directInterval
	}) {
		r.registeredAt = now
		return nil
	}
	preference, lowestDelay, connectedCount := r.client.getRelayPreference(), Never, 0
	for rank, index := range preference.replicaIndexes {
		candidate := r.replicas[index].peer
		if r.replicas[index].refusal != 0 || candidate.disconnected {
			continue
		}
		connectedCount++
		delay := candidate.getRelayDelay(now)
		if rank > 0 {
			delay += preference.margin
		}
		if delay < lowestDelay && !r.replicas[index].isBehind && candidate.silentSince == Never && now >= candidate.suspendedUntil {
			selected, lowestDelay = candidate, delay
		}
	}
	if connectedCount < cluster.Quorum {
		return nil
	}
	return selected
}

// observeQuorum runs just before record becomes durable. relay has passed on the deciding acknowledgement, or is nil.
func (r *replicator) observeQuorum(now time.Duration, record *entry, relay *peer) {
	if r.lastWait = now - r.waitingSince; relay != nil && relay == record.relay {
		relay.addRelayDelay(now, now-record.admittedAt)
	}
	for index := range r.replicas {
		member := &r.replicas[index]
		isLate := member.acknowledged < member.lagSequence && now-member.lagSince >= minRelayTimeout
		member.isBehind = member.acknowledged < r.records.durable && (member.isBehind || isLate)
	}
}

// isRelayLate reports whether the oldest unacknowledged record, which has a relay, needs its first query.
func (r *replicator) isRelayLate(now time.Duration, record *entry) bool {
	hasRefused := slices.ContainsFunc(r.replicas[:], func(member replica) bool {
		return member.peer == record.relay && (member.refusal != 0 || member.pausedAt >= record.admittedAt)
	})
	timeout := min(max(minRelayTimeout, 2*r.client.acknowledgementDelay.getPeak(r.waitingSince), 2*r.lastWait), r.computeTimeout())
	return hasRefused || record.relayConnection != record.relay.connection || now < record.relay.suspendedUntil ||
		now-r.waitingSince >= timeout || record.relay.getSilence(now) >= timeout/2
}

// suspectRelay runs when the oldest unacknowledged record is queried, after which the replicas respond directly.
func (r *replicator) suspectRelay(now time.Duration, record *entry) {
	r.lateRelay, r.suspectedAt, record.relay = record.relay, now, nil
}

// judgeRelay takes a direct response about the oldest unacknowledged record. isFlushing means that the delay is the disk's.
// In an overload the response is late too, and the relay stays in use, because direct records would triple the packets.
func (r *replicator) judgeRelay(now time.Duration, source *peer, isFlushing bool) {
	relay := r.lateRelay
	if relay == nil || relay == source {
		return
	}
	if r.lateRelay = nil; isFlushing || 2*(now-r.suspectedAt) > r.suspectedAt-r.waitingSince {
		return
	}
	// The wait so far was the relay's, and must not lengthen the timeouts.
	if r.waitingSince = r.suspectedAt; now >= relay.suspendedUntil {
		suspension := minRelaySuspension << relay.suspensionShift
		relay.suspendedUntil = now + suspension + time.Duration(r.client.config.Random.Int64N(int64(suspension)))
		relay.suspensionShift = min(relay.suspensionShift+1, maxRelaySuspensionShift)
	}
}
