package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// receiveGroupLoad lets node respond with members at receivedAt.
func receiveGroupLoad(call *hedgedCall, node cluster.NodeID, receivedAt time.Time, members ...protocol.MemberLoad) {
	peer := call.findLink(node)
	peer.updateState(func() {
		peer.receivedAt = receivedAt
		peer.recordGroupLoad(&protocol.CallResponse{GroupLoad: members})
	})
}

// countFirstChoices returns how many of 1,000 calls start at each node. Node 1 is in the caller's zone.
func countFirstChoices(call *hedgedCall, now time.Time) map[cluster.NodeID]int {
	counts := map[cluster.NodeID]int{}
	for range 1000 {
		call.groupLoadAt = time.Time{}
		for index := range call.candidates {
			call.candidates[index] = candidate{node: cluster.NodeID(index + 1), isLocal: index == 0}
		}
		call.applyGroupLoad(now)
		counts[call.selectCandidate(now).node]++
	}
	return counts
}

func TestCallsLeaveTheZoneInTheAnnouncedShare(t *testing.T) {
	now := time.Now()
	call := newGroupCall(t, now, 0, 0, 0)
	receiveGroupLoad(call, 3, now, protocol.MemberLoad{Node: 1, ShedPercent: 40}, protocol.MemberLoad{Node: 2, ShedPercent: 100})
	counts := countFirstChoices(call, now)
	require.InDelta(t, 600, counts[1], 120)
	require.Equal(t, 1000, counts[1]+counts[3])
	require.Equal(t, 1000, countFirstChoices(call, now.Add(groupLoadTTL+1))[1], "the loads have expired")
	receiveGroupLoad(call, 2, now.Add(1))
	require.Equal(t, 1000, countFirstChoices(call, now)[1], "a newer response has no loads")
}

func TestSheddingMemberPrecedesOnlyOneThatIsDown(t *testing.T) {
	now := time.Now()
	call := newGroupCall(t, now, 0, 0)
	receiveGroupLoad(call, 1, now, protocol.MemberLoad{Node: 1, ShedPercent: 100, QueueDelay: time.Second}, protocol.MemberLoad{Node: 2})
	other := call.findLink(2)
	other.updateState(func() { other.slowUntil = now.Add(slowPeriod) })
	require.Equal(t, 1000, countFirstChoices(call, now)[2], "it was only overtaken")
	other.updateState(func() { other.isDown = true })
	require.Equal(t, 1000, countFirstChoices(call, now)[1])
}

func TestHedgeDelayFollowsTheAnnouncedLoads(t *testing.T) {
	const millisecond = time.Millisecond
	for _, test := range []struct {
		current, alternative       protocol.MemberLoad
		lastLatency, expectedDelay time.Duration
	}{
		{alternative: protocol.MemberLoad{UtilizationPercent: 50}, expectedDelay: 20 * millisecond},
		{alternative: protocol.MemberLoad{UtilizationPercent: 75}, expectedDelay: 50 * millisecond},
		{alternative: protocol.MemberLoad{UtilizationPercent: 100, QueueDelay: 200 * millisecond}, expectedDelay: 700 * millisecond},
		{lastLatency: time.Second, expectedDelay: 3 * time.Second},
		{current: protocol.MemberLoad{QueueDelay: time.Second}, lastLatency: time.Second, expectedDelay: 20 * millisecond},
	} {
		now := time.Now()
		call := newGroupCall(t, now, test.lastLatency, test.lastLatency)
		test.current.Node, test.alternative.Node = 1, 2
		receiveGroupLoad(call, 1, now, test.current, test.alternative)
		call.applyGroupLoad(now)
		call.newest = &attempt{link: call.findLink(1), startedAt: now, wasConnected: true}
		call.candidates[0].running = call.newest
		delay, _ := call.planHedge(now, &call.candidates[1])
		require.Equal(t, test.expectedDelay, delay, "%+v", test)
	}
}

func TestReadIsNotHedgedBetweenMembersWithBacklogs(t *testing.T) {
	now := time.Now()
	call := newGroupCall(t, now, 0, 0)
	call.newest = &attempt{link: call.findLink(1), startedAt: now.Add(-10 * time.Second), wasConnected: true}
	call.candidates[0].running = call.newest
	call.newest.link.updateState(func() { call.newest.link.isSuspect = true })
	isHedgeDue := func(silence time.Duration, members ...protocol.MemberLoad) bool {
		now = now.Add(1)
		receiveGroupLoad(call, 2, now, members...)
		call.applyGroupLoad(now)
		delay, _ := call.planHedge(now.Add(silence), &call.candidates[1])
		return delay <= 0
	}
	first := protocol.MemberLoad{Node: 1, QueueDelay: overloadedQueueDelay}
	second := protocol.MemberLoad{Node: 2, QueueDelay: overloadedQueueDelay}
	require.False(t, isHedgeDue(groupSilenceTimeout, first, second))
	require.True(t, isHedgeDue(2*groupSilenceTimeout, first, second))
	require.True(t, isHedgeDue(0, second), "the group does not hear from the first member")
	require.True(t, isHedgeDue(0, first, protocol.MemberLoad{Node: 2}), "the second member has recovered")
	require.True(t, isHedgeDue(0, protocol.MemberLoad{Node: 1, QueueDelay: time.Second}, second), "the first member is far slower")
	now = now.Add(overloadedHedgeDelay)
	require.True(t, isHedgeDue(0, first, second))
}
