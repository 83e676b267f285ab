package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/raftstoretest"
)

// restoreCopiesOfSpares copies two spares, which then replace two voters, and copies the third voter last.
// It puts every copy in place, and starts no node.
func restoreCopiesOfSpares(t *testing.T, g *group) (survivor *member, spares []*member) {
	survivor, replacedVoters := startLoadedGroup(t, g)
	copies := map[*member]*raftstoretest.MemoryStorage{}
	for _, replaced := range replacedVoters {
		spare := g.addMember()
		replaced.crash()
		copies[spare], copies[replaced] = spare.storage.Clone(), replaced.storage.Clone()
		spares = append(spares, spare)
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
		m.origin = protocol.OriginRestored
	}
	return survivor, spares
}

func TestCopiesOfSpareSequencersPassTheGate(t *testing.T) {
	g := newGroup(1, 3)
	restoreCopiesOfSpares(t, g)
	g.startAll()
	require.True(t, g.waitForConvergence(10*time.Second), g.describeMembers())
}

func TestCopiesOfSparesWaitIfNoVoterHasLoggedTheMembership(t *testing.T) {
	g := newGroup(1, 3)
	survivor, spares := restoreCopiesOfSpares(t, g)
	// Only a node that is no longer a voter has the log with the membership.
	replaced := g.members[slices.IndexFunc(g.members, func(m *member) bool { return !g.membership.Contains(m.id) })]
	survivor.storage, replaced.storage = replaced.storage, survivor.storage
	g.startAll()
	g.runFor(10 * time.Second)
	require.Nil(t, g.findLeader())
	for _, voter := range append(spares, survivor) {
		require.Contains(t, voter.node.GetStatus().Waiting, "a majority of the voters, have no data")
	}
}

func TestEmptyMajorityOfARestoreWaitsIfItHasNoCopies(t *testing.T) {
	g := newGroup(1, 3)
	survivor, spares := restoreCopiesOfSpares(t, g)
	for _, spare := range spares {
		spare.origin = protocol.OriginEmpty
	}
	g.startAll()
	g.runFor(10 * time.Second)
	require.Nil(t, g.findLeader())
	require.Contains(t, survivor.node.GetStatus().Waiting, "a majority of the voters, have no data")
	survivor.node.OverrideGate()
	require.True(t, g.waitForConvergence(time.Minute), g.describeMembers())
}

func TestVotersOnCopiesElectNoLeaderWithoutAnOriginalMajority(t *testing.T) {
	const original, copied, empty = protocol.OriginInPlace, protocol.OriginCopy, protocol.OriginEmpty
	for _, test := range []struct {
		origins                     [3]protocol.DirectoryOrigin
		elects, electsAfterOverride bool
	}{
		{[...]protocol.DirectoryOrigin{copied, original, original}, true, true},
		{[...]protocol.DirectoryOrigin{copied, copied, original}, false, true},
		{[...]protocol.DirectoryOrigin{copied, empty, original}, false, true},
		{[...]protocol.DirectoryOrigin{copied, empty, empty}, false, false},
		{[...]protocol.DirectoryOrigin{copied, copied, copied}, false, false},
	} {
		g := newGroup(1, 3)
		startLoadedGroup(t, g)
		for index, m := range g.members {
			m.crash()
			m.origin = test.origins[index]
			if m.origin == empty {
				m.replaceDisk(raftstoretest.NewMemoryStorage())
			}
		}
		g.startAll()
		g.runFor(5 * time.Second)
		require.Equal(t, test.elects, g.findLeader() != nil, test)
		if !test.elects {
			require.Contains(t, g.members[0].node.GetStatus().Waiting, "cutlog cluster restore-copies")
		}
		g.members[0].node.OverrideGate()
		g.runFor(5 * time.Second)
		require.Equal(t, test.electsAfterOverride, g.findLeader() != nil, test)
	}
}
