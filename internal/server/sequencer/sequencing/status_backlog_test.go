package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNewLeaderListsUncutClosedSegmentsAtOnce(t *testing.T) {
	const problem = "hold saves that have no position yet"
	h := newHarness(t, 1)
	opened := h.openAgent("a")
	h.rollSegment(opened, 2)
	require.NotContains(t, h.listProblems(), problem)
	h.advanceTime(5 * time.Second)
	require.Contains(t, h.listProblems(), problem)

	h.startNode(h.waitForLeader().env.Self)
	require.Contains(t, h.listProblems(), problem)
	h.requestCut(opened.ID, 2)
	require.NotContains(t, h.listProblems(), problem)
}
