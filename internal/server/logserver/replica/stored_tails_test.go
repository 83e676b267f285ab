package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestStoredTailsListEveryUnreadableRecord(t *testing.T) {
	for _, jobBytes := range []int{1, 1 << 20} {
		shard, a, _, _ := newTestShard(t, 1)
		damaged, intact := shard.openSegment(), shard.openSegment()
		a.sendRecords(damaged, 1, 9)
		a.sendRecords(intact, 1, 2)
		a.flush()
		a.storage.Damage(damaged.ID, 1)
		a.storage.Damage(damaged.ID, 4)
		a.storage.DeleteRecord(damaged.ID, 5)
		a.storage.DeleteRecord(damaged.ID, 7)
		a.storage.Damage(damaged.ID, 9)
		a.Limits.ResponseBytes = jobBytes
		query := &protocol.QueryStoredTails{Nonce: 7, Segments: []protocol.SegmentID{damaged.ID, intact.ID + 1, intact.ID}}
		for range 2 { // a retransmission starts no second scan
			a.Step(shard.now, protocol.AddressOf(100), query)
		}
		for a.storage.HasPendingReads() {
			a.storage.CompleteReads(shard.now, a.Replica)
		}
		shard.deliverMessages()
		expected := protocol.StoredTails{Nonce: 7, Tails: []uint64{8, 0, 2}, Gaps: []protocol.SegmentRange{
			{Segment: damaged.ID, First: 1, Last: 1}, {Segment: damaged.ID, First: 4, Last: 5}, {Segment: damaged.ID, First: 7, Last: 7},
		}}
		require.Equal(t, []protocol.StoredTails{expected}, takeMessages[protocol.StoredTails](shard))
	}
}

func TestStoredTailsReportTheHighestBaseOfUncutRecords(t *testing.T) {
	shard, a, _, _ := newTestShard(t, 1)
	segment := shard.openSegment()
	for index, base := range []uint64{9, 7, 5} {
		header := change.Header{Operations: []change.Operation{{Kind: change.Delete, Path: "file", BaseVersion: base}}}
		record := protocol.Record{Sequence: uint64(index + 1), Header: codec.Append(nil, &header)}
		record.Checksum = record.ComputeChecksum()
		a.sendRecord(segment, record)
	}
	a.flush()
	a.Step(shard.now, protocol.AddressOf(100), &protocol.QueryStoredTails{
		Segments: []protocol.SegmentID{segment.ID}, Cuts: []protocol.SegmentTail{{Segment: segment.ID, Tail: 1}},
	})
	for a.storage.HasPendingReads() {
		a.storage.CompleteReads(shard.now, a.Replica)
	}
	shard.deliverMessages()
	require.Equal(t, []protocol.StoredTails{{Tails: []uint64{3}, MaxUncutBase: 7}}, takeMessages[protocol.StoredTails](shard))
}
