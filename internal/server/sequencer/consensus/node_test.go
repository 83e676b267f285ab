package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/raftstoretest"
)

// All durations in these tests are virtual.

// measureOutage returns the longest time without a newly applied command in the next duration.
func (g *group) measureOutage(duration time.Duration) (longest time.Duration) {
	for end := g.now + duration; g.now < end; {
		start, count := g.now, len(g.history)
		g.runUntil(time.Minute, func() bool { return len(g.history) > count })
		longest = max(longest, g.now-start)
	}
	return longest
}

func (g *group) setFlushTime(flushTime time.Duration) {
	for _, m := range g.members {
		m.flushTime = flushTime
	}
}

func TestOutageOfEachFault(t *testing.T) {
	for _, test := range []struct {
		name   string
		limit  time.Duration
		inject func(leader, follower *member)
	}{
		{"leader paused", 250 * time.Millisecond, func(leader, _ *member) { leader.resumeTime = leader.group.now + time.Second }},
		{"leader killed", 150 * time.Millisecond, func(leader, _ *member) { leader.kill() }},
		{"leader restarted", 250 * time.Millisecond, func(leader, _ *member) {
			leader.kill()
			leader.group.schedule(50*time.Millisecond, leader.start)
		}},
		{"leader resigns", 50 * time.Millisecond, func(leader, _ *member) { leader.node.Resign() }},
		{"leader's flush takes 400 ms", 250 * time.Millisecond, func(leader, _ *member) { leader.flushTime = 400 * time.Millisecond }},
		{"follower paused", 20 * time.Millisecond, func(_, follower *member) { follower.resumeTime = follower.group.now + time.Second }},
		{"follower restarted", 60 * time.Millisecond, func(_, follower *member) { follower.kill(); follower.start() }},
		{"follower wiped", 60 * time.Millisecond, func(_, follower *member) {
			follower.replaceDisk(raftstoretest.NewMemoryStorage())
			follower.start()
		}},
	} {
		for _, voterCount := range []int{3, 5} {
			t.Run(fmt.Sprintf("%s, %d voters", test.name, voterCount), func(t *testing.T) {
				var outages []time.Duration
				for seed := range max(*seedCount, 3) {
					g := newGroup(seed, voterCount)
					g.setFlushTime(4 * time.Millisecond)
					leader, followers := startLoadedGroup(t, g)
					g.runFor(g.drawDuration(50 * time.Millisecond))
					test.inject(leader, followers[g.random.IntN(len(followers))])
					outages = append(outages, g.measureOutage(1200*time.Millisecond))
				}
				slices.Sort(outages)
				t.Logf("median %v, longest %v", outages[len(outages)/2], slices.Max(outages))
				require.LessOrEqual(t, slices.Max(outages), test.limit)
			})
		}
	}
}

func TestLeaderWithSlowDiskHandsOver(t *testing.T) {
	g := newGroup(1, 3)
	leader, _ := startLoadedGroup(t, g)
	leader.flushTime = time.Hour
	require.True(t, g.runUntil(200*time.Millisecond, func() bool { return g.findLeader() != nil && g.findLeader() != leader }))
}

func TestSlowDisksKeepOneLeader(t *testing.T) {
	for _, flushTime := range []time.Duration{4 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond, time.Second} {
		for seed := range uint64(4) {
			g := newGroup(seed, 3+2*int(seed%2))
			g.setFlushTime(flushTime)
			startLoadedGroup(t, g)
			g.runFor(4 * flushTime)
			termCount := len(g.leaders)
			require.LessOrEqual(t, g.measureOutage(5*time.Second), 2*flushTime+10*time.Millisecond)
			require.Len(t, g.leaders, termCount, "flush time %v, seed %d", flushTime, seed)
		}
	}
}

func TestVotersWithEqualTimersElectALeader(t *testing.T) {
	for seed := range uint64(20) {
		g := newGroup(seed, 2)
		for _, m := range g.members {
			m.flushTime = 15 * time.Millisecond // longer than any difference of their ticks
			m.start()
			m.node.timers.lastLeader = m.id
		}
		require.True(t, g.runUntil(5*time.Second, func() bool { return g.findLeader() != nil }))
	}
}

func TestPauseOfTheWholeMachineCausesNoElection(t *testing.T) {
	g := newGroup(1, 3)
	startLoadedGroup(t, g)
	for _, m := range g.members {
		m.resumeTime = g.now + time.Second + g.drawDuration(30*time.Millisecond)
	}
	g.runFor(2 * time.Second)
	require.Len(t, g.leaders, 1)
}

func TestBatchOfProposalsCostsOneRecordPerVoter(t *testing.T) {
	for _, proposalCount := range []int{1, 4000} {
		g := newGroup(1, 3)
		g.startAll()
		g.runFor(time.Second)
		g.recordCount = 0
		leader := g.findLeader()
		for range proposalCount {
			leader.propose()
		}
		leader.process()
		g.runFor(100 * time.Millisecond)
		require.Equal(t, 3, g.recordCount)
		for _, m := range g.members {
			require.Equal(t, proposalCount, m.appliedCount)
		}
	}
}

func TestSoleVoterRestartsAndGrows(t *testing.T) {
	g := newGroup(1, 1)
	sole, _ := startLoadedGroup(t, g)
	sole.crash()
	sole.start()
	require.True(t, g.waitForConvergence(50*time.Millisecond))
	require.Positive(t, g.readCount)

	added := g.addMember()
	added.start()
	changeMembership(t, g, AddLearner, added)
	changeMembership(t, g, PromoteLearner, added)
	changeMembership(t, g, RemoveMember, sole)
	sole.crash()
	require.True(t, g.waitForConvergence(time.Second))
}

func TestSnapshotThatOutlastsTheRetentionIsSentOnce(t *testing.T) {
	g := newGroup(1, 3)
	g.retainedEntries = 4
	leader, followers := startLoadedGroup(t, g)
	g.runFor(5 * time.Second)
	followers[0].replaceDisk(raftstoretest.NewMemoryStorage())
	followers[0].flushTime = 20 * time.Millisecond
	followers[0].start()
	require.True(t, g.waitForConvergence(time.Minute))
	g.runFor(time.Second)
	require.Equal(t, 1, g.restoreCount)
	require.Less(t, len(leader.storage.LoadLog().Entries), 40)
}

func TestProposalsAreBounded(t *testing.T) {
	g := newGroup(1, 3)
	leader, followers := startLoadedGroup(t, g)
	require.ErrorIs(t, followers[0].node.Propose([]byte{1}, nil), ErrNotLeader)
	command := make([]byte, maxProposalBytes/4)
	for range 4 {
		require.NoError(t, leader.node.Propose(command, nil))
	}
	require.ErrorIs(t, leader.node.Propose(command, nil), ErrOverloaded)
}

func TestMalformedRaftMessageIsIgnored(t *testing.T) {
	g := newGroup(1, 3)
	leader, followers := startLoadedGroup(t, g)
	for _, data := range [][]byte{nil, {0xff}, {0x08, 0x02, 0x10, byte(leader.id), 0x18, byte(followers[0].id), 0x20, 0x7f}} {
		require.True(t, leader.node.Step(g.now, protocol.AddressOf(followers[0].id), &protocol.RaftMessage{Data: data}))
	}
	require.True(t, g.waitForConvergence(100*time.Millisecond))
	require.Len(t, g.leaders, 1)
}
