package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverrideReachesTheWaitingVotersAndEndsWithTheElection(t *testing.T) {
	g := newGroup(1, 5)
	startLoadedGroup(t, g)
	for _, m := range g.members {
		m.crash()
	}
	for _, m := range g.members[:3] {
		m.start()
	}
	g.runFor(5 * time.Second)
	require.Nil(t, g.findLeader())
	g.members[0].node.OverrideGate()
	appliedCount := len(g.history)
	require.True(t, g.runUntil(10*time.Second, func() bool { return len(g.history) > appliedCount }), g.describeMembers())

	g.members[1].crash()
	g.members[1].start()
	g.runFor(10 * time.Second)
	require.Contains(t, g.members[1].node.GetStatus().Waiting, "it waits for sequencer 4, sequencer 5")
}
