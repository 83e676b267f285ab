package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

type countingSender struct {
	protocol.Sender
	target    protocol.Address
	byteCount *int
}

func (s countingSender) Send(to protocol.Address, message protocol.Message) bool {
	if encoded, isRaft := message.(*protocol.RaftMessage); isRaft && to == s.target {
		*s.byteCount += len(encoded.Data)
	}
	return s.Sender.Send(to, message)
}

func TestResumedLeaderReceivesItsBacklogOnlyOnce(t *testing.T) {
	g := newGroup(1, 3)
	g.startAll()
	g.startLoad(2 * time.Millisecond)
	g.runFor(time.Second)
	paused, byteCount := g.findLeader(), 0
	for _, m := range g.members {
		m.node.config.Sender = countingSender{m, protocol.AddressOf(paused.id), &byteCount}
	}
	paused.resumeTime = g.now + 2*time.Second
	g.runFor(2*time.Second - time.Millisecond)
	backlogCount := len(g.history) - paused.appliedCount
	require.Greater(t, backlogCount, 500)
	require.True(t, g.waitForConvergence(time.Second))
	g.runFor(50 * time.Millisecond)
	t.Logf("%d bytes for %d entries", byteCount, backlogCount)
	require.Less(t, byteCount, 100*backlogCount, "an encoded entry has about 20 bytes")
}

// Each leader's messages stop for 300 ms in every 500, as those of an overloaded process do.
func TestElectionTimeoutsBackOffWhileElectionsRepeat(t *testing.T) {
	g := newGroup(1, 3)
	g.startAll()
	g.runFor(time.Second)
	for range 60 {
		if leader := g.findLeader(); leader != nil {
			g.isolate(leader.id)
		}
		g.runFor(300 * time.Millisecond)
		clear(g.blocked)
		g.runFor(200 * time.Millisecond)
	}
	t.Logf("%d leaders", len(g.leaders))
	require.Less(t, len(g.leaders), 10)

	g.runFor(time.Minute)
	crashed := g.findLeader()
	crashed.crash()
	require.True(t, g.runUntil(200*time.Millisecond, func() bool { return g.findLeader() != nil }), "the timeouts must return to normal")
}

func BenchmarkTruncateLog(b *testing.B) {
	g := newGroup(1, 1)
	g.startAll()
	g.runFor(time.Second)
	leader := g.findLeader()
	appendEntries := func(count int) {
		leader.node.log.isCheckpointing = true
		for range count {
			leader.propose()
		}
		leader.process()
		g.runFor(100 * time.Millisecond)
		leader.node.log.checkpointIndex = leader.node.applied.Entry.Index
	}
	appendEntries(defaultRetainedEntries)
	b.ResetTimer()
	for range b.N {
		b.StopTimer()
		appendEntries(defaultRetainedEntries / 4)
		b.StartTimer()
		require.NoError(b, leader.node.log.truncateLog(leader.node.findOldestNeededIndex))
	}
}
