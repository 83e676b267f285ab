package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestSegmentThatLostReplicaIsProblemUntilClosed(t *testing.T) {
	for name, isDownAtOpen := range map[string]bool{"restarted": false, "down at the open": true} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1)
			if isDownAtOpen {
				h.stopNode(serverA)
				h.advanceTime(2 * time.Second)
			}
			h.openAgent("a")
			h.startNode(serverA)
			for range 25 {
				h.advanceTime(heartbeatInterval)
				require.Contains(t, h.listProblems(), "shard 1 tolerates no further failure until 1 segments that lost logserver-1")
			}
			h.respondToSeal(serverB, 0)
			h.respondToSeal(serverC, 0)
			require.Equal(t, []string{}, h.waitForLeader().GetStatus().Problems)
		})
	}
}

func TestTwoRemainingVotersAreProblem(t *testing.T) {
	h := newHarness(t, 1)
	h.stopNode(3)
	h.advanceTime(3 * time.Second)
	require.NoError(t, h.removeNode("sequencer-3"))
	h.advanceTime(time.Second)
	require.Equal(t, "the sequencers tolerate no further failure: only 2 vote; add one with `cutlog node add`", h.listProblems())
	h.waitForVoters(1, 2, h.addNode("sequencer-4", nil))
	h.advanceTime(time.Second)
	require.Empty(t, h.listProblems())
}

func TestBrokenConnectionIsProblemBeforeNodeIsDown(t *testing.T) {
	h := newHarness(t, 1)
	h.advanceTime(time.Second)
	h.waitForLeader().HandleDisconnect(h.now, protocol.AddressOf(serverA))
	require.Contains(t, h.listProblems(), "logserver-1 is degraded: its connection broke")
}

func TestFollowerNeverReportsNoProblems(t *testing.T) {
	h := newHarness(t, 1)
	h.advanceTime(time.Second)
	require.Empty(t, h.listProblems())
	require.Len(t, h.findFollower().GetStatus().Problems, 1)
}
