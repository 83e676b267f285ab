package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/mutationtest"
	"github.com/civet-labs/cutlog/internal/testutil/raftstoretest"
)

func TestRepeatedGateForgetsAnEntryThatNoVoterHas(t *testing.T) {
	g := newGroup(1, 3)
	g.startAll()
	require.True(t, g.runUntil(10*time.Second, func() bool { return g.findLeader() != nil }))
	g.runFor(time.Second)
	discarded := g.findLeader().node.applied
	discarded.Entry.Index += 100
	for _, voter := range g.members {
		voter.kill()
	}
	g.startAll()
	for _, voter := range g.members {
		voter.node.gate.committed = discarded // as after the response of a voter that then discards its log
	}
	require.True(t, g.runUntil(time.Minute, func() bool { return g.findLeader() != nil }))
}

// discardLogAfterResponse restarts the voters on copies of their disks, but one on a later disk, whose further entries extendLog commits.
// That voter discards its log once the others have its response, as it does when it learns of a restore.
func discardLogAfterResponse(t *testing.T, g *group, extendLog func(*testing.T, *group, []*member)) {
	late, others := startLoadedGroup(t, g)
	copies, membership, copiedIndex := map[*member]*raftstoretest.MemoryStorage{}, g.membership, late.node.log.flushedLast.Index
	for _, m := range others {
		copies[m] = m.storage.Clone()
	}
	extendLog(t, g, others)
	g.runFor(time.Second)
	for _, m := range g.members {
		m.kill()
	}
	g.runFor(time.Second)
	for _, m := range others {
		m.replaceDisk(copies[m])
		m.start()
	}
	late.start()
	require.True(t, g.runUntil(time.Second, func() bool {
		return min(others[0].node.gate.committed.Entry.Index, others[1].node.gate.committed.Entry.Index) > copiedIndex+10
	}))
	late.replaceDisk(raftstoretest.NewMemoryStorage())
	// The restored history replaces the commands and the membership after the copies.
	g.history, g.membership = g.history[:max(others[0].appliedCount, others[1].appliedCount)], membership
	late.start()
}

func TestGateForgetsADiscardedLog(t *testing.T) {
	for name, extendLog := range map[string]func(*testing.T, *group, []*member){
		"commands": func(*testing.T, *group, []*member) {},
		"replaced voter": func(t *testing.T, g *group, others []*member) {
			added := g.addMember()
			added.start()
			changeMembership(t, g, AddLearner, added)
			changeMembership(t, g, PromoteLearner, added)
			changeMembership(t, g, RemoveMember, others[0])
		},
	} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprint(name, "/seed=", seed), func(t *testing.T) {
				g := newGroup(seed, 3)
				discardLogAfterResponse(t, g, extendLog)
				require.True(t, g.waitForConvergence(time.Minute), g.describeMembers())
			})
		}
	}
}

func TestMutantsThatKeepADiscardedLogAreDetected(t *testing.T) {
	for test, original := range map[string]string{
		"TestGateForgetsADiscardedLog":                 "peer == g.committedSource && ",
		"TestRepeatedGateForgetsAnEntryThatNoVoterHas": "g.hasPassed {\n\t\tg.forgetCommitted()",
	} {
		mutation := mutationtest.Mutation{Path: "gate.go", Original: original, Replacement: "false && " + original}
		mutationtest.RequireFailure(t, mutation, test, "-run", "^"+test+"$")
	}
}
