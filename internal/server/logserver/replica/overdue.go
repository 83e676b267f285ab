package replica

import "time"

const (
	// A durable record that is not known to be cut after overdueQueryDelay is queried even if its tail moves.
	// It is overdue overdueQueryCount queries later, each to another sequencer. A healthy burst stays far below that.
	overdueQueryDelay = 5 * time.Second
	overdueQueryCount = 3
	// overdueQueryRounds, times the stride, is the interval of those queries.
	overdueQueryRounds = 5
)

// awaitedCut samples one durable record of an open segment at a time, until it is cut.
type awaitedCut struct {
	sequence   uint64
	since      time.Duration
	queryCount int
}

// checkAwaitedCut counts s if its cut is overdue, and reports whether that needs a query. The leader lists closed segments itself.
func (r *Replica) checkAwaitedCut(now time.Duration, s *segment) (isQueryDue bool) {
	// A peer that loses its disk can undo the agreement.
	if agreed := s.findAgreedTail(); s.awaited.sequence <= s.Cut || s.awaited.sequence > agreed || s.Closed {
		s.awaited = awaitedCut{sequence: agreed, since: now}
	}
	isQueryDue = now-s.awaited.since >= overdueQueryDelay && r.roundNumber%(overdueQueryRounds*r.stride) == 0
	if isQueryDue {
		s.awaited.queryCount++
	}
	if s.awaited.queryCount > overdueQueryCount {
		r.roundCounts.overdueCount, r.roundCounts.overdueAgent = r.roundCounts.overdueCount+1, s.Agent
	}
	return isQueryDue
}

// findAgreedTail returns the highest tail of a peer at which s has the same hash, or 0. The records through it are durable.
func (s *segment) findAgreedTail() (agreed uint64) {
	for _, peer := range s.peerTails {
		if own, isKnown := s.findPrefix(peer.tail); peer.known && isKnown && own.Hash == peer.hash {
			agreed = max(agreed, peer.tail)
		}
	}
	return agreed
}
