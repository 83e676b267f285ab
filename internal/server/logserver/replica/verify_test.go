package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/logstoretest"
)

const otherBodyLength = 11

// sendOtherRecords sends records that differ from those of sendRecords.
func (s *testServer) sendOtherRecords(segment *protocol.SegmentState, first, last uint64) {
	for sequence := first; sequence <= last; sequence++ {
		s.sendRecord(segment, makeRecord(sequence, otherBodyLength))
	}
}

// splitSegment gives a the records 1 to 2 and then others through otherTail, and b and c the records 1 to 5.
func splitSegment(t *testing.T, otherTail uint64) (*testShard, *testServer, *protocol.SegmentState) {
	shard, a, b, c := newTestShard(t, 1)
	segment := shard.openSegment()
	a.sendRecords(segment, 1, 2)
	a.sendOtherRecords(segment, 3, otherTail)
	b.sendRecords(segment, 1, 5)
	c.sendRecords(segment, 1, 5)
	shard.runFor(2 * time.Second)
	return shard, a, segment
}

func TestReplicaIsOverwrittenOnlyToMatchACommittedHash(t *testing.T) {
	for _, otherTail := range []uint64{3, 5, 8} {
		for _, restarts := range []bool{false, true} {
			shard, a, segment := splitSegment(t, otherTail)
			for _, server := range shard.servers[:3] {
				require.Zero(t, server.GetStatistics().RewindCount)
				require.Equal(t, cluster.Health{Ready: true}, server.GetHealth())
			}
			if restarts {
				a.restart()
			}

			segment.Cut, segment.CutHash = 5, computeHash(segment, 5)
			shard.runFor(2 * time.Second)
			for index, expected := range listHashes(segment, 5) {
				link, _ := a.storage.ReadLink(segment.ID, uint64(index+1))
				require.Equal(t, expected, link.Hash)
			}

			a.restart()
			a.seal(segment, 0)
			shard.runFor(time.Second)
			sealed := takeMessages[protocol.Sealed](shard)[0]
			require.Equal(t, segment.GetCutPrefix(), protocol.Prefix{Last: sealed.Tail, Hash: sealed.Hash}, "rewound records do not return")
		}
	}
}

func TestDifferingReplicaServesNothingOfACommittedPrefix(t *testing.T) {
	shard, a, segment := splitSegment(t, 5)
	anchor := protocol.Prefix{Last: 5, Hash: computeHash(segment, 5)}
	ranges := []protocol.SegmentRange{{Segment: segment.ID, First: 3, Last: 3, Anchor: anchor}}
	for _, server := range shard.servers[:2] {
		server.Step(shard.now, indexerAddress, &protocol.FetchHeaders{Ranges: ranges})
		server.Step(shard.now, indexerAddress, &protocol.PullRecords{Ranges: ranges})
		server.Step(shard.now, indexerAddress, &protocol.QueryRecord{Segment: segment.ID, Sequence: 3, Anchor: anchor})
		server.storage.CompleteReads(shard.now, server.Replica)
		require.Equal(t, server != a, len(takeMessages[protocol.Headers](shard)[0].Runs) > 0)
		require.Equal(t, server != a, hasRecords(takeMessages[protocol.PulledRecords](shard)[0].Runs[0]))
		require.Equal(t, server != a, takeMessages[protocol.ChangeState](shard)[0].Outcome.Status != 0)
	}
}

func TestEndReplacesTheAnchorOfAHeaderFetchThatLiesPastIt(t *testing.T) {
	shard, a, segment := splitSegment(t, 5)
	segment.Closed, segment.End, segment.EndHash = true, 4, computeHash(segment, 4)
	lostAnchor := protocol.Prefix{Last: 6, Hash: computeHash(segment, 6)}
	ranges := []protocol.SegmentRange{{Segment: segment.ID, First: 1, Last: 6, Anchor: lostAnchor}}
	for _, server := range shard.servers[:3] {
		server.Step(shard.now, sequencerAddress, &protocol.SegmentStates{After: noPage, Known: []protocol.SegmentState{*segment}})
		server.Step(shard.now, indexerAddress, &protocol.FetchHeaders{Ranges: ranges})
		server.storage.CompleteReads(shard.now, server.Replica)
		if runs := takeMessages[protocol.Headers](shard)[0].Runs; server == a {
			require.Empty(t, runs, "its records contradict the end")
		} else {
			require.Len(t, runs, 1)
			require.Equal(t, listHashes(segment, 4), runs[0].Hashes)
		}
	}
}

func TestEmptiedReplicaCannotAgreeWithBothOfItsPeers(t *testing.T) {
	shard, _, segment := splitSegment(t, 8)
	emptied := shard.servers[2]
	emptied.storage = logstoretest.NewMemoryStorage()
	emptied.restart()
	shard.runFor(2 * time.Second)
	emptied.requireRecords(segment, 0)
}

func BenchmarkRunningHash(b *testing.B) {
	for _, bodyLength := range []int{200, 1 << 10, 12 << 10, 1 << 20} {
		b.Run(fmt.Sprint(bodyLength), func(b *testing.B) {
			key, record := deriveHashKey(grantKey), makeRecord(1, bodyLength)
			for b.Loop() {
				record.Link = key.addRecord(&record).computeLink(1, record.Link.Hash)
			}
		})
	}
}
