package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestReplicaThatDamageRewindsCountsAsRestarted(t *testing.T) {
	shard, a, b, c := newTestShard(t, 1)
	c.down = true
	segment := shard.openSegment()
	const last = protocol.MaxWindowHashes + 10 // the hash at the cut leaves the memory
	a.sendRecords(segment, 1, last)
	a.flush()
	b.sendRecords(segment, 1, 3)
	b.sendRecord(segment, makeRecord(4, 11))
	a.storage.Damage(segment.ID, 3)
	a.storage.Damage(segment.ID, 4)
	segment.Cut, segment.CutHash = 3, computeHash(segment, 3)
	shard.runFor(3 * time.Second)
	a.seal(segment, 0)
	shard.runFor(time.Second)
	expected := protocol.Sealed{Segment: segment.ID, Attempt: 7, Boot: a.Boot, Tail: 3, Hash: segment.CutHash, HasDroppedRecords: true}
	require.Equal(t, []protocol.Sealed{expected}, takeMessages[protocol.Sealed](shard), "it has signed another fourth record than its peer's")
}
