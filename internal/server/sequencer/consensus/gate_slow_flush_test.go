package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGatePassesWhenARequiredVoterFlushesSlowly(t *testing.T) {
	for _, flushTime := range []time.Duration{6 * time.Second, 20 * time.Second} {
		g := newGroup(1, 3)
		_, followers := startLoadedGroup(t, g)
		followers[0].flushTime = flushTime
		followers[1].kill()
		followers[1].start()
		require.True(t, g.runUntil(10*flushTime, func() bool { return followers[1].node.gate.isCurrent }), g.describeMembers())
		appliedCount := len(g.history)
		require.True(t, g.runUntil(flushTime, func() bool { return len(g.history) > appliedCount }), g.describeMembers())
	}
}

func TestGateThatWaitsForADeadVoterNamesTheOverride(t *testing.T) {
	g := newGroup(1, 3)
	_, followers := startLoadedGroup(t, g)
	followers[0].kill()
	followers[1].kill()
	followers[1].start()
	g.runFor(5 * time.Second)
	require.Contains(t, followers[1].node.GetStatus().Waiting, "override-gate")
}
