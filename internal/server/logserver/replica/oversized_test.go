package replica

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestOversizedRecordIsNotPulledAgainUntilItFits(t *testing.T) {
	shard, a, b, _ := newTestShard(t, 1)
	segment := shard.openSegment()
	a.storage.DiskFull, a.storage.IsOversized = true, true
	a.sendRecords(segment, 1, 2)
	a.flush()
	shard.requireRefusals(protocol.RefusedDiskFull)
	a.storage.DiskFull = false

	other := shard.openSegment()
	a.sendRecords(other, 1, 1)
	a.flush()
	shard.requireAcknowledgement(makeTail(other, 1))

	b.sendRecords(segment, 1, 2)
	a.SetMaxRecordBytes(1)
	shard.runFor(time.Second)
	require.Zero(t, a.GetStatistics().PulledCount)
	require.Contains(t, a.GetHealth().Detail, "its disk is too full for a record")
	require.EqualValues(t, 1, a.GetHealth().MaxRecordBytes)
	a.SetMaxRecordBytes(math.MaxInt64)
	shard.runFor(time.Second)
	a.requireRecords(segment, 2)
}
