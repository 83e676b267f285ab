package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackfillKeepsItsBandwidthBudgetAndDelaysNoGapFill(t *testing.T) {
	const segmentCount, recordCount, expectedSeconds = 50, 20, 10
	shard, a, b, c := newTestShard(t, 1)
	c.down = true
	for range segmentCount {
		segment := shard.openSegment()
		a.sendRecords(segment, 1, recordCount)
		b.sendRecords(segment, 1, recordCount)
		closeAndCut(segment, recordCount)
	}
	shard.runFor(2 * time.Second)
	record, err := a.storage.ReadRecord(shard.segments[0].ID, 1)
	require.NoError(t, err)
	a.Limits.ResponseBytes, b.Limits.ResponseBytes, c.down = 1, 1, false
	c.restart()
	c.Limits.BackfillBytesPerSecond = segmentCount * recordCount * record.GetPayloadSize() / expectedSeconds
	shard.runFor(expectedSeconds * time.Second / 2)

	open := shard.openSegment()
	a.sendRecords(open, 1, 3)
	shard.runFor(time.Second)
	c.requireRecords(open, 3)
	require.Less(t, c.filler.pulledCount, uint64(segmentCount*recordCount*7/10))

	shard.runFor(expectedSeconds * time.Second)
	for _, segment := range shard.segments[:segmentCount] {
		c.requireRecords(segment, recordCount)
	}
}
