package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/raftstoretest"
)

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
