package feed

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// source is what an indexer knows of one resolver.
type source struct {
	id cluster.NodeID
	// It had position at probedAt or later, and at heardAt or earlier. roundTrip is that of the WatchFeed sent at probedAt.
	position                     uint64
	probedAt, heardAt, roundTrip time.Duration
	// isConnected is set by any message, and cleared by a disconnection.
	isConnected bool
	// isReceiving means that a large message from it is arriving, which a move of its stream would discard.
	isReceiving bool
	// isCurrent means that its last response had every position that the live stream had at the time of the probe.
	isCurrent bool
	// stableTime is returnDelay after a stream has left it.
	stableTime time.Duration
	// isDiverged is set from evidence that it has another history than the live stream, until it shows the live stream's head.
	isDiverged bool
	watchState
}

func (s *source) isResponsive(now time.Duration) bool {
	return s.isConnected && (!s.isAwaited || now < s.awaitedSince+silenceTimeout)
}

func (s *source) recordMessage(now time.Duration, position uint64) {
	s.position, s.isConnected, s.heardAt, s.isAwaited = position, true, now, false
}

func (s *source) recordStatus(now time.Duration, status *protocol.FeedStatus) {
	s.recordMessage(now, status.Position)
	// A time after now is that of an earlier process.
	if probedAt := time.Duration(status.WatchTime); probedAt != s.probedAt && probedAt <= now {
		s.probedAt, s.roundTrip, s.isCurrent = probedAt, now-probedAt, status.Position >= s.watchedPosition
	}
}

type sourceTable struct {
	// resolvers is in order of preference.
	resolvers     []*source
	disagreements []disagreement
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

func (t *sourceTable) getBestPosition(now time.Duration) (position uint64) {
	for _, resolver := range t.resolvers {
		if resolver.isResponsive(now) {
			position = max(position, resolver.position)
		}
	}
	return position
}
