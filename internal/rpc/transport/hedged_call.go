package transport

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/wakeup"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

const (
	maxHedgeDelay = 10 * time.Second
	// A hedge that needs a new connection waits for at least minDialHedgeDelay, and
	// one that would overtake a handshake for minHandshakeHedgeDelay.
	minDialHedgeDelay      = 80 * time.Millisecond
	minHandshakeHedgeDelay = 150 * time.Millisecond
	// After stuckFactor hedge delays, an attempt counts as lost although its node sends other messages.
	stuckFactor = 8
	// slowPeriod is how long a node that failed or was overtaken is tried last.
	slowPeriod = 2 * time.Second
	// After standbyCallCount point reads on one connection, a client connects to the rest of a group of up to maxStandbyGroupSize.
	standbyCallCount, maxStandbyGroupSize = 6, 3
	// latencyRetention is how long a node's last latency delays the hedges from it and to it.
	latencyRetention = 5 * time.Second
	// A call looks at the view and the budget again after a quarter of its age, within these bounds.
	minCheckInterval = 20 * time.Millisecond
	maxCheckInterval = 500 * time.Millisecond
	// A client fetches the view once a call with a failed attempt has lasted refreshDelayAfterFailure,
	// or once its nodes have been silent for refreshDelay, which exceeds the long poll of a follow.
	refreshDelayAfterFailure = 400 * time.Millisecond
	refreshDelay             = 2 * time.Second
)

var classPolicies = [protocol.ClassCount]struct {
	minHedgeDelay time.Duration
	// A client connects to another node rather than exceed this many calls in flight on one connection.
	callsPerConnection int
}{
	protocol.ControlClass: {100 * time.Millisecond, 1024},
	protocol.PointClass:   {20 * time.Millisecond, 1024},
	protocol.BulkClass:    {80 * time.Millisecond, 2},
}

// latencyKey identifies calls of similar latency.
type latencyKey struct {
	call       protocol.CallID
	class      protocol.Class
	isLongPoll bool
}

// candidate is a node that can serve a hedgedCall.
type candidate struct {
	node cluster.NodeID
	// running is the attempt in flight, or nil. isCharged means that the budget paid for it.
	running   *attempt
	isCharged bool
	// failed is the last attempt that failed, or nil. The node is not tried again before retryAt.
	failed  *attempt
	retryAt time.Time
	delays  backoff.BackOff
}

// hedgedCall is the retry and hedge policy of every call. docs/internals/rpc.md has its rules as a table.
type hedgedCall struct {
	outboundCall
	target     Target
	latency    *retry.Latency
	view       *cluster.View
	candidates []candidate
	// newest is the attempt that started last.
	newest    *attempt
	lastError error
}

// run returns the attempt that has the definite result.
func (c *hedgedCall) run(ctx context.Context) (*attempt, error) {
	if c.updateCandidates(); len(c.candidates) == 0 {
		c.dialer.RefreshView()
		return nil, apierror.New(apierror.Unavailable, "no node in the cluster view serves %s", c.name)
	}
	c.latency = c.dialer.getLatency(latencyKey{c.request.Call, c.profile.Class, c.profile.IsLongPoll})
	defer c.cancelAttempts()
	if c.dialer.self == 0 && c.profile.Class == protocol.PointClass && !c.profile.IsLongPoll {
		c.isPaced = c.dialer.pointReads.startCall()
		defer c.dialer.pointReads.finishCall()
	}
	timer := time.NewTimer(maxCheckInterval)
	defer timer.Stop()
	startTime := time.Now()
	for now := startTime; ; now = time.Now() {
		if winner := c.collectResults(now); winner != nil {
			return winner, nil
		}
		if c.dialer.lifetime.Err() != nil {
			return nil, ErrClosed
		}
		if mismatch := c.dialer.getHistoryMismatch(); mismatch != nil && c.lastError != nil {
			return nil, mismatch
		}
		c.updateCandidates()
		age := now.Sub(startTime)
		c.refreshViewIfStalled(now, age)
		interval := min(max(age/4, minCheckInterval), maxCheckInterval)
		if delay := c.startDueAttempts(ctx, now); delay > 0 {
			interval = min(interval, delay)
		}
		timer.Reset(interval)
		select {
		case <-c.completed:
		case <-timer.C:
		case <-ctx.Done():
			return nil, errors.Join(context.Cause(ctx), c.lastError)
		}
	}
}

func (c *hedgedCall) findLink(node cluster.NodeID) *link {
	return c.dialer.getEndpoint().findLink(c.getLinkKey(node))
}

// updateCandidates adds the nodes that a new view names.
func (c *hedgedCall) updateCandidates() {
	view := c.dialer.Views.Get()
	if view == c.view {
		return
	}
	c.view = view
	nodes := c.target.ListNodes(view)
	if !c.target.IsOrdered {
		rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	}
	c.candidates = slices.Grow(c.candidates, len(nodes))
	for _, node := range nodes {
		if !slices.ContainsFunc(c.candidates, func(known candidate) bool { return known.node == node }) {
			c.candidates = append(c.candidates, candidate{node: node})
		}
	}
}

// rankNode returns a lower number for a better node.
func (c *hedgedCall) rankNode(now time.Time, node cluster.NodeID) int {
	const slowRank = 1 << 30
	if c.target.IsOrdered {
		return 0
	}
	peer := c.findLink(node)
	switch state := peer.getState(); {
	case peer == nil && c.dialer.self == 0:
		return classPolicies[c.profile.Class].callsPerConnection
	case now.Before(state.slowUntil):
		return slowRank
	case c.isPaced && state.isLate(now):
		return state.rankLateNode(now)
	default:
		return state.callCount
	}
}

// selectCandidate returns the best untried node, or else the one whose backoff ends first, or nil if all are running.
func (c *hedgedCall) selectCandidate(now time.Time) (best *candidate) {
	bestRank := 0
	for index := range c.candidates {
		if next := &c.candidates[index]; next.running == nil {
			if rank := c.rankNode(now, next.node); best == nil || cmp.Or(next.retryAt.Compare(best.retryAt), rank-bestRank) < 0 {
				best, bestRank = next, rank
			}
		}
	}
	return best
}

// startDueAttempts returns the time until another attempt is due, or 0 if that depends on more than time.
func (c *hedgedCall) startDueAttempts(ctx context.Context, now time.Time) time.Duration {
	for {
		next := c.selectCandidate(now)
		if next == nil {
			return 0
		}
		delay, price := c.planAttempt(now, next)
		if delay > 0 {
			return delay
		}
		budget := &c.dialer.budget
		if next.isCharged = price != free; next.isCharged && !budget.TakeAttempt() && (price == budgetOnly || !budget.TakeProbe(now)) {
			return 0
		}
		next.running = c.startAttempt(ctx, next.node)
		c.newest = next.running
	}
}

// attemptPrice says what may pay for an attempt.
type attemptPrice uint8

const (
	free attemptPrice = iota
	budgetOrProbe
	budgetOnly
)

// planAttempt returns how long an attempt on next must still wait, and its price.
func (c *hedgedCall) planAttempt(now time.Time, next *candidate) (time.Duration, attemptPrice) {
	switch {
	case c.newest == nil:
		return 0, free
	case next.failed != nil && next.failed.response == nil:
		return next.retryAt.Sub(now), free // the link paces its dials, however many calls wait
	case next.failed != nil:
		return next.retryAt.Sub(now), budgetOrProbe
	case !c.newest.isComplete.Load():
		return c.planHedge(now, next)
	case c.newest.err == nil || !IsRetryable(c.newest.err):
		return minCheckInterval, free // the result has just arrived, and ends the call
	case errors.Is(c.newest.err, apierror.Overloaded):
		return 0, budgetOrProbe
	default:
		return 0, free // the node is down or cannot serve the call, so no work is repeated
	}
}

func (c *hedgedCall) planHedge(now time.Time, next *candidate) (time.Duration, attemptPrice) {
	state, age := c.newest.link.getState(), now.Sub(c.newest.startedAt)
	minDelay := classPolicies[c.profile.Class].minHedgeDelay
	other := c.findLink(next.node).getState()
	minDelay = max(minDelay, 2*other.getRecentLatency(now)) // a node that is itself slow would rarely win
	if state.isLate(now) && other.isLate(now) {
		minDelay = max(minDelay, stuckFactor*max(state.latency, other.latency))
	}
	switch {
	case state.isDown:
		return 0, free
	case state.isSuspect:
		return minDelay - age, free
	case !c.newest.wasConnected:
		minDelay = max(minDelay, minHandshakeHedgeDelay, 2*c.dialer.connectDuration)
	case c.findLink(next.node) == nil:
		minDelay = max(minDelay, minDialHedgeDelay)
	}
	minDelay = max(minDelay, 2*state.getRecentLatency(now))
	switch delay := min(max(c.latency.GetHedgeDelay(), minDelay), maxHedgeDelay); {
	case c.profile.IsLongPoll:
		return delay - age, free
	case state.receivedAt.Before(c.newest.startedAt) || age >= stuckFactor*delay:
		return delay - age, budgetOrProbe
	default:
		return delay - age, budgetOnly
	}
}

// collectResults returns an attempt with a definite result, or nil.
func (c *hedgedCall) collectResults(now time.Time) *attempt {
	for index := range c.candidates {
		current := &c.candidates[index]
		completed := current.running
		if completed == nil || !completed.isComplete.Load() {
			continue
		}
		if current.running = nil; completed.err == nil || !IsRetryable(completed.err) {
			c.recordWinner(now, completed, current.isCharged)
			return completed
		}
		if current.delays == nil {
			current.delays = retry.NewNetworkBackoff()
		}
		current.failed, current.retryAt, c.lastError = completed, now.Add(current.delays.NextBackOff()), completed.err
		if peer := completed.link; peer != nil && !errors.Is(completed.err, apierror.Overloaded) {
			peer.updateState(func() { peer.slowUntil = now.Add(slowPeriod) })
		}
	}
	return nil
}

func (c *hedgedCall) recordWinner(now time.Time, winner *attempt, isCharged bool) {
	if latency := now.Sub(winner.startedAt); winner.err == nil && c.profile.IsLongPoll {
		c.latency.AddSample(latency - winner.response.WaitTime)
	} else if winner.err == nil {
		c.latency.AddSample(latency)
		if winner.wasConnected && c.profile.Class == protocol.PointClass {
			winner.link.recordLatency(now, winner)
			c.connectStandby(winner, latency)
		}
	}
	hasDuplicatedWork := false
	for _, other := range c.candidates {
		if loser := other.running; loser != nil && loser.link != nil {
			peer := loser.link
			peer.updateState(func() {
				if loser.startedAt.Before(winner.startedAt) {
					peer.slowUntil, peer.isSuspect = now.Add(slowPeriod), peer.receivedAt.Before(loser.startedAt)
				}
				hasDuplicatedWork = hasDuplicatedWork || !peer.isSuspect
			})
		}
	}
	if c.dialer.budget.RecordSuccess(); isCharged && !hasDuplicatedWork {
		c.dialer.budget.RefundAttempt()
	}
}

// connectStandby connects a steady caller to the other members of a small group while that is cheap. Otherwise every
// client would make the handshake at once, when one member has just failed or all are overloaded.
func (c *hedgedCall) connectStandby(winner *attempt, latency time.Duration) {
	if winner.number < standbyCallCount || len(c.candidates) > maxStandbyGroupSize || latency > classPolicies[c.profile.Class].minHedgeDelay {
		return
	}
	for _, other := range c.candidates {
		if c.findLink(other.node) == nil {
			wakeup.Notify(c.dialer.getEndpoint().openLink(c.getLinkKey(other.node)).queue.ready)
		}
	}
}

// refreshViewIfStalled covers nodes that were replaced. A node that is merely busy is no reason.
func (c *hedgedCall) refreshViewIfStalled(now time.Time, age time.Duration) {
	hasFailure := c.lastError != nil && !errors.Is(c.lastError, apierror.Overloaded)
	if hasFailure && age >= refreshDelayAfterFailure ||
		age >= refreshDelay && now.Sub(c.newest.link.getState().receivedAt) >= refreshDelay {
		c.dialer.RefreshView()
	}
}

func (c *hedgedCall) cancelAttempts() {
	for _, other := range c.candidates {
		if other.running != nil {
			other.running.cancel()
		}
	}
}
