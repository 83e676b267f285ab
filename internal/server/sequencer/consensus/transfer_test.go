package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The successor's response to an append can carry its new term, and arrive before its request for a vote.
func TestLeaderDoesNotCampaignAgainstItsSuccessor(t *testing.T) {
	for seed := range uint64(20) {
		g := newGroup(seed, 3)
		g.startAll()
		require.True(t, g.runUntil(10*time.Second, func() bool { return g.findLeader() != nil }))
		g.runFor(time.Second)
		leader := g.findLeader()
		successor := g.getMember(leader.id%3 + 1)
		leader.node.TransferLeadershipTo(successor.id)
		leader.process()
		leader.node.raiseTerm(leader.node.GetLeadership().Term + 1)
		leader.process()
		g.runFor(time.Second)
		require.Equal(t, successor.id, g.findLeader().id, "seed %d", seed)
	}
}
