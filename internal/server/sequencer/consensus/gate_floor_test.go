package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepeatedGateForgetsAnEntryThatNoVoterHas(t *testing.T) {
	g := newGroup(1, 3)
	g.startAll()
	require.True(t, g.runUntil(10*time.Second, func() bool { return g.findLeader() != nil }))
	g.runFor(time.Second)
	discarded := g.findLeader().node.applied
	discarded.Entry.Index += 100
	for _, voter := range g.members {
		voter.kill()
	}
	g.startAll()
	for _, voter := range g.members {
		voter.node.gate.committed = discarded // as after the response of a voter that then discards its log
	}
	require.True(t, g.runUntil(time.Minute, func() bool { return g.findLeader() != nil }))
}
