package feed

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	watchInterval  = 50 * time.Millisecond
	silenceTimeout = 300 * time.Millisecond
	// A resolver lags if it lacks a position that another reported lagTimeout ago. That spans one probe and its response.
	lagTimeout = 100 * time.Millisecond
	// A stream returns to a preferred resolver after returnDelay without a fault, which spreads the indexers again.
	returnDelay = 3 * time.Second
	// After disagreementLifetime a resolver is tried again, because it may have rebuilt its history.
	disagreementLifetime = 3 * time.Second
)

// source is what an indexer knows of one resolver.
type source struct {
	id       cluster.NodeID
	position uint64
	// It is responsive until expiry, and must reach lagTarget by lagDeadline.
	expiry, lagDeadline time.Duration
	lagTarget           uint64
	// stableTime is returnDelay after its last fault.
	stableTime, nextWatch time.Duration
	// isDiverged is set from evidence that it has another history than the live stream, until it shows the live stream's head.
	isDiverged bool
}

func (s *source) isResponsive(now time.Duration) bool { return now < s.expiry }

func (s *source) isHealthy(now time.Duration) bool {
	return s.isResponsive(now) && (s.position >= s.lagTarget || now < s.lagDeadline)
}

// disagreement records that a resolver has other at the position of head.
type disagreement struct {
	resolver    cluster.NodeID
	head, other change.Head
	expiry      time.Duration
}

// sourceTable chooses the resolver of each stream.
type sourceTable struct {
	// resolvers is in order of preference.
	resolvers        []*source
	disagreements    []disagreement
	startPosition    uint64
	hasStartPosition bool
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

// recordStatus reports whether the sender is a resolver.
func (t *sourceTable) recordStatus(now time.Duration, from cluster.NodeID, status *protocol.FeedStatus) bool {
	sender := t.find(from)
	if sender == nil {
		return false
	}
	sender.position, sender.expiry = status.Position, now+silenceTimeout
	if status.HasCaughtUp && !t.hasStartPosition {
		t.startPosition, t.hasStartPosition = status.Position, true
	}
	return true
}

func (t *sourceTable) getBestPosition(now time.Duration) (position uint64) {
	for _, resolver := range t.resolvers {
		if resolver.isResponsive(now) {
			position = max(position, resolver.position)
		}
	}
	return position
}

func (t *sourceTable) tick(now time.Duration) {
	best := t.getBestPosition(now)
	for _, resolver := range t.resolvers {
		if resolver.position >= resolver.lagTarget {
			resolver.lagTarget, resolver.lagDeadline = best, now+lagTimeout
		}
		if !resolver.isHealthy(now) {
			resolver.stableTime = now + returnDelay
		}
		resolver.lagTarget = min(resolver.lagTarget, best)
	}
	t.disagreements = slices.DeleteFunc(t.disagreements, func(d disagreement) bool { return now >= d.expiry || t.find(d.resolver) == nil })
}

// chooseSource returns the resolver for a lane at head, or 0 if there is none. current is the live stream's. Only
// the live stream may try a diverged resolver, because an earlier head can precede the position where the histories differ.
func (t *sourceTable) chooseSource(now time.Duration, lane int, current cluster.NodeID, head change.Head) cluster.NodeID {
	chosen, bestRank := cluster.NodeID(0), 0
	for _, resolver := range t.resolvers {
		rank, isHealthy := 0, resolver.isHealthy(now)
		switch {
		case t.disagrees(resolver.id, head), resolver.isDiverged && lane != protocol.LiveLane:
		case isHealthy && (resolver.id == current || now >= resolver.stableTime && !resolver.isDiverged):
			rank = 4
		case isHealthy:
			rank = 3
		case resolver.id == current:
			rank = 2
		case resolver.isResponsive(now):
			rank = 1
		}
		if rank > bestRank {
			chosen, bestRank = resolver.id, rank
		}
	}
	return chosen
}

func (t *sourceTable) disagrees(resolver cluster.NodeID, head change.Head) bool {
	return slices.ContainsFunc(t.disagreements, func(d disagreement) bool { return d.resolver == resolver && d.head == head })
}

func (t *sourceTable) setDiverged(id cluster.NodeID, isDiverged bool) {
	if resolver := t.find(id); resolver != nil {
		resolver.isDiverged = isDiverged
	}
}

// recordDisagreement reports whether a majority of the resolvers now has other in place of head. Resolvers
// that also differ from each other outvote nothing: whichever of them a rebuild followed would be outvoted in turn.
func (t *sourceTable) recordDisagreement(now time.Duration, resolver cluster.NodeID, head, other change.Head) (isOutvoted bool) {
	t.disagreements = slices.DeleteFunc(t.disagreements, func(d disagreement) bool { return d.resolver == resolver && d.head == head })
	t.disagreements = append(t.disagreements, disagreement{resolver, head, other, now + disagreementLifetime})
	var voters []cluster.NodeID
	for _, vote := range t.disagreements {
		if vote.head == head && vote.other == other && t.find(vote.resolver) != nil {
			voters = append(voters, vote.resolver)
		}
	}
	if 2*len(voters) <= len(t.resolvers) {
		return false
	}
	// The rebuild must follow the voters, even if another resolver is preferred.
	for _, candidate := range t.resolvers {
		candidate.isDiverged = !slices.Contains(voters, candidate.id)
	}
	return true
}
