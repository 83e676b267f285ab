package sequencing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// openAgents opens agentCount new agents as writer 1, in batches.
func (h *harness) openAgents(agentCount int) {
	const batchSize = 250
	for first := 0; first < agentCount; first += batchSize {
		var acquisitions, opens []protocol.Message
		for index := first; index < min(first+batchSize, agentCount); index++ {
			agent := fmt.Sprint("agent-", index)
			acquisitions = append(acquisitions, &protocol.AcquireLog{Agent: agent, Writer: 1})
			opens = append(opens, &protocol.OpenSegment{Agent: agent, Writer: 1})
		}
		h.sendToLeader(clientAddress, acquisitions...)
		h.sendToLeader(clientAddress, opens...)
		clear(h.inboxes)
	}
	require.Len(h.t, h.waitForLeader().env.State.LiveSegments, agentCount)
}

func stopTwoReplicas(h *harness) {
	h.stopNode(serverA)
	h.stopNode(serverB)
}

func TestStatusDoesNotScanRecoverableSegments(t *testing.T) {
	h := newHarness(t, 1)
	h.openAgents(10)
	h.rollSegment(h.openAgent("a"), 2)
	h.stopNode(serverA)
	h.advanceTime(5 * time.Second)
	expected := h.listProblems()
	require.Contains(t, expected, "1 segments on shard 1, such as one of agent a, hold saves that have no position yet")

	clear(h.waitForLeader().env.State.LiveSegments) // a scan would dereference nil
	require.NotPanics(t, func() { h.waitForLeader().GetStatistics() })
	require.Equal(t, expected, h.listProblems())
}

func TestStatusAllocatesNothingPerWaitingSegment(t *testing.T) {
	countAllocations := func(segmentCount int) float64 {
		h := newHarness(t, 1)
		h.openAgents(segmentCount)
		stopTwoReplicas(h)
		h.advanceTime(20 * time.Second)
		require.Contains(t, h.listProblems(),
			fmt.Sprintf("%d segments on shard 1, such as one of agent agent-0, cannot be recovered", segmentCount))
		leader := h.waitForLeader()
		return testing.AllocsPerRun(10, func() { leader.GetStatus() })
	}
	// The race detector makes fmt's buffer pool, and so the count, vary.
	require.InDelta(t, countAllocations(10), countAllocations(2000), 100)
}

func TestStatusCountsDegradedSegmentsAcrossReplicaSets(t *testing.T) {
	h := newHarness(t, 1)
	h.openAgents(3)
	h.startNode(serverA)
	h.advanceTime(2 * heartbeatInterval)
	h.openAgent("after-restart")
	require.Contains(t, h.listProblems(), "until 3 segments that lost logserver-1")
	h.startNode(serverB)
	h.advanceTime(2 * heartbeatInterval)
	require.Contains(t, h.listProblems(), "until 3 segments that lost logserver-1")
	require.Contains(t, h.listProblems(), "until 4 segments that lost logserver-2")
}

func BenchmarkGetStatus(b *testing.B) {
	for _, scenario := range []struct {
		name        string
		injectFault func(*harness)
	}{
		{"healthy", func(*harness) {}},
		{"restarted replica", func(h *harness) { h.startNode(serverA) }},
		{"two replicas down", stopTwoReplicas},
	} {
		b.Run(scenario.name, func(b *testing.B) {
			h := newHarness(b, 1)
			h.openAgents(128_000)
			scenario.injectFault(h)
			h.advanceTime(20 * time.Second)
			leader := h.waitForLeader()
			b.ReportAllocs()
			for b.Loop() {
				leader.GetStatus()
			}
		})
	}
}
