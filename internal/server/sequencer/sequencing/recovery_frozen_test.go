package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/segments"
)

// serveSealsWithoutFill responds as serverA with two records, and as serverC, which cannot copy the second.
func (h *harness) serveSealsWithoutFill(duration time.Duration) {
	for end := h.now + duration; h.now < end; {
		h.advanceTime(TickInterval)
		h.serveSealsOf(serverA, map[cluster.NodeID]string{serverA: "ab"})
		h.serveSealsOf(serverC, map[cluster.NodeID]string{serverC: "a"})
	}
}

func openFrozenSegment(t *testing.T) (*harness, protocol.Segment) {
	h := newHarness(t, 1)
	opened := h.openAgent("a")
	h.stopNode(serverB)
	h.startNode(serverC)
	h.serveSealsWithoutFill(segments.RollGracePeriod + 4*segments.FillTimeout)
	require.True(t, h.getLastSegment().IsFrozen)
	return h, opened
}

// completeFill lets serverC copy the second record.
func (h *harness) completeFill() {
	records := map[cluster.NodeID]string{serverA: "ab", serverC: "a"}
	h.waitUntil("two replicas hold the second record", func() bool {
		h.serveSeals(records, TickInterval)
		return segments.GetPartialEnd(h.waitForLeader().env.State.Segments[1]) == makePrefix("ab")
	})
}

func makeSignedRoll(opened protocol.Segment, records string) *protocol.OpenSegment {
	end := makePrefix(records)
	roll := &protocol.OpenSegment{Agent: opened.Agent, Writer: 1, Previous: opened.ID, End: end.Last}
	for index, replica := range opened.Replicas[:cluster.Quorum] {
		roll.Acknowledgements[index] = protocol.NewTailSigner(testGrantKey, replica).SignTail(opened.ID, end.Last, end.Hash)
	}
	return roll
}

func TestWriterRollsFrozenSegmentOnlyAtAnEndThatAReplicaHolds(t *testing.T) {
	h, opened := openFrozenSegment(t)
	h.completeFill()
	for _, records := range []string{"X", "aX", "abc"} {
		h.sendToLeader(clientAddress, makeSignedRoll(opened, records))
		require.False(t, h.waitForLeader().env.State.Segments[opened.ID].Closed, records)
	}
	takeMessages[*protocol.LogState](h, clientAddress)
	require.EqualValues(t, 3, h.verifyGrant(h.requestLogState(makeSignedRoll(opened, "ab"))).First)
	closed := h.waitForLeader().env.State.Segments[opened.ID]
	require.Equal(t, makePrefix("ab"), closed.GetCommitted())
	require.Zero(t, closed.Cut, "no resolver has requested a cut")
}

func TestFrozenSegmentIsNotCutWhileItsWritersEndIsProposed(t *testing.T) {
	h, opened := openFrozenSegment(t)
	h.completeFill()
	machine := h.waitForLeader()
	frozen := machine.env.State.Segments[opened.ID]
	require.NotZero(t, segments.GetPartialEnd(frozen))
	machine.Step(h.now, clientAddress, makeSignedRoll(opened, "ab"))
	require.Zero(t, segments.GetPartialEnd(frozen))
}

func TestSharedPrefixOfFrozenSegmentIsCutWhenTheFillFails(t *testing.T) {
	h, _ := openFrozenSegment(t)
	h.requestPrefix("a")
	h.serveSealsWithoutFill(3 * segments.FillTimeout)
	last := h.getLastSegment()
	require.Equal(t, makePrefix("a"), last.GetCutPrefix())
	require.False(t, last.Closed, "the second record may be acknowledged")

	h.requestPrefix("ab")
	h.serveSeals(map[cluster.NodeID]string{serverA: "ab", serverC: "a"}, 6*segments.FillTimeout)
	last = h.getLastSegment()
	require.Equal(t, makePrefix("ab"), last.GetCutPrefix())
}

// rollFrozenSegment repeats the writer's request, as a writer does, while serve responds to the seals.
func (h *harness) rollFrozenSegment(opened protocol.Segment, records string, serve func(time.Duration)) {
	h.waitUntil("the writer has a new segment", func() bool {
		h.sendToLeader(clientAddress, makeSignedRoll(opened, records))
		serve(100 * time.Millisecond)
		return h.getLastSegment().ID != opened.ID
	})
	h.requireEnd(records)
}

func TestWriterRollsFrozenSegmentBelowAnUnacknowledgedRecord(t *testing.T) {
	h, opened := openFrozenSegment(t)
	records := map[cluster.NodeID]string{serverA: "abcd", serverC: "a"}
	h.serveSeals(records, 4*segments.FillTimeout)
	require.Equal(t, "abcd", records[serverC])
	h.rollFrozenSegment(opened, "abc", func(duration time.Duration) { h.serveSeals(records, duration) })
}

func TestWriterRollsFrozenSegmentWhenTheFillFails(t *testing.T) {
	for name, unblockCut := range map[string]func(h *harness){
		"a resolver holds the end": func(h *harness) { h.requestPrefix("ab") },
		"two members hold the end": func(h *harness) {
			h.heartbeats[serverC].Health.UnderReplicatedSegments = 0
			h.advanceTime(time.Second)
			h.requestPrefix("a")
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, opened := openFrozenSegment(t)
			h.rollFrozenSegment(opened, "ab", h.serveSealsWithoutFill)
			h.heartbeats[serverC].Health.UnderReplicatedSegments = 1
			for range 20 {
				h.requestPrefix("a")
				h.advanceTime(300 * time.Millisecond)
			}
			require.Zero(t, h.waitForLeader().env.State.LastPosition, "no resolver may be able to read the second record")
			unblockCut(h)
			require.EqualValues(t, 2, h.waitForLeader().env.State.LastPosition)
		})
	}
}

func TestClosedFrozenSegmentIsCutOnlyAtAPrefixOfItsEnd(t *testing.T) {
	for requested, expectedPosition := range map[string]uint64{"a": 1, "X": 0} {
		h, opened := openFrozenSegment(t)
		h.heartbeats[serverC].Health.UnderReplicatedSegments = 1
		h.rollFrozenSegment(opened, "ab", h.serveSealsWithoutFill)
		for range 20 {
			h.requestPrefix(requested)
			h.serveSealsOf(serverA, map[cluster.NodeID]string{serverA: "ab"})
			h.serveSealsOf(serverC, map[cluster.NodeID]string{serverC: "XYZ"})
			h.advanceTime(300 * time.Millisecond)
		}
		require.Equal(t, expectedPosition, h.waitForLeader().env.State.LastPosition, requested)
	}
}
