package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/raftstoretest"
)

func startLoadedGroup(t *testing.T, g *group) (leader *member, followers []*member) {
	t.Helper()
	g.startAll()
	g.startLoad(5 * time.Millisecond)
	require.True(t, g.waitForConvergence(time.Minute))
	g.runFor(100 * time.Millisecond)
	leader = g.findLeader()
	return leader, slices.DeleteFunc(slices.Clone(g.members), func(m *member) bool { return m == leader })
}

func (g *group) partition(sides ...[]*member) {
	for _, m := range g.members {
		g.isolate(m.id)
	}
	for _, side := range sides {
		for _, from := range side {
			for _, to := range side {
				delete(g.blocked, [2]cluster.NodeID{from.id, to.id})
			}
		}
	}
}

func changeMembership(t *testing.T, g *group, kind ChangeKind, target *member) {
	t.Helper()
	previous := g.membership.Index
	require.True(t, g.runUntil(time.Minute, func() bool {
		leader := g.findLeader()
		return leader != nil && leader.node.ChangeMembership(kind, target.id, nil, nil) == nil
	}))
	require.True(t, g.runUntil(time.Minute, func() bool { return g.membership.Index > previous }))
}

// Each scenario ends with a partition in which nodes that lost data could form a majority.

func wipeFollower(t *testing.T, g *group) {
	_, followers := startLoadedGroup(t, g)
	followers[0].replaceDisk(raftstoretest.NewMemoryStorage())
	followers[0].start()
}

func rollBackWhileLeaderIsUnreachable(t *testing.T, g *group) {
	leader, followers := startLoadedGroup(t, g)
	oldDisk := followers[0].storage.Clone()
	g.partition([]*member{leader, followers[0]})
	g.runFor(time.Second)
	g.partition(followers)
	followers[0].replaceDisk(oldDisk)
	followers[0].start()
}

func loseLeaderAfterGate(isOldDisk bool) func(*testing.T, *group) {
	return func(t *testing.T, g *group) {
		leader, followers := startLoadedGroup(t, g)
		g.isolate(followers[1].id)
		g.runFor(100 * time.Millisecond)
		disk := raftstoretest.NewMemoryStorage()
		if isOldDisk {
			disk = followers[0].storage.Clone()
		}
		g.runFor(time.Second)
		followers[0].replaceDisk(disk)
		followers[0].start()
		g.partition([]*member{leader, followers[0]}, followers)
		require.True(t, g.runUntil(time.Second, func() bool { return followers[0].node.gate.hasPassed }))
		g.partition(followers)
	}
}

func wipeTwoOfFive(t *testing.T, g *group) {
	leader, followers := startLoadedGroup(t, g)
	g.partition([]*member{leader, followers[0], followers[1]})
	g.runFor(time.Second)
	g.partition(followers)
	for _, m := range followers[:2] {
		m.replaceDisk(raftstoretest.NewMemoryStorage())
		m.start()
	}
}

func rollBackToOldMembership(t *testing.T, g *group) {
	startLoadedGroup(t, g)
	original, oldDisk := slices.Clone(g.members), g.members[0].storage.Clone()
	for range 2 {
		added := g.addMember()
		added.start()
		changeMembership(t, g, AddLearner, added)
		changeMembership(t, g, PromoteLearner, added)
	}
	g.runFor(time.Second)
	g.partition([]*member{g.members[0], g.members[3], g.members[4]})
	g.runFor(2 * time.Second)
	g.partition(original)
	g.members[0].replaceDisk(oldDisk)
	g.members[0].start()
}

// gateScenario keeps the group's invariants with rule, and violates one without it.
type gateScenario struct {
	rule         gateRule
	voterCount   int
	injectFaults func(*testing.T, *group)
}

var gateScenarios = []gateScenario{
	{ruleGate, 3, rollBackWhileLeaderIsUnreachable},
	{ruleCurrentMajority, 5, wipeTwoOfFive},
	{ruleFence, 3, wipeFollower},
	{ruleNewestMembership, 3, rollBackToOldMembership},
	{ruleFloorVote, 3, loseLeaderAfterGate(false)},
	{ruleFloorCampaign, 3, loseLeaderAfterGate(true)},
	{ruleIncarnation, 3, returnAddressAfterLaggingVoterRestarts},
	{ruleRenewal, 3, returnAddressTwice},
	{ruleSupersededResponse, 5, returnAddressAndWipeVoter},
}

func (s gateScenario) requireConvergence(t *testing.T) {
	g := newGroup(1, s.voterCount)
	s.injectFaults(t, g)
	g.runFor(5 * time.Second)
	clear(g.blocked)
	require.True(t, g.waitForConvergence(time.Minute), g.describeMembers())
}

func TestGateKeepsTheInvariantsInEachScenario(t *testing.T) {
	for _, scenario := range gateScenarios {
		t.Run(string(scenario.rule), scenario.requireConvergence)
	}
}

func TestEachGateRuleIsNeeded(t *testing.T) {
	runWithEachRuleOmitted(t, func(t *testing.T, scenario gateScenario) {
		require.Panics(t, func() { scenario.requireConvergence(t) })
	})
}

func TestUncommittedPromotionOnTheLearnerAloneSetsNoFloor(t *testing.T) {
	g := newGroup(1, 3)
	startLoadedGroup(t, g)
	learner := g.addMember()
	learner.start()
	changeMembership(t, g, AddLearner, learner)
	g.runFor(time.Second)
	leader := g.findLeader()
	oldDisk := leader.storage.Clone()
	g.partition([]*member{leader, learner})
	require.NoError(t, leader.node.ChangeMembership(PromoteLearner, learner.id, nil, nil))
	g.runFor(50 * time.Millisecond)
	for _, m := range g.members {
		m.crash()
	}
	leader.replaceDisk(oldDisk)
	clear(g.blocked)
	g.startAll()
	require.True(t, g.waitForConvergence(time.Minute), g.describeMembers())
}

func TestGateNamesTheMissingVoterUntilOverridden(t *testing.T) {
	g := newGroup(1, 3)
	startLoadedGroup(t, g)
	g.members[2].crash()
	g.members[0].crash()
	g.members[0].start()
	g.runFor(10 * time.Second)
	require.Nil(t, g.findLeader())
	require.Contains(t, g.members[0].node.GetStatus().Waiting, "it waits for sequencer 3:")

	g.members[0].node.OverrideGate()
	appliedCount := len(g.history)
	require.True(t, g.runUntil(5*time.Second, func() bool { return len(g.history) > appliedCount }))
}

func TestGateRefusesAnEmptyMajority(t *testing.T) {
	g := newGroup(1, 3)
	startLoadedGroup(t, g)
	g.runFor(time.Second)
	for _, m := range g.members[:2] {
		m.replaceDisk(raftstoretest.NewMemoryStorage())
	}
	g.startAll()
	g.runFor(10 * time.Second)
	require.Nil(t, g.findLeader())
	require.Contains(t, g.members[0].node.GetStatus().Waiting, "sequencer 1, sequencer 2, a majority of the voters, have no data")
}

func TestEmptyNodesNeverBootstrap(t *testing.T) {
	for _, voterCount := range []int{1, 3} {
		g := newGroup(1, voterCount)
		for _, m := range g.members {
			m.replaceDisk(raftstoretest.NewMemoryStorage())
			m.start()
			m.node.OverrideGate()
		}
		g.runFor(10 * time.Second)
		require.Empty(t, g.leaders)
		require.Contains(t, g.members[0].node.GetStatus().Waiting, "never starts a new cluster")
	}
}

func TestSpareIdlesUntilAdded(t *testing.T) {
	g := newGroup(1, 3)
	leader, _ := startLoadedGroup(t, g)
	leadership, spare := leader.node.GetLeadership(), g.addMember()
	spare.start()
	g.runFor(5 * time.Second)
	require.Equal(t, Status{}, spare.node.GetStatus())
	require.Equal(t, leadership, leader.node.GetLeadership())

	require.ErrorIs(t, leader.node.ChangeMembership(PromoteLearner, spare.id, nil, nil), ErrInvalidMembership)
	changeMembership(t, g, AddLearner, spare)
	require.ErrorIs(t, leader.node.ChangeMembership(PromoteLearner, spare.id, nil, nil), ErrLearnerBehind)
	require.True(t, g.waitForConvergence(time.Second))
	require.True(t, spare.node.GetStatus().Membership.Contains(spare.id))
	require.False(t, spare.node.gate.isIdle)
}
