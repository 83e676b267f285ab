package writer

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/backoff"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// groupTurnLength covers the two queries that a comparison of indexers needs.
const groupTurnLength = 3 * MaxRetryInterval

// An indexer's request to subscribe elsewhere lasts for shedPercentTTL. A log that has left then queries it again.
const shedPercentTTL = 10 * time.Second

// indexerState is what an indexer's last two statuses have said.
type indexerState struct {
	queriedAt                  time.Duration
	position, previousPosition uint64
	isLagging                  bool
	// hasNewStatus means that position is from after queriedAt.
	hasNewStatus bool
	// isStalled means that its statuses have repeated position for MaxRetryInterval, since positionChangedAt.
	isStalled         bool
	positionChangedAt time.Duration
	// shedPercent is the last protocol.Outcomes.ShedPercent.
	shedPercent uint8
	shedExpiry  time.Duration
}

func (s *indexerState) recordStatus(now time.Duration, status *protocol.OutcomeStatus) {
	if status.Position != s.position {
		s.positionChangedAt = now
	}
	s.position, s.isLagging, s.hasNewStatus = status.Position, status.IsLagging, true
	s.isStalled = now-s.positionChangedAt >= MaxRetryInterval
	s.recordShedPercent(now, status.ShedPercent)
}

func (s *indexerState) recordShedPercent(now time.Duration, percent uint8) {
	s.shedPercent, s.shedExpiry = percent, now+shedPercentTTL
}

// orderMembers moves the members that shed this log behind the others.
func (w *watch) orderMembers(now time.Duration, members []cluster.NodeID) []cluster.NodeID {
	const stride = 37 // spreads consecutive IDs over the percentages
	computeRank := func(node cluster.NodeID) int {
		if member := w.client.getPeer(node); now < member.shedExpiry && uint8(w.id*stride%100) < member.shedPercent {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(members, func(a, b cluster.NodeID) int { return computeRank(a) - computeRank(b) })
	return members
}

// queryIndexer sends at most one query in an interval, whatever the number of logs that wait.
func (c *Client) queryIndexer(now time.Duration, indexer *peer, interval time.Duration) {
	if now-indexer.queriedAt >= interval {
		indexer.queriedAt, indexer.previousPosition, indexer.hasNewStatus = now, indexer.position, false
		c.sendQuery(now, indexer, &protocol.QueryOutcomes{})
	}
}

// isWorseThan compares two indexers that were queried together. It holds if only other has responded, or if
// p lacks a position that other had at the query before. At that position itself it holds if only p is lagging:
// p then reaches no resolver, from which it may need outcomes, and an idle history shows no other difference.
func (p *peer) isWorseThan(other *peer, now, minSilence time.Duration) bool {
	if p.silentSince == Never {
		reached := min(other.previousPosition, other.position)
		return p.hasNewStatus && other.hasNewStatus && (p.position < reached || p.position == reached && p.isLagging && !other.isLagging)
	}
	// A delay from before an outage of other says nothing about its speed now.
	delay := min(other.responseDelay, other.heardAt-p.silentSince)
	// A response that came together with the last one of p may belong to an earlier query.
	isHeardLater := other.heardAt >= p.heardAt+MinRetryInterval
	return delay > 0 && (p.disconnected || isHeardLater && p.getSilence(now) >= max(slownessFactor*delay, minSilence))
}

// listCandidates returns the members of the agent's group, in the order of preference. It adds
// the next group while all so far are silent, and also if those of the agent's own have no feed or are stalled.
// A group that is partitioned together with a resolver has a feed, and only another group shows that the history advances.
// The next may be in the same partition, so the remaining groups then take turns, one at a time.
func (w *watch) listCandidates(now, timeout time.Duration) (candidates []*peer) {
	view, groupCount, turnIndex := w.client.config.Views.Get(), 0, 0
	for members := range view.OrderIndexers(w.agent) {
		if groupCount++; groupCount <= turnIndex {
			continue
		}
		isResponding, isAdvancing := false, false
		for _, node := range w.orderMembers(now, members) {
			member := w.client.getPeer(node)
			if candidates = append(candidates, member); !member.disconnected && member.getSilence(now) < timeout {
				isResponding, isAdvancing = true, isAdvancing || !member.isLagging && !member.isStalled
			}
		}
		if isAdvancing || isResponding && turnIndex > 0 {
			break
		}
		if isResponding && groupCount > 1 {
			turnIndex = groupCount + int(now/groupTurnLength)%max(len(view.ListGroups())-groupCount, 1)
		}
	}
	return candidates
}

func (w *watch) queryCandidates(now time.Duration, candidates []*peer, interval time.Duration) {
	for _, indexer := range append(candidates, w.indexer) {
		w.client.queryIndexer(now, indexer, interval)
	}
}

// leaveIfWorse runs while an outcome is late.
func (w *watch) leaveIfWorse(now, waited, timeout time.Duration) {
	queryInterval := backoff.ComputeDelay(waited, timeout, MaxRetryInterval, nil)
	candidates := w.listCandidates(now, queryInterval)
	for _, candidate := range candidates {
		if w.indexer.isWorseThan(candidate, now, timeout/slownessFactor) {
			w.subscribe(now, candidate)
			break
		}
	}
	w.queryCandidates(now, candidates, queryInterval)
}

// ensureSubscribed replaces a subscription that ended with its connection. It stays in the agent's group.
func (w *watch) ensureSubscribed(now time.Duration) {
	if w.isSubscribed() {
		return
	}
	c := w.client
	var next *peer
	for _, node := range c.config.Views.Get().ListPreferredIndexers(w.agent) {
		// Each failed attempt advances a member's connection, so disconnected members take turns.
		if member := c.getPeer(node); next == nil || next.disconnected && (!member.disconnected || member.connection < next.connection) {
			next = member
		}
	}
	if next == nil {
		next = c.getPeer(0)
	}
	w.subscribe(now, next)
}

// returnIfRecovered moves a log that saves back to a preferred indexer, after a failure, a move of its slot or a change of the loads.
func (w *watch) returnIfRecovered(now time.Duration) {
	if now < w.reviewedAt+MaxRetryInterval {
		return
	}
	previousReview, candidates := w.reviewedAt, w.listCandidates(now, MaxRetryInterval)
	w.reviewedAt = now
	for _, candidate := range candidates {
		if candidate == w.indexer {
			return
		}
		isCurrent := candidate.hasNewStatus && !candidate.isLagging && candidate.position >= w.indexer.previousPosition
		if isCurrent && candidate.silentSince == Never && candidate.queriedAt >= previousReview {
			w.subscribe(now, candidate)
			return
		}
		w.queryCandidates(now, []*peer{candidate}, MaxRetryInterval)
	}
}
