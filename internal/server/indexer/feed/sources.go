package feed

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// A resolver that leaves a WatchFeed without a response for silenceTimeout is not responsive. That alone moves no stream.
	silenceTimeout = 500 * time.Millisecond
	// The live stream's source has lagAllowance, and three times the round trip of the probe, to match another resolver's response.
	lagAllowance = 70 * time.Millisecond
	// maxBacklogGap replaces lagAllowance as the silence that is allowed to the source of a stream that has recently been behind.
	maxBacklogGap = 450 * time.Millisecond
	// A resolver that a stream has left, or that has disagreed, is tried again after returnDelay. That spreads the indexers again.
	returnDelay = 3 * time.Second
)

// source is what an indexer knows of one resolver.
type source struct {
	id       cluster.NodeID
	position uint64
	// isConnected is set by any message, and cleared by a disconnection.
	isConnected bool
	heardAt     time.Duration
	// isReceiving means that a large message from it is arriving, which a move of its stream would discard.
	isReceiving bool
	// isCurrent means that its last response had every position that the live stream had at the time of the probe.
	isCurrent bool
	// stableTime is returnDelay after the live stream left it, or was last behind, or hedgeReturnDelay after it lost a hedge.
	stableTime time.Duration
	// isDiverged is set from evidence that it has another history than the live stream, until it shows the live stream's head.
	isDiverged bool
	watchState
}

// isAwaited reports whether the resolver has sent nothing since a WatchFeed.
func (s *source) isAwaited() bool { return s.isProbed && s.heardAt <= s.probedAt }

func (s *source) isResponsive(now time.Duration) bool {
	return s.isConnected && (!s.isProbed || now < max(s.probedAt, s.heardAt)+silenceTimeout)
}

// lagCheck is evidence that another resolver is better than the live stream's source: it had
// position when it was probed at probedAt. The source refutes it with any message that has position.
type lagCheck struct {
	position uint64
	// deadline is later than overdueAt for a stream that has recently been behind: a backlog comes in large messages, with long gaps.
	probedAt, overdueAt, deadline time.Duration
	// From overdueAt on, the source is left if maxSilence has passed since its last message, and since lagMoveAt.
	// It does not count from probedAt, so that a late probe does not prolong a failover.
	maxSilence time.Duration
	// A probe overtakes a backlog of the feed, so another resolver always looks better to an indexer that is slow itself. That backlog
	// must not be sent twice: from the deadline on the source is told to stop, and it is left once it confirms that.
	isStopping, hasStopped bool
}

// sourceTable chooses the resolver of each stream. A stream leaves its source only for a resolver that
// is better at the same moment, so nothing moves while all of them, or this indexer itself, are slow.
type sourceTable struct {
	// resolvers is in order of preference.
	resolvers []*source
	// current is the source of the live stream, or 0.
	current cluster.NodeID
	// lag is nil while nothing speaks against current.
	lag *lagCheck
	// lagMoveAt is when a lagCheck last moved the stream. Other moves do not restart maxSilence: their target may have failed too.
	lagMoveAt time.Duration
	// progressAt is when the live stream last advanced or moved. The probes of stalls are paid for by probeDebtEnd.
	progressAt, probeDebtEnd time.Duration
	disagreements            []disagreement
	startPosition            uint64
	hasStartPosition         bool
	// seeksStoredHistory lets the catch-up stream ask diverged resolvers. Their rows are not applied.
	seeksStoredHistory bool
}

func (t *sourceTable) setResolvers(ids []cluster.NodeID) {
	resolvers := make([]*source, len(ids))
	for index, id := range ids {
		if resolvers[index] = t.find(id); resolvers[index] == nil {
			resolvers[index] = &source{id: id}
		}
	}
	t.resolvers = resolvers
}

func (t *sourceTable) find(id cluster.NodeID) *source {
	for _, resolver := range t.resolvers {
		if resolver.id == id {
			return resolver
		}
	}
	return nil
}

func (t *sourceTable) recordMessage(now time.Duration, sender *source, position uint64) {
	sender.position, sender.isConnected, sender.heardAt = position, true, now
	if sender.id == t.current && t.lag != nil && !t.lag.isStopping && position >= t.lag.position {
		t.lag = nil
	}
}

func (t *sourceTable) recordStatus(now time.Duration, sender *source, status *protocol.FeedStatus) {
	if t.recordMessage(now, sender, status.Position); sender.isProbed {
		sender.isProbed, sender.isCurrent = false, status.Position >= sender.probedPosition
		current, overdueAt := t.find(t.current), sender.probedAt+lagAllowance+3*(now-sender.probedAt)
		isBetter := current != nil && (current.position < status.Position || current.isAwaited() && sender.isCurrent)
		if isBetter && (t.lag == nil || !t.lag.isStopping && overdueAt < t.lag.overdueAt) {
			t.lag = &lagCheck{position: status.Position, probedAt: sender.probedAt, overdueAt: overdueAt, deadline: overdueAt}
			if t.lag.maxSilence = overdueAt - sender.probedAt; now < current.stableTime {
				t.lag.deadline += silenceTimeout
				t.lag.maxSilence = maxBacklogGap + 3*(now-sender.probedAt)
			}
		}
	}
	if status.HasCaughtUp && !t.hasStartPosition {
		t.startPosition, t.hasStartPosition = status.Position, true
	}
}

// isStopping reports whether the source of a lane should send nothing new.
func (t *sourceTable) isStopping(lane int) bool {
	if t.lag == nil || !t.lag.isStopping {
		return false
	}
	current := t.find(t.current)
	return lane == protocol.LiveLane || current != nil && current.isReceiving // the other lane's transfers would defer the move
}

// checkLag reports whether the live stream should leave its source now.
func (t *sourceTable) checkLag(now time.Duration) bool {
	current := t.find(t.current)
	if t.lag == nil || now < t.lag.overdueAt || current == nil {
		return false
	}
	for _, resolver := range t.resolvers {
		resolver.stableTime = max(resolver.stableTime, now+returnDelay)
	}
	if now >= t.lag.deadline && !t.lag.isStopping {
		t.lag.isStopping, current.isWatchCurrent = true, false
	}
	return !current.isReceiving && (t.lag.hasStopped || now-max(current.heardAt, t.lagMoveAt) >= t.lag.maxSilence)
}

func (t *sourceTable) getBestPosition(now time.Duration) (position uint64) {
	for _, resolver := range t.resolvers {
		if resolver.isResponsive(now) {
			position = max(position, resolver.position)
		}
	}
	return position
}

func (t *sourceTable) expireDisagreements(now time.Duration) {
	t.disagreements = slices.DeleteFunc(t.disagreements, func(d disagreement) bool { return now >= d.expiry || t.find(d.resolver) == nil })
}

// chooseSource returns the resolver for a lane at head, or 0 if there is none. Only the live stream
// may try a diverged resolver, because an earlier head can precede the position where the histories differ.
func (t *sourceTable) chooseSource(now time.Duration, lane int, head change.Head) cluster.NodeID {
	chosen, bestRank, isLagging := cluster.NodeID(0), 0, t.checkLag(now)
	for _, resolver := range t.resolvers {
		rank, isUsable := 0, resolver.isResponsive(now) && resolver.isCurrent
		if isLagging {
			isUsable = resolver.id != t.current && resolver.isConnected && resolver.heardAt > t.lag.probedAt && resolver.position >= t.lag.position
		}
		switch {
		case t.disagrees(resolver.id, head), resolver.isDiverged && lane != protocol.LiveLane && !t.seeksStoredHistory:
		case resolver.id == t.current && resolver.isConnected && resolver.isReceiving:
			rank = 5
		case resolver.id == t.current && resolver.isConnected && !isLagging, isUsable && now >= resolver.stableTime && !resolver.isDiverged:
			rank = 4
		case isUsable:
			rank = 3
		case resolver.id == t.current:
			rank = 2
		case resolver.isResponsive(now):
			rank = 1
		}
		if rank > bestRank {
			chosen, bestRank = resolver.id, rank
		}
	}
	if lane == protocol.LiveLane && (isLagging || chosen != t.current) {
		if previous := t.find(t.current); previous != nil {
			previous.stableTime, previous.isCurrent = now+returnDelay, false
		}
		if t.current, t.lag, t.progressAt = chosen, nil, now; isLagging {
			t.lagMoveAt = now
		}
	}
	return chosen
}
