package feed

import (
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// Every resolver gets a WatchFeed each maxWatchInterval. While the live stream does not advance, its
// source and one alternative get further ones, from minWatchInterval on, at intervals that double.
const minWatchInterval, maxWatchInterval = protocol.FeedKeepAlive / 2, protocol.FeedLease / 4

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
	if !isSearching && !current.isProbed && now >= current.heardAt+protocol.FeedKeepAlive+minWatchInterval {
		sources.progressAt = now - minWatchInterval
	}
	hasAlternative := false
	for _, recipient := range sources.resolvers {
		due := recipient.watchedAt + maxWatchInterval
		if isSearching {
			due = recipient.watchedAt + minWatchInterval
		} else if recipient == current || !hasAlternative {
			due = min(due, max(recipient.watchedAt, sources.progressAt)+max(recipient.watchedAt-sources.progressAt, minWatchInterval))
		}
		isSilent := !recipient.isConnected || recipient.isProbed && now >= recipient.probedAt+minWatchInterval
		hasAlternative = hasAlternative || recipient != current && recipient.isCurrent && !isSilent
		if now >= due || !recipient.isWatchCurrent {
			m.sendWatch(now, recipient)
		}
	}
}

func (m *Machine) sendWatch(now time.Duration, recipient *source) {
	if recipient.watchedAt, recipient.isWatchCurrent = now, true; !recipient.isProbed {
		recipient.isProbed, recipient.probedAt = true, now
	}
	recipient.probedPosition = m.streams[protocol.LiveLane].head.Position
	watch := new(protocol.WatchFeed)
	for lane := range m.streams {
		if current := &m.streams[lane]; current.source == recipient.id {
			watch.Streams[lane] = protocol.FeedStream{
				ID: current.id, Slots: current.slots, OutcomeSlots: current.outcomeSlots, After: current.head.Position, Through: current.through,
			}
			current.unacknowledgedBytes = 0
		}
	}
	m.config.Sender.Send(protocol.AddressOf(recipient.id), watch)
}
