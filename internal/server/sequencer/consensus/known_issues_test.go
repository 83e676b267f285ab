package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/raftstoretest"
)

// countLostCommits runs a second machine as one voter, commits through it while another voter lags, and isolates the leader.
// It returns how many of the commits a new leader lacks.
func countLostCommits(t *testing.T, shouldAddressReturn bool) int {
	g := newGroup(1, 3)
	leader, followers := startLoadedGroup(t, g)
	original, lagging := followers[0], followers[1]
	replacement := &member{group: g, id: original.id, storage: raftstoretest.NewMemoryStorage(), flushTime: original.flushTime}
	g.members[original.id-1] = replacement // the original runs and sends, but receives nothing
	replacement.start()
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

func TestKnownIssueTwoMachinesOnOneVoterAddressLoseCommits(t *testing.T) {
	require.Zero(t, countLostCommits(t, false))
	lostCount := countLostCommits(t, true)
	knownissue.ExpectFailure(t, lostCount == 0, "a new leader lacks 0 commits", lostCount)
}

func TestKnownIssueRestoreFromCopiesOfSpareSequencersNeedsAnOverride(t *testing.T) {
	g := newGroup(1, 3)
	survivor, replacedVoters := startLoadedGroup(t, g)
	copies := map[*member]*raftstoretest.MemoryStorage{}
	for _, replaced := range replacedVoters {
		spare := g.addMember()
		replaced.crash()
		copies[spare], copies[replaced] = spare.storage.Clone(), replaced.storage.Clone()
		spare.start()
		changeMembership(t, g, AddLearner, spare)
		changeMembership(t, g, PromoteLearner, spare)
		changeMembership(t, g, RemoveMember, replaced)
	}
	require.True(t, g.waitForConvergence(time.Minute), g.describeMembers())
	survivor.crash()
	copies[survivor] = survivor.storage.Clone()
	for _, m := range g.members {
		m.replaceDisk(copies[m])
	}
	g.startAll()

	commitCount := len(g.history)
	hasNewCommit := func() bool { return len(g.history) > commitCount }
	isRestored := g.runUntil(10*time.Second, hasNewCommit)
	waitReason := survivor.node.GetStatus().Waiting
	knownissue.ExpectFailure(t, isRestored, "the copies commit without an override", waitReason)
	require.Contains(t, waitReason, "a majority of the voters, have no data")
	survivor.node.OverrideGate()
	require.True(t, g.runUntil(time.Minute, hasNewCommit), g.describeMembers())
}
