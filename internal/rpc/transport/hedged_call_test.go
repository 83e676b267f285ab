package transport

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

// newGroupCall returns a point read for a group of connected nodes, numbered from 1, whose last reads took latencies.
func newGroupCall(t *testing.T, now time.Time, latencies ...time.Duration) *hedgedCall {
	dialer := NewDialer(cluster.NewViewHolder(new(cluster.View)), 0, nil)
	t.Cleanup(dialer.Close)
	call := &hedgedCall{latency: new(retry.Latency)}
	call.dialer, call.profile = dialer, protocol.Profile{Class: protocol.PointClass}
	for index, latency := range latencies {
		node := cluster.NodeID(index + 1)
		peer := dialer.getEndpoint().openLink(call.getLinkKey(node))
		peer.updateState(func() { peer.isConnected, peer.latency, peer.latencyAt = true, latency, now })
		call.candidates = append(call.candidates, candidate{node: node})
	}
	return call
}

func TestOvertakenNodeIsSuspectOnlyIfTheWinnerWasFarFaster(t *testing.T) {
	now := time.Now()
	for winnerLatency, isExpectedSuspect := range map[time.Duration]bool{time.Millisecond: true, time.Second: false} {
		call := newGroupCall(t, now, 0, 0)
		call.candidates[0].running = &attempt{link: call.findLink(1), startedAt: now.Add(-winnerLatency - 20*time.Millisecond)}
		call.recordWinner(now, &attempt{link: call.findLink(2), startedAt: now.Add(-winnerLatency)}, false)
		require.Equal(t, isExpectedSuspect, call.findLink(1).getState().isSuspect)
	}
}

func TestHedgeWaitsOnlyIfTheAlternativeIsLateToo(t *testing.T) {
	now := time.Now()
	delays := map[time.Duration]time.Duration{time.Millisecond: 20 * time.Millisecond, time.Second: 3 * time.Second}
	for alternative, expectedDelay := range delays {
		call := newGroupCall(t, now, time.Second, alternative)
		call.newest = &attempt{link: call.findLink(1), startedAt: now, wasConnected: true}
		delay, isCharged := call.planHedge(now, &call.candidates[1])
		require.Equal(t, expectedDelay, delay)
		require.True(t, isCharged)
	}
}

func TestCallPrefersTheFasterMemberUntilTheOtherSampleIsOld(t *testing.T) {
	now := time.Now()
	call := newGroupCall(t, now, 80*time.Millisecond, 5*time.Millisecond)
	require.EqualValues(t, 2, call.selectCandidate(now).node)
	now = now.Add(5 * slowPeriod)
	call.findLink(2).updateState(func() { call.findLink(2).latencyAt = now })
	require.EqualValues(t, 1, call.selectCandidate(now).node)
}

func TestWaitForAPositionDoesNotDelayLaterHedges(t *testing.T) {
	const waitTime = 3 * time.Second
	for _, winnerError := range []error{nil, apierror.PositionNotPublished} {
		now := time.Now()
		call := newGroupCall(t, now, time.Millisecond, time.Millisecond)
		startTime, response := now.Add(-waitTime-time.Millisecond), &protocol.CallResponse{WaitTime: waitTime}
		call.candidates[1].running = &attempt{link: call.findLink(2), startedAt: startTime.Add(20 * time.Millisecond)}
		winner := &attempt{link: call.findLink(1), startedAt: startTime, wasConnected: true, response: response, err: winnerError}
		call.recordWinner(now, winner, false)

		call.latency = new(retry.Latency) // another kind of call
		for index, pausedNode := range []cluster.NodeID{2, 1} {
			call.newest = &attempt{link: call.findLink(pausedNode), startedAt: now, wasConnected: true}
			delay, _ := call.planHedge(now, &call.candidates[index])
			require.Equal(t, 20*time.Millisecond, delay)
		}
	}
}

func TestErrorResponseHasTheHandlersWaitTime(t *testing.T) {
	call := &inboundCall{waitTime: time.Second}
	call.handle = func(context.Context) (codec.Value, error) {
		return nil, apierror.New(apierror.PositionNotPublished, "position 2")
	}
	require.Equal(t, time.Second, call.computeResponse(t.Context()).WaitTime)
}
