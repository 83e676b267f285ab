package feed

import (
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// Every resolver gets a WatchFeed each maxWatchInterval. While the live stream does not advance, its
// source and one alternative get further ones, from minWatchInterval on, at intervals that double.
// Those are limited to one each maxWatchInterval after a burst of stallProbeBurst, because overloaded resolvers stall all the time.
const minWatchInterval, maxWatchInterval = protocol.FeedKeepAlive / 2, protocol.FeedLease / 4

const stallProbeBurst = 4

// While the source cannot feed the stream, the intervals stop doubling at maxFailoverInterval: an alternative may catch up at any time.
const maxFailoverInterval = maxWatchInterval / 4

// watchState is a source's part of the schedule of WatchFeed.
type watchState struct {
	watchedAt time.Duration
	// isWatchCurrent is cleared when the resolver's streams have changed, or need an acknowledgement.
	isWatchCurrent bool
	// isProbed means that no FeedStatus has come since the WatchFeed at probedAt, when the live stream was at probedPosition.
	isProbed       bool
	probedAt       time.Duration
	probedPosition uint64
}

// sendWatches renews the streams at their sources, and probes the other resolvers.
func (m *Machine) sendWatches(now time.Duration) {
	sources := &m.sources
	current := sources.find(sources.current)
	isSearching := current == nil || !current.isConnected || !sources.hasStartPosition
	isStalled := !isSearching && sources.takeStallProbe(now, current)
	for _, recipient := range sources.resolvers {
		interval := maxWatchInterval
		if isSearching {
			interval = minWatchInterval
		}
		isAlternative := recipient != current && recipient.isCurrent && recipient.isConnected && !recipient.isProbed
		if now >= recipient.watchedAt+interval || !recipient.isWatchCurrent || isStalled {
			m.sendWatch(now, recipient)
		}
		isStalled = isStalled && !isAlternative
	}
}

// takeStallProbe reports whether current and an alternative must be probed now.
// A source that is silent, or behind the stream, is exempt from the limit.
func (t *sourceTable) takeStallProbe(now time.Duration, current *source) bool {
	since, isSilent := t.progressAt, now >= current.heardAt+protocol.FeedKeepAlive+minWatchInterval
	if isSilent {
		since = max(since, current.heardAt+protocol.FeedKeepAlive)
	}
	interval, needsFailover := max(current.watchedAt-since, minWatchInterval), isSilent || !current.isCurrent
	if needsFailover {
		interval = min(interval, maxFailoverInterval)
	} else if t.probeDebtEnd >= now+stallProbeBurst*maxWatchInterval {
		return false
	}
	if now < max(current.watchedAt, since)+interval {
		return false
	}
	if current.isWatchCurrent = false; !needsFailover {
		t.probeDebtEnd = max(t.probeDebtEnd, now) + maxWatchInterval
	}
	return true
}

func (m *Machine) sendWatch(now time.Duration, recipient *source) {
	if recipient.watchedAt, recipient.isWatchCurrent = now, true; !recipient.isProbed {
		recipient.isProbed, recipient.probedAt = true, now
	}
	recipient.probedPosition = m.streams[protocol.LiveLane].head.Position
	watch := new(protocol.WatchFeed)
	for lane := range m.streams {
		current := &m.streams[lane]
		if isStopping := current.source == recipient.id && m.sources.isStopping(lane); current.isRequestedFrom(recipient.id) && !isStopping {
			watch.Streams[lane] = protocol.FeedStream{
				ID: current.id, Slots: current.slots, OutcomeSlots: current.outcomeSlots, After: current.head.Position, Through: current.through,
			}
			current.unacknowledgedBytes = 0
		}
	}
	m.config.Sender.Send(protocol.AddressOf(recipient.id), watch)
}
