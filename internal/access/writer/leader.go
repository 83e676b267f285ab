package writer

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/backoff"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// LeaderRequest is a request that follows the sequencer leader until it has a response.
type LeaderRequest struct {
	Agent string
	Build func() protocol.Message

	isActive, isOutstanding bool
	// index is the request's index in leaderTracker.outstanding, while isOutstanding.
	index int
}

// SendToLeader sends request, or sends it again. The caller repeats the call to repair a lost message.
func (c *Client) SendToLeader(now time.Duration, request *LeaderRequest) {
	c.leader.submit(now, request)
}

// RecordLeaderResponse notes that leader has responded to request.
func (c *Client) RecordLeaderResponse(now time.Duration, leader cluster.NodeID, request *LeaderRequest) {
	c.leader.handleResponse(now, leader, request)
}

// CancelLeaderRequest forgets request. It accepts one that was never sent.
func (c *Client) CancelLeaderRequest(request *LeaderRequest) { c.leader.cancel(request) }

// leaderTracker sends a client's requests to the sequencer leader. While the
// presumed leader is silent, it sends a copy of just one request to each
// sequencer in turn, whatever the number of logs. A response or a redirect names
// the leader, and only then are all the outstanding requests sent again.
type leaderTracker struct {
	leaderRoute
	client      *Client
	presumed    cluster.NodeID
	outstanding []*LeaderRequest
	// requestsLost is set if presumed refused requests or was disconnected.
	requestsLost bool

	silentSince time.Duration
	// The last step of the search, or its start, was at searchedAt. The next is at searchAt.
	searchedAt, searchAt time.Duration
	searched             cluster.NodeID
	searchCount          int

	// resendAllowedAt stops sequencers that name each other from multiplying the requests.
	resendAt, resendAllowedAt time.Duration

	// requestCount includes the requests that have a response, but are not yet served.
	requestCount int
	closeAt      time.Duration
	// A request before keepUntil follows a recent close.
	keepUntil time.Duration
}

func (t *leaderTracker) submit(now time.Duration, request *LeaderRequest) {
	if t.presumed == 0 {
		t.client.refreshView()
		t.presumed = t.client.selectNext(t.client.sequencers, 0)
	}
	if t.unansweredSince = min(t.unansweredSince, now); t.requestCount == 0 {
		t.selectRelay(now, request.Agent)
	}
	if !request.isActive {
		request.isActive = true
		t.requestCount++
	}
	if t.client.config.CloseConnection != nil {
		if t.closeAt = now + idleTimeout; now < t.keepUntil {
			t.closeAt, t.keepUntil = now+maxIdleTimeout, now+maxIdleTimeout
		}
	}
	if !request.isOutstanding {
		request.isOutstanding, request.index = true, len(t.outstanding)
		t.outstanding = append(t.outstanding, request)
	}
	if t.searchAt == Never {
		t.restartSearch(now)
	}
	t.sendThrough(t.relay, t.presumed, request.Build())
}

func (t *leaderTracker) remove(request *LeaderRequest) {
	if !request.isOutstanding {
		return
	}
	last := len(t.outstanding) - 1
	t.outstanding[request.index] = t.outstanding[last]
	t.outstanding[last].index = request.index
	t.outstanding[last], t.outstanding, request.isOutstanding = nil, t.outstanding[:last], false
	if last == 0 {
		t.searchAt, t.resendAt = Never, Never
	}
}

func (t *leaderTracker) cancel(request *LeaderRequest) {
	t.remove(request)
	if request.isActive {
		request.isActive = false
		t.requestCount--
	}
}

func (t *leaderTracker) closeIfIdle(now time.Duration) {
	if t.requestCount > 0 {
		t.closeAt = now + idleTimeout
		return
	}
	t.closeAt, t.keepUntil = Never, now+maxIdleTimeout
	for _, node := range t.client.sequencers {
		t.client.closeConnection(node)
	}
}

func (t *leaderTracker) restartSearch(now time.Duration) {
	t.silentSince, t.searchedAt, t.searchAt, t.searched = now, now, now+t.computeSearchInterval(), t.presumed
}

func (t *leaderTracker) computeSearchInterval() time.Duration {
	return min(searchInterval*time.Duration(t.client.config.Views.Get().ComputeControlStride()), MaxRetryInterval)
}

func (t *leaderTracker) handleResponse(now time.Duration, leader cluster.NodeID, request *LeaderRequest) {
	t.remove(request)
	t.setLeader(now, leader)
	if t.unansweredSince = Never; len(t.outstanding) > 0 {
		t.unansweredSince = now
		t.restartSearch(now)
	}
}

func (t *leaderTracker) handleRedirect(now time.Duration, from, leader cluster.NodeID) {
	if from == t.presumed {
		t.requestsLost = true
	}
	if waited := now - t.silentSince; leader == t.presumed && !t.requestsLost && t.searchAt != Never && waited >= leaseTimeout {
		// The leader is busy, not gone. Searching at full rate would multiply its load.
		t.searchAt = min(now+backoff.ComputeDelay(waited, waited, MaxRetryInterval, t.client.config.Random), t.getRelayDeadline())
	}
	if leader != 0 && leader != from {
		t.setLeader(now, leader)
	}
}

func (t *leaderTracker) handleDisconnect(now time.Duration, node cluster.NodeID) {
	if node == t.relay && node != 0 {
		t.replaceDisconnectedRelay(now)
	}
	if node != t.presumed || t.requestsLost {
		return
	}
	t.requestsLost = true
	if len(t.outstanding) > 0 && now-t.silentSince < searchInterval {
		t.searchAt = now
	}
}

func (t *leaderTracker) setLeader(now time.Duration, leader cluster.NodeID) {
	if leader == t.presumed && !t.requestsLost {
		return
	}
	t.presumed, t.requestsLost = leader, false
	if len(t.outstanding) > 0 {
		t.resendAt = t.resendAllowedAt
		t.resendIfDue(now)
	}
}

func (t *leaderTracker) resendIfDue(now time.Duration) {
	if t.resendAt > now {
		return
	}
	t.resendAt, t.resendAllowedAt = Never, now+MinRetryInterval
	for _, request := range t.outstanding {
		t.sendThrough(t.relay, t.presumed, request.Build())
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
	if now >= t.getRelayDeadline() {
		t.directUntil = now + maxProbeInterval
		t.switchRelay(now, 0)
	}
	t.searched = t.client.selectNext(t.client.sequencers, t.searched)
	t.searchCount++
	t.sendSearchCopy(t.outstanding[t.searchCount%len(t.outstanding)].Build())
	t.searchedAt = now
	// The first second covers an election; the backoff is for an outage.
	waited := now - t.silentSince - MaxRetryInterval
	t.searchAt = now + backoff.ComputeDelay(waited, t.computeSearchInterval(), MaxRetryInterval, t.client.config.Random)
}
