package feed

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// A stream leaves its source only for a resolver that has had the missing positions for lagAllowance, and
// three round trips of its probe. So nothing moves while all resolvers, or this indexer itself, are slow.

// failoverState is a stream's choice of a resolver.
type failoverState struct {
	// source is 0 while the stream is stopped. former, unless 0, is a stalled source that
	// also has the request. The first of the two to send the next message keeps the stream.
	source, former cluster.NodeID
	// progressAt is when the stream last started or advanced. stalledAt, unless 0, is since when its next message is due.
	progressAt, stalledAt time.Duration
	// usualDelay is a decaying peak of the stalls, so that slow reads and large messages are not all requested twice.
	usualDelay time.Duration
}

func (s *stream) isRequestedFrom(resolver cluster.NodeID) bool {
	return s.source == resolver || s.former == resolver
}

// getLagDeadline returns the time from which a probe of another resolver must find s.position.
func (s *source) getLagDeadline() time.Duration { return s.heardAt + lagAllowance + 2*s.roundTrip }

// setSources makes sendWatches tell the previous and the new ones.
func (m *Machine) setSources(s *stream, source, former cluster.NodeID) {
	for _, id := range [...]cluster.NodeID{s.source, s.former, source, former} {
		if affected := m.sources.find(id); affected != nil {
			affected.isWatchCurrent = false
		}
	}
	s.source, s.former, s.sentPosition, s.waiting = source, former, 0, nil
}

// observeTransfers counts a message that is arriving as a sign of life.
func (m *Machine) observeTransfers(now time.Duration) {
	for _, resolver := range m.sources.resolvers {
		if resolver.isReceiving = m.config.IsReceivingFrom != nil && m.config.IsReceivingFrom(resolver.id); resolver.isReceiving {
			resolver.heardAt, resolver.isAwaited = now, false
		}
	}
}

// isReceiving reports whether the next message of s may be arriving. A second copy would share the link with it.
func (m *Machine) isReceiving(s *stream) bool {
	return slices.ContainsFunc(m.sources.resolvers, func(resolver *source) bool {
		return resolver.isReceiving && s.isRequestedFrom(resolver.id)
	})
}

// canFeed lets only the live stream try a diverged resolver, because an earlier head can precede the position where the histories differ.
func (m *Machine) canFeed(s *stream, resolver *source) bool {
	return resolver != nil && !m.sources.disagrees(resolver.id, s.head) &&
		(s.lane == protocol.LiveLane || !resolver.isDiverged || m.sources.seeksStoredHistory)
}

// findAlternative returns the best responsive resolver that matches and is not the source, or nil.
func (m *Machine) findAlternative(now time.Duration, s *stream, matches func(*source) bool) (best *source) {
	var bestRank time.Duration
	for _, other := range m.sources.resolvers {
		if other.id == s.source || !other.isResponsive(now) || !m.canFeed(s, other) || !matches(other) {
			continue
		}
		// Resolvers that were left take turns, and the catch-up stream follows the live one.
		rank := max(other.stableTime-now, 0)
		switch {
		case other.id == s.former:
			rank = math.MaxInt64
		case other.isDiverged || !other.isCurrent:
			rank += returnDelay
		case other.id == m.streams[protocol.LiveLane].source:
			rank = -1
		}
		if best == nil || rank < bestRank {
			best, bestRank = other, rank
		}
	}
	return best
}

// chooseSource starts a stream, or moves it if another resolver is better.
func (m *Machine) chooseSource(now time.Duration, s *stream) {
	var next *source
	current := m.sources.find(s.source)
	if !m.canFeed(s, current) || !current.isConnected {
		next = m.findAlternative(now, s, func(*source) bool { return true })
	} else if m.isReceiving(s) && s.sentPosition > s.head.Position {
		s.stalledAt = 0
		return
	} else if next = m.findResolverAhead(now, s, current); next == nil && !current.isReceiving {
		next = m.findRecoveredResolver(now, s)
	}
	switch {
	case next != nil:
		m.startStream(now, s, next.id)
	case m.canFeed(s, current):
		m.checkStall(now, s, current)
	default:
		m.stopStream(s)
	}
}

func (m *Machine) startStream(now time.Duration, s *stream, next cluster.NodeID) {
	m.moveStream(now, s, next, 0)
	s.progressAt, s.stalledAt = now, 0
}

func (m *Machine) moveStream(now time.Duration, s *stream, next, former cluster.NodeID) {
	if previous := m.sources.find(s.source); previous != nil {
		previous.stableTime = now + returnDelay
	}
	m.setSources(s, next, former)
}

// findResolverAhead detects a source that lags, and schedules the probe that would show it. Only the source's own response can:
// another resolver's overtakes the feed's backlog, and so always looks better to an indexer that is slow itself.
func (m *Machine) findResolverAhead(now time.Duration, s *stream, current *source) *source {
	return m.findAlternative(now, s, func(other *source) bool {
		isAhead, deadline := s.lane == protocol.LiveLane && other.position > current.position, other.getLagDeadline()
		if isAhead && current.watchedAt < deadline && now >= deadline {
			current.isWatchCurrent = false
		}
		return isAhead && current.probedAt >= deadline
	})
}

// findRecoveredResolver returns a current resolver that is preferred to the source.
// A stream with a backlog stays, or that would be sent twice.
func (m *Machine) findRecoveredResolver(now time.Duration, s *stream) *source {
	for _, other := range m.sources.resolvers {
		if other.id == s.source {
			break
		}
		isLevel := other.isCurrent && s.head.Position >= other.position && now < other.heardAt+lagAllowance
		if isLevel && other.isConnected && now >= other.stableTime && !other.isDiverged && m.canFeed(s, other) {
			return other
		}
	}
	return nil
}

// checkStall repeats the request of a stream whose next message is overdue: at a resolver that has it, or else at a source
// that has lost it. Only a message shows that the other resolver reads its history faster, so the first source keeps its request.
func (m *Machine) checkStall(now time.Duration, s *stream, current *source) {
	isSilent := s.isSilent(now, current)
	next := m.findAlternative(now, s, func(other *source) bool {
		return other.probedAt >= s.progressAt && (other.position > s.head.Position || isSilent && other.position == s.head.Position)
	})
	hasLoss := s.sentPosition > s.head.Position || len(s.waiting) > 0
	if next == nil && hasLoss {
		next = current
	}
	if next == nil || s.hasNextMessage() || m.isReceiving(s) {
		s.stalledAt = 0
		return
	}
	if s.stalledAt == 0 {
		s.stalledAt = max(min(now, s.getKeepAliveTime(current)), now-protocol.FeedKeepAlive)
	}
	if now < s.stalledAt+max(minStallTimeouts[s.lane], 2*s.usualDelay)+3*next.roundTrip {
		return
	}
	s.stalledAt = max(s.stalledAt, now-protocol.FeedLease)
	if s.usualDelay = now - s.stalledAt; !s.isRequestedFrom(next.id) {
		m.moveStream(now, s, next.id, cmp.Or(s.former, s.source))
	} else if hasLoss {
		m.restartStream(s)
	}
}

// recordProgress takes the sender of the stream's next message.
func (m *Machine) recordProgress(now time.Duration, s *stream, sender cluster.NodeID) {
	if s.usualDelay /= 2; s.stalledAt != 0 {
		s.usualDelay = max(s.usualDelay, now-s.stalledAt)
	}
	if s.progressAt, s.stalledAt = now, 0; s.former != 0 {
		kept := slices.DeleteFunc(s.waiting, func(message waitingMessage) bool { return message.sender != sender })
		m.setSources(s, sender, 0)
		s.waiting = kept
	}
}
