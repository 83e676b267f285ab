package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepeatedOverrideDoesNotPreventProgress(t *testing.T) {
	for _, interval := range []time.Duration{10 * time.Millisecond, 50 * time.Millisecond, 200 * time.Millisecond} {
		for seed := range uint64(10) {
			g := newGroup(seed, 3)
			leader, followers := startLoadedGroup(t, g)
			lagging := followers[0]
			lagging.crash()
			g.runFor(time.Second)
			leader.crash()
			followers[1].crash()
			leader.start()
			lagging.start()
			commitCount := len(g.history)
			for deadline := g.now + 10*time.Second; g.now < deadline && len(g.history) == commitCount; g.runFor(interval) {
				lagging.node.OverrideGate()
			}
			require.Greater(t, len(g.history), commitCount, "interval %v, seed %d:\n%s", interval, seed, g.describeMembers())
		}
	}
}

func TestOverrideEndsWhenALeaderIsHeard(t *testing.T) {
	g := newGroup(1, 3)
	_, followers := startLoadedGroup(t, g)
	lagging := followers[0]
	lagging.crash()
	g.runFor(time.Second)
	lagging.start()
	require.True(t, g.runUntil(time.Minute, func() bool { return lagging.node.gate.hasPassed }))
	require.False(t, lagging.node.gate.isCurrent)
	lagging.node.OverrideGate()
	require.True(t, g.waitForConvergence(time.Minute), g.describeMembers())
	require.False(t, lagging.node.gate.isOverridden)
}

func TestOverrideReachesTheWaitingVotersAndEndsWithTheElection(t *testing.T) {
	g := newGroup(1, 5)
	startLoadedGroup(t, g)
	for _, m := range g.members {
		m.crash()
	}
	for _, m := range g.members[:3] {
		m.start()
	}
	g.runFor(5 * time.Second)
	require.Nil(t, g.findLeader())
	g.members[0].node.OverrideGate()
	appliedCount := len(g.history)
	require.True(t, g.runUntil(10*time.Second, func() bool { return len(g.history) > appliedCount }), g.describeMembers())

	g.members[1].crash()
	g.members[1].start()
	g.runFor(10 * time.Second)
	require.Contains(t, g.members[1].node.GetStatus().Waiting, "it waits for sequencer 4, sequencer 5")
}
