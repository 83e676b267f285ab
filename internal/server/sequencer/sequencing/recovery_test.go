package sequencing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/liveness"
	"github.com/civet-labs/cutlog/internal/server/sequencer/segments"
)

// fenceWriter opens agent "a" as writer 1, and lets writer 2 ask for the next segment.
func fenceWriter(t *testing.T) (*harness, protocol.Segment) {
	h := newHarness(t, 1)
	opened := h.openAgent("a")
	require.True(t, h.requestLogState(&protocol.AcquireLog{Agent: "a", Writer: 2, Generation: 1}).Owned)
	h.sendToLeader(clientAddress, &protocol.OpenSegment{Agent: "a", Writer: 2})
	return h, opened
}

func requireGrantFrom(h *harness, expectedFirst uint64) {
	h.t.Helper()
	require.Equal(h.t, expectedFirst, h.verifyGrant(takeOneMessage[*protocol.LogState](h, clientAddress)).First)
}

func TestRecoveryCopiesTheLongestTailToMajorityBeforeClosing(t *testing.T) {
	h, _ := fenceWriter(t)
	h.respondToSeal(serverA, 7)
	h.respondToSeal(serverB, 5)
	require.False(t, h.getLastSegment().Closed)
	require.EqualValues(t, 7, h.respondToSeal(serverB, 7).Fill.Last)
	requireGrantFrom(h, 8)
}

func TestFencedWriterCannotRollOrReleaseAtAnUnprovedEnd(t *testing.T) {
	h, opened := fenceWriter(t)
	require.False(t, h.requestLogState(&protocol.OpenSegment{Agent: "a", Writer: 1, Previous: opened.ID}).Owned)
	require.False(t, h.requestLogState(&protocol.ReleaseSegment{Agent: "a", Writer: 1, Segment: opened.ID, End: 5}).Owned)
	require.False(t, h.requestLogState(&protocol.ReleaseSegment{Agent: "a", Writer: 2, Segment: opened.ID}).Closed)
	require.False(t, h.requestLogState(&protocol.ReleaseSegment{Agent: "a", Writer: 3, Segment: opened.ID}).Closed)
	require.False(t, h.requestLogState(&protocol.ProbeRoll{Agent: "a", Writer: 1, Segment: opened.ID}).Owned)
	require.True(t, h.waitForLeader().env.State.Logs["a"].HasFencedSegment())
}

func TestReplacedWriterReleasesItsSegmentWithoutAnyReplica(t *testing.T) {
	h, opened := fenceWriter(t)
	release := &protocol.ReleaseSegment{Agent: "a", Writer: 1, Segment: opened.ID, End: 5, Acknowledgements: signEnd(opened, 5)}
	h.sendToLeader(clientAddress+1, release)
	requireGrantFrom(h, 6)
	require.False(t, takeOneMessage[*protocol.LogState](h, clientAddress+1).Owned)

	release.Segment = h.getLastSegment().ID
	require.False(t, h.requestLogState(release).Closed, "the segment of writer 2 stays open")
}

func TestResponseOfWipedReplicaNeverShortensLog(t *testing.T) {
	h, _ := fenceWriter(t)
	h.startNode(serverA)
	h.respondToSeal(serverA, 0)
	h.respondToSeal(serverB, 0)
	h.advanceTime(5 * time.Second)
	require.False(t, h.getLastSegment().Closed)
	require.Contains(t, h.requestLogState(&protocol.OpenSegment{Agent: "a", Writer: 2}).Waiting, "logserver-3")
	require.Contains(t, h.listProblems(), "agent a, cannot be recovered, so their agents cannot be reopened: they wait for logserver-3")

	h.respondToSeal(serverC, 4)
	h.respondToSeal(serverA, 4)
	requireGrantFrom(h, 5)
}

func TestRecoveryRestartsWhenTheLongestTailIsGone(t *testing.T) {
	h, opened := fenceWriter(t)
	oldAttempt := h.respondToSeal(serverA, 9).Attempt
	h.respondToSeal(serverB, 5)
	h.advanceTime(2 * segments.FillTimeout)
	h.sendToLeader(protocol.AddressOf(serverA),
		&protocol.Sealed{Segment: opened.ID, Attempt: oldAttempt, Boot: opened.Replicas[0].Boot, Tail: 9})
	h.respondToSeal(serverB, 5)
	h.respondToSeal(serverC, 5)
	requireGrantFrom(h, 6)
}

func TestNewLeaderRecoversFencedSegmentUnasked(t *testing.T) {
	h, _ := fenceWriter(t)
	h.stopNode(h.waitForLeader().env.Self)
	h.advanceTime(2 * time.Second)
	h.respondToSeal(serverA, 3)
	h.respondToSeal(serverB, 3)
	last := h.getLastSegment()
	require.True(t, last.Closed)
	require.EqualValues(t, 3, last.End)
}

func TestAutomaticRecoveryDelays(t *testing.T) {
	cases := map[string]struct {
		inject        func(*harness)
		expectedDelay time.Duration
	}{
		"one replica restarted": {func(h *harness) { h.startNode(serverA) }, segments.RollGracePeriod},
		"one replica long down": {func(h *harness) { h.stopNode(serverA) }, liveness.LongDownTimeout + segments.RollGracePeriod},
		"quorum gone":           {func(h *harness) { h.startNode(serverA); h.startNode(serverB) }, 0},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1)
			h.openAgent("a")
			start := h.now
			testCase.inject(h)
			h.waitUntil("the segment is sealed", func() bool { return len(h.takeSeals(serverC)) > 0 })
			require.InDelta(t, testCase.expectedDelay, h.now-start, float64(2*heartbeatInterval))
		})
	}
}

func TestAutomaticRecoveryKeepsTheOwnerAndLosesRaceWithRoll(t *testing.T) {
	h := newHarness(t, 1)
	opened := h.openAgent("a")
	h.startNode(serverA)
	h.advanceTime(segments.RollGracePeriod + time.Second)
	h.respondToSeal(serverB, 6)
	require.EqualValues(t, 5, h.rollSegment(opened, 4).First)
	h.respondToSeal(serverC, 6)
	require.EqualValues(t, 4, h.waitForLeader().env.State.Segments[opened.ID].End)
}

func TestSweepLeavesSegmentsThatItCannotImprove(t *testing.T) {
	h := newHarness(t, 1)
	h.stopNode(serverA)
	h.advanceTime(2 * time.Second)
	h.openAgent("a")
	h.advanceTime(20 * time.Second)
	require.Empty(t, h.takeSeals(serverC), "the replica was already down at the open")
	h.stopNode(serverB)
	h.advanceTime(20 * time.Second)
	require.Empty(t, h.takeSeals(serverC), "no seal condition can be met")
	require.Contains(t, h.listProblems(), "they wait for logserver-1, logserver-2")
}

func TestEndIsAnnouncedUntilClosedSegmentIsCut(t *testing.T) {
	h := newHarness(t, 1)
	opened := h.openAgent("a")
	h.rollSegment(opened, 2)
	takeReminders := func() []*protocol.SegmentStates {
		return takeMessages[*protocol.SegmentStates](h, protocol.AddressOf(serverB))
	}
	require.Equal(t, []protocol.SegmentState{{Segment: opened, Closed: true, End: 2}}, takeReminders()[0].Known)
	h.advanceTime(5 * time.Second)
	require.NotEmpty(t, takeReminders())
	require.Contains(t, h.listProblems(), "hold saves that have no position yet")
	h.requestCut(opened.ID, 2)
	h.advanceTime(5 * time.Second)
	require.Empty(t, takeReminders())
	require.Empty(t, h.listProblems())
}

func TestSplitRecordIsDroppedIfTheThirdReplicaLostItsDisk(t *testing.T) {
	h, opened := fenceWriter(t)
	h.startNode(serverC) // it had acknowledged X
	h.serveSeals(map[cluster.NodeID]string{serverA: "aX", serverB: "aY", serverC: ""}, 3*segments.FillTimeout)
	end := h.waitForLeader().env.State.Segments[opened.ID].GetCommitted()
	require.Equal(t, makePrefix("a"), end, "no disk shows whether X or Y was acknowledged")
}

func TestOpenSegmentsMoveToEmptyShard(t *testing.T) {
	const agentCount = 200
	h := newHarness(t, 2)
	for index := range agentCount {
		h.openAgent(fmt.Sprintf("agent-%d", index), 9)
	}
	for end := h.now + 2*segments.RebalanceDelay; h.now < end; h.advanceTime(TickInterval) {
		for _, seal := range h.takeSeals(serverA) {
			require.EqualValues(t, 2, h.rollSegment(seal.Segment, 0).Shard)
		}
	}
	require.InDelta(t, 2*agentCount/5, h.waitForLeader().env.State.OpenCounts[2], 5)
}
