package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/raftstoretest"
)

func TestSnapshotReachesADiskThatIsSlowerThanTheTransferTimeout(t *testing.T) {
	g := newGroup(1, 3)
	g.retainedEntries = 4
	leader, followers := startLoadedGroup(t, g)
	followers[0].replaceDisk(raftstoretest.NewMemoryStorage())
	followers[0].start()
	require.True(t, g.runUntil(time.Minute, func() bool { return followers[0].node.snapshotReceiver.incoming != nil }))
	serial, flushTime := leader.node.snapshotSender.lastSerial, followers[0].flushTime
	followers[0].flushTime = 3 * transferTimeout
	g.runFor(5 * transferTimeout)
	require.Equal(t, serial, leader.node.snapshotSender.lastSerial, "the leader restarted the transfer")
	followers[0].flushTime = flushTime
	require.True(t, g.waitForConvergence(2*time.Minute))
}
