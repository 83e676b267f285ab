package writer

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

const (
	// The bounds of the interval between two steps of a search.
	minSearchInterval = 40 * time.Millisecond
	maxSearchInterval = time.Second
	// minResendInterval stops sequencers that name each other from multiplying the requests.
	minResendInterval = 20 * time.Millisecond
	// idleTimeout closes the connections to the sequencers, which a healthy log never needs.
	idleTimeout = 200 * time.Millisecond
)

// leaderTracker sends a client's requests to the sequencer leader. While the
// presumed leader is silent, it sends a copy of just one request to each
// sequencer in turn, whatever the number of logs. An answer or a redirect names
// the leader, and only then are all the unanswered requests sent again.
type leaderTracker struct {
	client     *Client
	presumed   cluster.NodeID
	unanswered []*Log
	// requestsLost is set if presumed refused requests or was disconnected.
	requestsLost bool

	silentSince time.Duration
	searchAt    time.Duration
	searched    cluster.NodeID
	searchCount int

	resendAt, resendAllowedAt time.Duration

	// requestCount includes the requests that were answered, but not yet served.
	requestCount int
	closeAt      time.Duration
}

func (t *leaderTracker) submit(now time.Duration, log *Log) {
	if t.presumed == 0 {
		t.client.refreshView()
		t.presumed = t.client.selectNext(t.client.sequencers, 0)
	}
	if !log.hasRequest {
		log.hasRequest = true
		t.requestCount++
	}
	if t.client.config.CloseConnection != nil {
		t.closeAt = now + idleTimeout
	}
	if log.requestIndex < 0 {
		log.requestIndex = len(t.unanswered)
		t.unanswered = append(t.unanswered, log)
	}
	if t.searchAt == Never {
		t.restartSearch(now)
	}
	t.client.send(t.presumed, log.buildRequest())
}

func (t *leaderTracker) remove(log *Log) {
	if log.requestIndex < 0 {
		return
	}
	last := len(t.unanswered) - 1
	t.unanswered[log.requestIndex] = t.unanswered[last]
	t.unanswered[last].requestIndex = log.requestIndex
	t.unanswered[last], t.unanswered, log.requestIndex = nil, t.unanswered[:last], -1
	if last == 0 {
		t.searchAt, t.resendAt = Never, Never
	}
}

func (t *leaderTracker) cancel(log *Log) {
	t.remove(log)
	if log.hasRequest {
		log.hasRequest = false
		t.requestCount--
	}
}

func (t *leaderTracker) closeIfIdle(now time.Duration) {
	if t.requestCount > 0 {
		t.closeAt = now + idleTimeout
		return
	}
	t.closeAt = Never
	for _, node := range t.client.sequencers {
		t.client.closeConnection(node)
	}
}

func (t *leaderTracker) restartSearch(now time.Duration) {
	t.silentSince, t.searchAt, t.searched = now, now+minSearchInterval, t.presumed
}

func (t *leaderTracker) handleAnswer(now time.Duration, leader cluster.NodeID, log *Log) {
	t.remove(log)
	t.setLeader(now, leader)
	if len(t.unanswered) > 0 {
		t.restartSearch(now)
	}
}

func (t *leaderTracker) handleRedirect(now time.Duration, from, leader cluster.NodeID) {
	if from == t.presumed {
		t.requestsLost = true
	}
	if leader != 0 && leader != from {
		t.setLeader(now, leader)
	}
}

func (t *leaderTracker) handleDisconnect(now time.Duration, node cluster.NodeID) {
	if node != t.presumed || t.requestsLost {
		return
	}
	t.requestsLost = true
	if len(t.unanswered) > 0 && now-t.silentSince < minSearchInterval {
		t.searchAt = now
	}
}

func (t *leaderTracker) setLeader(now time.Duration, leader cluster.NodeID) {
	if leader == t.presumed && !t.requestsLost {
		return
	}
	t.presumed, t.requestsLost = leader, false
	if len(t.unanswered) > 0 {
		t.resendAt = t.resendAllowedAt
		t.resendIfDue(now)
	}
}

func (t *leaderTracker) resendIfDue(now time.Duration) {
	if t.resendAt > now {
		return
	}
	t.resendAt, t.resendAllowedAt = Never, now+minResendInterval
	for _, log := range t.unanswered {
		t.client.send(t.presumed, log.buildRequest())
	}
}

func (t *leaderTracker) tick(now time.Duration) {
	t.resendIfDue(now)
	if t.closeAt <= now {
		t.closeIfIdle(now)
	}
	if t.searchAt > now {
		return
	}
	t.client.refreshView()
	t.searched = t.client.selectNext(t.client.sequencers, t.searched)
	t.searchCount++
	t.client.send(t.searched, t.unanswered[t.searchCount%len(t.unanswered)].buildRequest())
	// The first second covers an election; the backoff is for an outage.
	waited := now - t.silentSince - time.Second
	t.searchAt = now + t.client.addJitter(computeBackoff(waited, minSearchInterval, maxSearchInterval))
}
