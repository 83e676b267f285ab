package sequencing

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestAcquireLogIsCompareAndSwap(t *testing.T) {
	h := newHarness(t, 1)
	first := &protocol.AcquireLog{Agent: "a", Writer: 1}
	steps := []struct {
		name              string
		request           *protocol.AcquireLog
		epoch, generation uint64
		isOwned           bool
	}{
		{"takeover of an unknown agent", &protocol.AcquireLog{Agent: "a", Writer: 9, Epoch: 1}, 0, 0, false},
		{"first open", first, 1, 1, true},
		{"retry", first, 1, 1, true},
		{"the owner again", &protocol.AcquireLog{Agent: "a", Writer: 1, Generation: 1}, 1, 1, true},
		{"old generation", &protocol.AcquireLog{Agent: "a", Writer: 2}, 1, 1, false},
		{"second open", &protocol.AcquireLog{Agent: "a", Writer: 2, Generation: 1}, 2, 2, true},
		{"delayed duplicate", first, 2, 2, false},
		{"takeover in an old epoch", &protocol.AcquireLog{Agent: "a", Writer: 3, Epoch: 1, Generation: 2}, 2, 2, false},
		{"takeover in a future epoch", &protocol.AcquireLog{Agent: "a", Writer: 3, Epoch: 3, Generation: 2}, 2, 2, false},
		{"takeover keeps the epoch", &protocol.AcquireLog{Agent: "a", Writer: 3, Epoch: 2, Generation: 2}, 2, 3, true},
	}
	for _, step := range steps {
		state := h.requestLogState(step.request)
		require.Equal(t, []any{step.epoch, step.generation, step.isOwned}, []any{state.Epoch, state.Generation, state.Owned}, step.name)
	}
}

func TestInvalidRequestsChangeNothing(t *testing.T) {
	h := newHarness(t, 1)
	opened := h.openAgent("a")
	for _, request := range []protocol.Message{
		&protocol.AcquireLog{Agent: "a/b", Writer: 1},
		&protocol.AcquireLog{Agent: "b"},
		&protocol.OpenSegment{Agent: "a", Writer: 1, Previous: opened.ID, End: math.MaxUint64},
		&protocol.ReleaseSegment{Agent: "a", Writer: 1, Segment: opened.ID, End: math.MaxUint64},
	} {
		require.Contains(t, h.requestLogState(request).Waiting, "invalid")
	}
	require.Len(t, h.waitForLeader().env.State.Logs, 1)
	require.False(t, h.getLastSegment().Closed)
}

func TestFollowerRedirects(t *testing.T) {
	h := newHarness(t, 1)
	h.sendTo(h.findFollower(), clientAddress, &protocol.AcquireLog{Agent: "a", Writer: 1})
	require.Equal(t, h.waitForLeader().env.Self, takeOneMessage[*protocol.Redirect](h, clientAddress).Leader)
}

func TestSimultaneousOpensWithRetriesAreProposedOnceAndSpreadEvenly(t *testing.T) {
	const agentCount, shardCount = 4000, 4
	h := newHarness(t, shardCount)
	leader := h.waitForLeader()
	appliedBefore := leader.node.GetStatus().Applied
	var acquires, opens []protocol.Message
	for index := range 3 * agentCount {
		agent := fmt.Sprintf("agent-%d", index%agentCount)
		acquires, opens = append(acquires, &protocol.AcquireLog{Agent: agent, Writer: 1}),
			append(opens, &protocol.OpenSegment{Agent: agent, Writer: 1})
	}
	h.sendToLeader(clientAddress, acquires...)
	h.sendToLeader(clientAddress, opens...)
	require.Len(t, takeMessages[*protocol.LogState](h, clientAddress), 2*agentCount)
	require.EqualValues(t, 2*agentCount, leader.node.GetStatus().Applied-appliedBefore)
	for shard := range cluster.ShardID(shardCount) {
		require.Equal(t, agentCount/shardCount, leader.env.State.OpenCounts[shard+1])
	}
}

func TestRollStartsAfterTheLargestOfEndCutAndFirst(t *testing.T) {
	h := newHarness(t, 1)
	first := h.openAgent("a")
	h.requestCut(first.ID, 5)
	second := h.rollSegment(first, 3)
	require.EqualValues(t, 6, second.First, "the cut exceeds the proposed end")
	require.Equal(t, second, h.rollSegment(first, 9), "a duplicate returns the same segment")
	third := h.rollSegment(second, 0)
	require.EqualValues(t, 6, third.First, "an empty segment ends at first-1")
	require.EqualValues(t, 9, h.rollSegment(third, 8).First)
}

func TestReleasedSegmentNeedsNoRecovery(t *testing.T) {
	h := newHarness(t, 1)
	opened := h.openAgent("a")
	require.False(t, h.requestLogState(&protocol.ReleaseSegment{Agent: "a", Writer: 2, Segment: opened.ID}).Closed, "only the owner releases")
	release := &protocol.ReleaseSegment{Agent: "a", Writer: 1, Segment: opened.ID, End: 4, Acknowledgements: signEnd(opened, 4)}
	require.True(t, h.requestLogState(release).Closed)
	require.Empty(t, h.requestLogState(&protocol.AcquireLog{Agent: "a", Writer: 2, Generation: 1}).Grant)
	require.EqualValues(t, 5, h.verifyGrant(h.requestLogState(&protocol.OpenSegment{Agent: "a", Writer: 2})).First)
	require.Empty(t, h.takeSeals(serverA))
}

func TestPlacementPrefersHealthyShards(t *testing.T) {
	faults := map[string]func(h *harness){
		"down":     func(h *harness) { h.stopNode(serverA) },
		"full":     func(h *harness) { h.heartbeats[serverA].Health.DiskFull = true },
		"stopping": func(h *harness) { h.heartbeats[serverA].Health.Stopping = true },
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 2)
			inject(h)
			h.advanceTime(2 * time.Second)
			require.EqualValues(t, 2, h.openAgent("a").Shard)
			require.EqualValues(t, 2, h.openAgent("b").Shard)

			degraded := h.openAgent("c", 9, 10)
			require.EqualValues(t, 1, degraded.Shard, "two trusted replicas are better than one")
			require.Equal(t, [3]protocol.Replica{
				{Node: serverA}, {Node: serverB, Boot: h.heartbeats[serverB].Boot}, {Node: serverC, Boot: h.heartbeats[serverC].Boot},
			}, degraded.Replicas)
		})
	}
}

func TestOpenWithoutQuorumNamesTheServers(t *testing.T) {
	h := newHarness(t, 1)
	h.stopNode(serverA)
	h.stopNode(serverC)
	h.advanceTime(2 * time.Second)
	h.requestLogState(&protocol.AcquireLog{Agent: "a", Writer: 1})
	state := h.requestLogState(&protocol.OpenSegment{Agent: "a", Writer: 1})
	require.Empty(t, state.Grant)
	require.Contains(t, state.Waiting, "logserver-1, logserver-3")
	require.Contains(t, h.listProblems(), "shard 1 accepts no saves: it waits for logserver-1, logserver-3")
}

func TestProbeAdvisesOnlyRollsThatGainReplicas(t *testing.T) {
	h := newHarness(t, 1)
	opened := h.openAgent("a")
	probe := func() bool {
		h.sendToLeader(clientAddress, &protocol.ProbeRoll{Agent: "a", Writer: 1, Segment: opened.ID, Avoid: []cluster.NodeID{serverA}})
		return takeOneMessage[*protocol.AdviseRoll](h, clientAddress).Roll
	}
	require.False(t, probe(), "the only shard has the slow server too")
	h.stopNode(serverA)
	h.advanceTime(2 * time.Second)
	require.False(t, probe(), "the server is down")
	h.startNode(serverA)
	h.advanceTime(heartbeatInterval)
	require.True(t, probe(), "the server is back")
	require.Equal(t, h.heartbeats[serverA].Boot, h.rollSegment(opened, 0).Replicas[0].Boot)
}

func TestPausedLeaderDoesNotDeclareNodesDown(t *testing.T) {
	h := newHarness(t, 1)
	h.now += time.Minute
	h.advanceTime(TickInterval)
	require.NotContains(t, h.listProblems(), "is down")
}

// Every new segment would be older than such a Previous, so the request would never count as served.
func TestUnknownPreviousSegmentOpensNothing(t *testing.T) {
	h := newHarness(t, 1)
	require.True(t, h.requestLogState(&protocol.AcquireLog{Agent: "a", Writer: 1}).Owned)
	h.sendToLeader(clientAddress, &protocol.OpenSegment{Agent: "a", Writer: 1, Previous: math.MaxUint64})
	require.Zero(t, h.waitForLeader().env.Totals.Recoveries)
	require.Zero(t, h.waitForLeader().env.State.LastSegment)
	require.Contains(t, takeOneMessage[*protocol.LogState](h, clientAddress).Waiting, "was never opened")
}
