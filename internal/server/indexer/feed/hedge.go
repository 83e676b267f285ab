package feed

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// A resolver that has lost a hedge is avoided for hedgeReturnDelay, because each return to it may stall a stream again.
const hedgeReturnDelay = 10 * returnDelay

// hedge detects a source that has a stream's next position but does not send it, because its reads of the history hang or fail.
// Only a Feed shows that another resolver is better, so the stream is requested from others too, and stays with the first that sends.
type hedge struct {
	// stalledAt is when the source first showed that it owes a message, or 0. Another resolver is added at deadline.
	stalledAt, deadline time.Duration
	// usualDelay follows the stalls that the source ended itself, so that slow reads are not all done twice.
	usualDelay time.Duration
	resolvers  []cluster.NodeID
}

func (s *stream) isRequestedFrom(resolver cluster.NodeID) bool {
	return s.source == resolver || slices.Contains(s.hedge.resolvers, resolver)
}

// recordStall takes a FeedStatus in which the source has a position after the stream's head, and has not sent it.
func (m *Machine) recordStall(now time.Duration, stalled *stream) {
	h := &stalled.hedge
	if h.stalledAt == 0 {
		h.stalledAt, h.deadline = now, now+silenceTimeout+2*h.usualDelay
	}
	for _, other := range m.sources.resolvers {
		isUsable := other.isResponsive(now) && other.position > stalled.head.Position && !other.isDiverged
		if now >= h.deadline && isUsable && !stalled.isRequestedFrom(other.id) && !m.sources.disagrees(other.id, stalled.head) {
			h.resolvers, h.deadline, other.isWatchCurrent = append(h.resolvers, other.id), now+now-h.stalledAt, false
		}
	}
}

// finishHedge takes the sender of the stream's next message. If that is not the source, the next plan moves both streams to it.
func (m *Machine) finishHedge(now time.Duration, stalled *stream, sender cluster.NodeID) {
	h := &stalled.hedge
	if index := slices.Index(h.resolvers, sender); index >= 0 {
		for _, resolver := range m.sources.resolvers {
			if resolver.id == stalled.source || slices.Contains(h.resolvers[:index], resolver.id) {
				resolver.stableTime = now + hedgeReturnDelay
			}
		}
		m.sources.current, m.sources.lag = sender, nil
	} else if h.usualDelay /= 2; h.stalledAt != 0 {
		h.usualDelay = max(h.usualDelay, now-h.stalledAt)
	}
	m.cancelHedge(h)
}

func (m *Machine) cancelHedge(h *hedge) {
	for _, id := range h.resolvers {
		if resolver := m.sources.find(id); resolver != nil {
			resolver.isWatchCurrent = false
		}
	}
	h.stalledAt, h.resolvers = 0, nil
}
