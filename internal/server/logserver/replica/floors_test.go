package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/logserver/logstore"
	"github.com/civet-labs/cutlog/internal/testutil/logstoretest"
)

// sendFloors sends two pages, which cover live through floor and all earlier segments whole. A generation above 0 purges them.
func (s *testServer) sendFloors(live *protocol.SegmentState, floor, generation uint64) {
	s.Step(s.shard.now, sequencerAddress, &protocol.Floors{Shard: 1, Checkpoint: 1, CollectedGeneration: generation, Through: live.ID - 1})
	s.Step(s.shard.now, sequencerAddress, &protocol.Floors{
		Shard: 1, Checkpoint: 1, CollectedGeneration: generation, From: live.ID, Through: live.ID, IsLast: true,
		Live: []protocol.SegmentTail{{Segment: live.ID, Tail: floor, Hash: computeHash(live, floor)}},
	})
}

func TestEmptiedReplicaStartsAtTheFloor(t *testing.T) {
	h, a, b, c := newTestShard(t, 1)
	covered, live := h.openSegment(), h.openSegment()
	a.sendRecords(covered, 1, 3)
	a.sendRecords(live, 1, 9)
	closeAndCut(covered, 3)
	closeAndCut(live, 9)
	h.runFor(3 * time.Second)
	a.sendFloors(live, 6, 1)
	b.sendFloors(live, 6, 1)
	h.runFor(time.Second)
	c.storage = logstoretest.NewMemoryStorage()
	c.restart()
	h.runFor(time.Second)
	require.NotEmpty(t, c.GetHealth().Detail)

	c.sendFloors(live, 6, 1)
	for range 2 {
		h.runFor(3 * time.Second)
		held, _ := c.storage.ListSequences(live.ID)
		require.Equal(t, logstore.SequenceSet{{First: 7, Last: 9}}, held)
		require.Empty(t, c.GetHealth().Detail)
		require.Zero(t, c.GetStatistics().SegmentCount)
		c.Step(h.now, sequencerAddress, &protocol.RequestProof{Shard: 1, LastSegment: live.ID})
		require.True(t, takeMessages[protocol.Proof](h)[0].IsComplete(live.ID))
		c.restart()
	}
}

func TestSealOfAFullyTrimmedSegmentGivesItsFloor(t *testing.T) {
	h, a, _, _ := newTestShard(t, 1)
	live := h.openSegment()
	a.sendRecords(live, 1, 4)
	a.sendFloors(live, 4, 1)
	h.runFor(time.Second)
	a.restart()
	a.seal(live, 0)
	h.runFor(time.Second)
	expected := protocol.Sealed{Segment: live.ID, Attempt: 7, Boot: a.Boot, Tail: 4, Hash: computeHash(live, 4)}
	require.Equal(t, []protocol.Sealed{expected}, takeMessages[protocol.Sealed](h))
}

func TestDivergentRecordsBelowAFloorAreNotServed(t *testing.T) {
	h, a, b, c := newTestShard(t, 1)
	live := h.openSegment()
	a.sendRecords(live, 1, 5)
	b.sendRecords(live, 1, 5)
	for sequence := range uint64(4) {
		c.sendRecord(live, makeRecord(sequence+1, 20))
	}
	h.runFor(time.Second)
	a.sendFloors(live, 3, 0)
	c.sendFloors(live, 3, 0)
	closeAndCut(live, 5)
	h.runFor(3 * time.Second)
	fetchHeaders := func(server *testServer, first uint64) protocol.Headers {
		requested := protocol.SegmentRange{Segment: live.ID, First: first, Last: first + 1, Anchor: live.GetCommitted()}
		server.Step(h.now, indexerAddress, &protocol.FetchHeaders{Ranges: []protocol.SegmentRange{requested}})
		h.runFor(tickLength)
		return takeMessages[protocol.Headers](h)[0]
	}
	require.Equal(t, listHashes(live, 2), fetchHeaders(a, 1).Runs[0].Hashes)
	require.Equal(t, protocol.Headers{IsTrimmed: true}, fetchHeaders(c, 1))
	require.Equal(t, listHashes(live, 5)[3:], fetchHeaders(c, 4).Runs[0].Hashes)
}

func TestOnlyConsecutivePagesOfOneCheckpointAreStored(t *testing.T) {
	for _, last := range []protocol.Floors{{Checkpoint: 1, From: 7}, {Checkpoint: 2, From: 4}} {
		h, a, _, _ := newTestShard(t, 1)
		last.Shard, last.Through, last.IsLast = 1, 9, true
		a.Step(h.now, sequencerAddress, &protocol.Floors{Shard: 1, Checkpoint: 1, Through: 3})
		a.Step(h.now, sequencerAddress, &last)
		a.flush()
		require.Zero(t, a.storage.GetFloors().Checkpoint)
	}
}

func TestInheritedSegmentsAreThoseOfEarlierBoots(t *testing.T) {
	h, a, _, _ := newTestShard(t, 1)
	h.openSegment()
	inherited := h.openSegment()
	a.restart()
	_, isKnown := a.FindLastInheritedSegment()
	require.False(t, isKnown)
	h.openSegment()
	h.runFor(3 * time.Second)
	last, isKnown := a.FindLastInheritedSegment()
	require.True(t, isKnown)
	require.Equal(t, inherited.ID, last)
}
