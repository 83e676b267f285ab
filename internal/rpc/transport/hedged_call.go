package transport

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/backoff"
	"github.com/civet-labs/cutlog/internal/platform/wakeup"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

const (
	// A call is hedged once it has taken hedgeFactor times as long as the alternative is expected to.
	hedgeFactor = 3
	// After standbyCallCount point reads on one connection, a client connects to the rest of a group of up to maxStandbyGroupSize.
	standbyCallCount, maxStandbyGroupSize = 3, 3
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
	call                 protocol.CallID
	class                protocol.Class
	isLongPoll, isRepeat bool
}

// candidate is a node that can serve a hedgedCall.
type candidate struct {
	node       cluster.NodeID
	isFallback bool
	// isLocal marks an indexer in the caller's zone.
	isLocal bool
	// load is zero unless the node's group has reported it. isShed means that this call is among those that the node asks to send elsewhere.
	load   protocol.MemberLoad
	isShed bool
	// running is the attempt in flight, or nil. isCharged means that the budget paid for it.
	running   *attempt
	isCharged bool
	// failed is the last attempt that failed, or nil. The node is not tried again before retryAt.
	failed            *attempt
	failedAt, retryAt time.Time
	delays            retry.Backoff
}

// isAlternative reports whether a node that merely lags may refuse a call in favor of c.
func (c *candidate) isAlternative() bool { return c.failed == nil && !c.isFallback }

// hasRecovered reports whether a node that was unavailable has since served a retry. The other retries then need no budget.
func (c *candidate) hasRecovered() bool {
	return !errors.Is(c.failed.err, apierror.Overloaded) && c.failed.link.getState().recoveredAt.After(c.failedAt)
}

// hedgedCall is the retry and hedge policy of every call. The package comment has its rules.
type hedgedCall struct {
	outboundCall
	target     Target
	latency    *retry.Latency
	view       *cluster.View
	candidates []candidate
	// newest is the attempt that started last.
	newest *attempt
	// groupLoadAt is the time of the response from which the candidates have their loads.
	groupLoadAt time.Time
	lastError   error
	// isOutage means that only fallbacks can serve the call.
	isOutage bool
}

// run returns the attempt that has the definite result.
func (c *hedgedCall) run(ctx context.Context) (*attempt, error) {
	if c.updateCandidates(); len(c.candidates) == 0 {
		c.dialer.RefreshView()
		return nil, apierror.New(apierror.Unavailable, "no node in the cluster view serves %s", c.name)
	}
	c.latency = c.dialer.getLatency(latencyKey{c.request.Call, c.profile.Class, c.profile.IsLongPoll, c.profile.IsRepeat})
	defer c.cancelAttempts()
	timer := time.NewTimer(maxCheckInterval)
	defer timer.Stop()
	startTime := time.Now()
	// A node's calls are for many callers, of which each may have no other work.
	detectsOverlap := c.profile.MayYieldToNewer && c.dialer.self == 0
	c.request.MayYield = detectsOverlap && c.dialer.overlaps.recordStart(startTime)
	for now := startTime; ; now = time.Now() {
		if detectsOverlap {
			c.dialer.overlaps.recordRunning(startTime)
		}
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
		c.applyGroupLoad(now)
		age := now.Sub(startTime)
		c.refreshViewIfStalled(now, age)
		interval := backoff.ComputeDelay(age, minCheckInterval, maxCheckInterval, nil)
		c.detectOutage(ctx, now)
		c.observeTransfers(ctx, now)
		if delay := c.startDueAttempts(ctx, now); delay > 0 {
			interval = min(interval, delay)
		}
		if c.isOutage {
			ReportOutage(ctx) // after the attempts, which redial a node that was down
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
	preferredCount := len(nodes)
	if c.target.ListFallbacks != nil {
		nodes = append(nodes, c.target.ListFallbacks(view)...)
	}
	c.candidates = slices.Grow(c.candidates, len(nodes))
	for index, node := range nodes {
		if !slices.ContainsFunc(c.candidates, func(known candidate) bool { return known.node == node }) {
			isLocal := c.dialer.isLocalIndexer(view, node)
			c.candidates = append(c.candidates, candidate{node: node, isFallback: index >= preferredCount, isLocal: isLocal})
		}
	}
}

// rankNode returns a lower number for a better node: within each tier, the expected wait.
func (c *hedgedCall) rankNode(now time.Time, ranked *candidate) time.Duration {
	const preferredTier, localTier, connectedTier, unconnectedTier, fullTier, shedTier, fallbackTier, slowTier = 0, 1 << 60, 2 << 60,
		3 << 60, 4 << 60, 5 << 60, 6 << 60, 7 << 60
	if c.target.IsOrdered {
		return 0
	}
	peer := c.findLink(ranked.node)
	state, callCount := peer.getState(), peer.countCalls()
	// Differences below a millisecond are noise, and must not outweigh the number of calls.
	switch wait := time.Duration(callCount+1) * max(state.getLatency(now, slowPeriod), ranked.load.QueueDelay, time.Millisecond); {
	case ranked.isLocal && !ranked.isShed && !ranked.isFallback && !state.isSlow(now):
		return localTier + wait
	case now.Before(state.slowUntil) && ranked.load.Node != 0 && !state.isDown: // its group has heard from it
		return shedTier + wait
	case now.Before(state.slowUntil):
		return slowTier
	case ranked.isFallback:
		return fallbackTier
	case ranked.node == c.target.Preferred:
		return preferredTier
	case ranked.isShed:
		return shedTier + wait
	case peer == nil && c.dialer.self == 0:
		return unconnectedTier
	case callCount >= classPolicies[c.profile.Class].callsPerConnection:
		return fullTier + wait
	default:
		return connectedTier + wait
	}
}

// selectCandidate returns the best untried node, or else the one whose backoff ends first, or nil if all are running.
func (c *hedgedCall) selectCandidate(now time.Time) (best *candidate) {
	var bestRank time.Duration
	for index := range c.candidates {
		if next := &c.candidates[index]; next.running == nil && (c.isOutage || !next.isFallback) {
			rank := c.rankNode(now, next)
			if best == nil || cmp.Or(next.retryAt.Compare(best.retryAt), cmp.Compare(rank, bestRank)) < 0 {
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
		delay, isCharged := c.planAttempt(now, next)
		if delay > 0 {
			return delay
		}
		if budget := &c.dialer.budget; isCharged && !budget.TakeAttempt() && !budget.TakeProbe(now) {
			return 0
		}
		c.request.HasAlternative = next.isAlternative() &&
			slices.ContainsFunc(c.candidates, func(other candidate) bool { return other.node != next.node && other.isAlternative() })
		next.running, next.isCharged = c.startAttempt(ctx, next.node), isCharged
		if c.newest = next.running; c.target.AttemptCount != nil {
			*c.target.AttemptCount++
		}
	}
}

// planAttempt returns how long an attempt on next must still wait. The budget pays for one that may repeat work.
func (c *hedgedCall) planAttempt(now time.Time, next *candidate) (_ time.Duration, isCharged bool) {
	switch {
	case c.newest == nil:
		return 0, false
	case next.failed != nil:
		return next.retryAt.Sub(now), next.failed.response != nil && !next.hasRecovered() // the link paces its dials, however many calls wait
	case !c.newest.isComplete.Load():
		return c.planHedge(now, next)
	case c.newest.err == nil || !IsRetryable(c.newest.err):
		return minCheckInterval, false // the result has just arrived, and ends the call
	default:
		return 0, errors.Is(c.newest.err, apierror.Overloaded)
	}
}

// planHedge compares the newest attempt with what next is expected to take. When all nodes are late, so is that.
func (c *hedgedCall) planHedge(now time.Time, next *candidate) (_ time.Duration, isCharged bool) {
	state, age := c.newest.link.getState(), now.Sub(c.newest.startedAt)
	delay := classPolicies[c.profile.Class].minHedgeDelay
	if state.isDown {
		return 0, false
	} else if c.isGroupOverloaded(next) {
		return c.planOverloadedHedge(now, next), true
	} else if state.isSuspect {
		return delay - age, false
	}
	if c.newest.isReceiving(now) { // a second copy would halve the rate of a slow link
		return minCheckInterval, false
	}
	alternative := c.findLink(next.node).getState()
	if delay = max(delay, computeMinHedgeDelay(next.load)); !c.isNewestNodeBacklogged(next, delay) {
		delay = max(delay, hedgeFactor*max(c.latency.GetEstimate(), alternative.getLatency(now, hedgeHalfLife)))
	}
	for _, isConnected := range [...]bool{c.newest.wasConnected, alternative.isConnected} {
		if !isConnected {
			delay += max(minDialTime, c.dialer.connectDuration)
		}
	}
	if progressTime := c.newest.progressTime.Load(); progressTime != nil && c.profile.UnhedgedWait > 0 {
		age = now.Sub(*progressTime)
	}
	return c.profile.UnhedgedWait + delay - age, !c.profile.IsLongPoll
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
		current.failedAt = now
		if peer := completed.link; peer != nil && !errors.Is(completed.err, apierror.Overloaded) {
			peer.updateState(func() { peer.slowUntil, peer.lateCount = now.Add(slowPeriod), maxLateCount })
		}
	}
	return nil
}

func (c *hedgedCall) recordWinner(now time.Time, winner *attempt, isCharged bool) {
	isPointRead := c.profile.Class == protocol.PointClass && !c.profile.IsLongPoll
	// A link's latency applies to all point reads, so it omits the time for which this one waited for an event, such as its position.
	var waitTime time.Duration
	if winner.response != nil {
		waitTime = winner.response.WaitTime
	}
	if latency := now.Sub(winner.startedAt); winner.err == nil && c.profile.IsLongPoll {
		c.latency.AddSample(latency - waitTime)
	} else if winner.err == nil {
		c.latency.AddSample(latency)
		if c.dialer.Zone != "" && winner.wasConnected {
			isLate := isPointRead && latency > maxLocalLatency
			winner.link.recordSample(func() { winner.link.recordTimeliness(isLate) })
		}
		if winner.wasConnected && isPointRead {
			linkLatency := max(latency-waitTime, 0)
			winner.link.recordSample(func() {
				if !c.profile.IsRepeat || linkLatency > winner.link.getLatency(now, slowPeriod) { // it may have passed a backlog
					winner.link.latency, winner.link.latencyAt = linkLatency, now
				}
			})
			c.connectStandby(winner, latency)
		}
	}
	if winner.err == nil && c.lastError != nil {
		winner.link.updateState(func() { winner.link.recoveredAt = now })
	}
	hasDuplicatedWork := false
	for _, other := range c.candidates {
		if loser := other.running; loser != nil && loser.link != nil {
			peer := loser.link
			peer.updateState(func() {
				age := now.Sub(loser.startedAt)
				if loser.startedAt.Before(winner.startedAt) {
					// In a group that is late as a whole, every loser is silent, and would stay suspect while its calls are cancelled.
					peer.isSuspect = peer.receivedAt.Before(loser.startedAt) && age >= 2*now.Sub(winner.startedAt)
					peer.slowUntil = now.Add(slowPeriod)
					peer.recordTimeliness(true)
				}
				if winner.startedAt.Before(loser.startedAt) && isPointRead && age-waitTime > peer.getLatency(now, hedgeHalfLife) {
					peer.latency, peer.latencyAt = age-waitTime, now // a hedge that lost delays the next one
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
