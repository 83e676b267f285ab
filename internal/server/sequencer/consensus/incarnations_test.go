package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/raftstoretest"
)

// countLostCommits runs a second machine as one voter, commits through it while another voter lags, and isolates the leader.
// It returns how many of the commits a new leader lacks.
func countLostCommits(t *testing.T, shouldAddressReturn bool) int {
	g := newGroup(1, 3)
	leader, followers := startLoadedGroup(t, g)
	original, lagging := followers[0], followers[1]
	replacement := g.startReplacement(original)
	require.True(t, g.waitForConvergence(time.Minute), g.describeMembers())
	if g.findLeader() == lagging { // the replacement's start gate forces an election
		leader, lagging = lagging, leader
	}
	require.Same(t, leader, g.findLeader())

	g.partition([]*member{leader, replacement})
	g.runFor(time.Second)
	commitCount := len(g.history)
	require.Greater(t, commitCount, max(original.appliedCount, lagging.appliedCount))

	if shouldAddressReturn {
		replacement.crash()
		g.members[original.id-1] = original
	}
	g.partition([]*member{original, lagging})
	if !g.runUntil(10*time.Second, func() bool { return g.findLeader() != nil && g.findLeader() != leader }) {
		require.True(t, shouldAddressReturn, "the replacement and the lagging voter elected no leader")
		return 0
	}
	return max(commitCount-g.findLeader().appliedCount, 0)
}

func TestReplacedMachineThatRegainsItsAddressLosesNoCommit(t *testing.T) {
	require.Zero(t, countLostCommits(t, false))
	require.Zero(t, countLostCommits(t, true))
}

// startReplacement gives the address of original to a new machine. The original runs and sends, but receives nothing.
func (g *group) startReplacement(original *member) *member {
	replacement := &member{
		group: g, id: original.id, storage: raftstoretest.NewMemoryStorage(), flushTime: original.flushTime, hasLostData: true,
	}
	g.assignAddress(replacement)
	replacement.start()
	return replacement
}

func (g *group) assignAddress(m *member) { g.members[m.id-1] = m }

// replaceFollower returns once the replacement is current. others are the remaining voters.
func replaceFollower(t *testing.T, g *group) (original, replacement *member, others []*member) {
	_, followers := startLoadedGroup(t, g)
	original = followers[0]
	replacement = g.startReplacement(original)
	require.True(t, g.waitForConvergence(time.Minute), g.describeMembers())
	return original, replacement, slices.DeleteFunc(slices.Clone(g.members), func(m *member) bool { return m == replacement })
}

func commitInPartition(t *testing.T, g *group, side ...*member) {
	g.partition(side)
	g.runFor(time.Second)
	commitCount := len(g.history)
	require.True(t, g.runUntil(time.Minute, func() bool { return len(g.history) > commitCount }), g.describeMembers())
}

// The lagging voter has not seen the replacement's fence in its present process.
func returnAddressAfterLaggingVoterRestarts(t *testing.T, g *group) {
	original, replacement, others := replaceFollower(t, g)
	others[0].crash()
	others[0].start()
	require.True(t, g.runUntil(time.Minute, func() bool { return others[0].node.gate.hasPassed }))
	commitInPartition(t, g, replacement, others[1])
	g.assignAddress(original)
	g.partition([]*member{original, others[0]})
}

// Only the replacement remembers its fence when the address returns to it.
func returnAddressTwice(t *testing.T, g *group) {
	original, replacement, others := replaceFollower(t, g)
	replacement.resumeTime = g.now + 10*time.Second
	for _, m := range others {
		m.crash()
	}
	g.runFor(100 * time.Millisecond) // the messages in flight would reach the next processes
	g.assignAddress(original)
	g.startAll()
	require.True(t, g.waitForConvergence(time.Second), g.describeMembers())
	commitInPartition(t, g, original, others[0])
	original.crash()
	g.assignAddress(replacement)
	g.partition([]*member{replacement, others[1]})
	g.runFor(replacement.resumeTime - g.now)
}

// The original receives only gate queries, which do not tell it that it is superseded.
func returnAddressAndWipeVoter(t *testing.T, g *group) {
	original, replacement, others := replaceFollower(t, g)
	commitInPartition(t, g, replacement, others[0], others[1])
	replacement.crash()
	g.assignAddress(original)
	wiped := others[0]
	wiped.replaceDisk(raftstoretest.NewMemoryStorage())
	wiped.start()
	g.partition([]*member{wiped, original}, []*member{wiped, others[2], others[3]})
}
