package feed

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// disagreement records that a resolver has other at the position of head.
type disagreement struct {
	resolver    cluster.NodeID
	head, other change.Head
	expiry      time.Duration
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
	t.disagreements = append(t.disagreements, disagreement{resolver, head, other, now + returnDelay})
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

func (t *sourceTable) expireDisagreements(now time.Duration) {
	t.disagreements = slices.DeleteFunc(t.disagreements, func(d disagreement) bool { return now >= d.expiry || t.find(d.resolver) == nil })
}
