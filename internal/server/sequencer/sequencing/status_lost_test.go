package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStatusNamesEveryAgentWhoseSavesNoLogServerHolds(t *testing.T) {
	h := newHarness(t, 1)
	h.rollSegment(h.openAgent("b"), 2)
	h.rollSegment(h.openAgent("a"), 1)
	h.openAgent("unaffected")
	h.heartbeats[serverA].Health.UnderReplicatedSegments = 2
	h.heartbeats[serverB].Health.UnderReplicatedSegments = 2
	h.advanceTime(20 * time.Second)
	require.NotContains(t, h.listProblems(), "may be lost", "the third member holds the records")

	h.heartbeats[serverC].Health.UnderReplicatedSegments = 2
	h.advanceTime(20 * time.Second)
	require.Contains(t, h.listProblems(), "shard 1 blocks 2 agents (a, b), whose saves may be lost")
	require.NotContains(t, h.listProblems(), "no position yet")

	h.stopNode(serverC)
	h.advanceTime(5 * time.Second)
	require.NotContains(t, h.listProblems(), "may be lost", "a member that is down may hold the records")
	require.Contains(t, h.listProblems(), "no position yet")
}
