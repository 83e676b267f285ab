package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

// newGroupCall returns a point read for three connected nodes, numbered from 1, with an attempt on the first since start.
func newGroupCall(t *testing.T, start time.Time) *hedgedCall {
	dialer := NewDialer(cluster.NewViewHolder(new(cluster.View)), 0, nil)
	t.Cleanup(dialer.Close)
	call := &hedgedCall{latency: new(retry.Latency), candidates: []candidate{{node: 1}, {node: 2}, {node: 3}}}
	call.dialer, call.profile = dialer, protocol.Profile{Class: protocol.PointClass}
	for _, member := range call.candidates {
		peer := dialer.getEndpoint().openLink(call.getLinkKey(member.node))
		peer.updateState(func() { peer.isConnected = true })
	}
	startMockAttempt(call, 1, start)
	return call
}

func startMockAttempt(call *hedgedCall, node cluster.NodeID, start time.Time) {
	call.newest = &attempt{link: call.findLink(node), startedAt: start, wasConnected: true}
	call.candidates[node-1].running = call.newest
}

func setLatency(call *hedgedCall, node cluster.NodeID, latency time.Duration, end time.Time) {
	call.recordLatency(end, &attempt{link: call.findLink(node), startedAt: end.Add(-latency), wasConnected: true})
	call.latency = new(retry.Latency) // other groups keep the client's estimate low
}

func TestLastReadOfTheGroupSetsTheHedgeDelay(t *testing.T) {
	const age = 10 * time.Millisecond
	now := time.Now()
	call := newGroupCall(t, now.Add(-age))
	getHedgeDelay := func() time.Duration {
		remaining, _ := call.planHedge(now, &call.candidates[2])
		return age + remaining
	}
	setLatency(call, 3, time.Second, now.Add(-2*slowPeriod))
	require.Equal(t, 750*time.Millisecond, getHedgeDelay())
	_, isCharged := call.planHedge(now, &call.candidates[2])
	require.True(t, isCharged)
	setLatency(call, 2, time.Millisecond, now.Add(-slowPeriod))
	require.Equal(t, 10*time.Millisecond, getHedgeDelay())
	setLatency(call, 2, 100*time.Millisecond, now)
	require.Equal(t, 300*time.Millisecond, getHedgeDelay())
	call.findLink(1).isSuspect = true
	require.Equal(t, 300*time.Millisecond, getHedgeDelay(), "a client with few reads suspects every node that was overtaken")
	startMockAttempt(call, 2, now.Add(-age))
	require.Equal(t, 900*time.Millisecond, getHedgeDelay(), "a second hedge")
}

func TestCallPrefersTheFasterMemberUntilTheOtherSampleIsOld(t *testing.T) {
	now := time.Now()
	call := newGroupCall(t, now)
	setLatency(call, 2, 80*time.Millisecond, now)
	setLatency(call, 3, 5*time.Millisecond, now)
	require.EqualValues(t, 3, call.selectCandidate(now).node)
	now = now.Add(5 * slowPeriod)
	setLatency(call, 3, 5*time.Millisecond, now)
	require.EqualValues(t, 2, call.selectCandidate(now).node)
}

func TestSilentMemberIsLastAmongOvertakenOnes(t *testing.T) {
	now := time.Now()
	call := newGroupCall(t, now)
	setLatency(call, 3, time.Second, now)
	call.findLink(2).slowUntil, call.findLink(3).slowUntil = now.Add(slowPeriod), now.Add(slowPeriod)
	call.findLink(2).isSuspect = true
	require.EqualValues(t, 3, call.selectCandidate(now).node)
}
