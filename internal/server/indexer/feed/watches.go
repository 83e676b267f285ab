package feed

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// After a burst of stallProbeBurst, a stream whose source is usable gets one probe each watchInterval,
// because overloaded resolvers stall all the time.
const stallProbeBurst = 4

// watchState is a source's part of the schedule of WatchFeed.
type watchState struct {
	// The last WatchFeed went at watchedAt, when the live stream was at watchedPosition.
	watchedAt       time.Duration
	watchedPosition uint64
	// isWatchCurrent is cleared when the resolver's streams have changed, or need an acknowledgement.
	isWatchCurrent bool
	// isAwaited means that it has sent nothing since the WatchFeed at awaitedSince.
	isAwaited    bool
	awaitedSince time.Duration
}

// getKeepAliveTime returns when a source that is up sends its next message at the latest.
func (s *stream) getKeepAliveTime(current *source) time.Duration {
	return max(current.heardAt, s.progressAt) + protocol.FeedKeepAlive
}

func (s *stream) isSilent(now time.Duration, current *source) bool {
	return now >= s.getKeepAliveTime(current)+lagAllowance
}

// sendWatches renews the streams at their sources, and probes the other resolvers.
func (m *Machine) sendWatches(now time.Duration) {
	interval := watchInterval
	if live := m.sources.find(m.streams[protocol.LiveLane].source); live == nil || !live.isConnected || !m.hasStartPosition {
		interval = failoverInterval
	}
	for lane := range m.streams {
		if current := m.sources.find(m.streams[lane].source); current != nil && m.streams[lane].takeStallProbe(now, current) {
			m.probeAlternative(&m.streams[lane], current)
		}
	}
	for _, recipient := range m.sources.resolvers {
		if now >= recipient.watchedAt+interval || !recipient.isWatchCurrent {
			m.sendWatch(now, recipient)
		}
	}
}

// probeAlternative schedules a WatchFeed for current, and for the others up to the first that is likely to be usable.
func (m *Machine) probeAlternative(s *stream, current *source) {
	current.isWatchCurrent = false
	for _, other := range m.sources.resolvers {
		if other.isWatchCurrent = false; !s.isRequestedFrom(other.id) && other.isCurrent && other.isConnected && !other.isAwaited {
			return
		}
	}
}

// takeStallProbe reports whether a stream that does not advance needs a probe now. The intervals double, from round.HedgeDelay on.
func (s *stream) takeStallProbe(now time.Duration, current *source) bool {
	since, isSilent := s.progressAt, s.isSilent(now, current)
	if isSilent {
		since = s.getKeepAliveTime(current)
	}
	interval, needsFailover := max(current.watchedAt-since, round.HedgeDelay), isSilent || !current.isCurrent
	if needsFailover {
		interval = min(interval, failoverInterval)
	}
	if now < max(current.watchedAt, since)+interval || !needsFailover && s.probeDebtEnd >= now+stallProbeBurst*watchInterval {
		return false
	}
	if !needsFailover {
		s.probeDebtEnd = max(s.probeDebtEnd, now) + watchInterval
	}
	return true
}

func (m *Machine) sendWatch(now time.Duration, recipient *source) {
	if recipient.watchedAt, recipient.isWatchCurrent = now, true; !recipient.isAwaited {
		recipient.isAwaited, recipient.awaitedSince = true, now
	}
	recipient.watchedPosition = m.streams[protocol.LiveLane].head.Position
	watch := &protocol.WatchFeed{Time: uint64(now)}
	for lane := range m.streams {
		if current := &m.streams[lane]; current.isRequestedFrom(recipient.id) {
			watch.Streams[lane] = protocol.FeedStream{
				ID: current.id, Slots: current.slots, OutcomeSlots: current.outcomeSlots, After: current.head.Position, Through: current.through,
			}
			current.unacknowledgedBytes = 0
		}
	}
	m.config.Sender.Send(protocol.AddressOf(recipient.id), watch)
}
