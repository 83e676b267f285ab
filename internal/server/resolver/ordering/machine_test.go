package ordering

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestHealthyPathNeedsNoTimerAndNoFetch(t *testing.T) {
	w := newWorld(t, 1, Config{})
	w.advanceBy(100 * time.Millisecond)
	for range 100 {
		w.save(1)
		w.requireDrained(3 * time.Millisecond)
	}
	require.Zero(t, countSent[*protocol.FetchHeaders](w))
	require.Equal(t, 100, countSent[*protocol.RequestCut](w))
	w.advanceBy(2 * segmentExpiry)
	require.False(t, w.machine.IsBusy())
	require.Empty(t, w.machine.segments.byID)
	require.Zero(t, w.machine.segments.headerBytes)
}

func TestRandomFaultsNeverChangeTheOrder(t *testing.T) {
	for seed := range uint64(150) {
		w := newWorld(t, seed, Config{HeaderBudgetBytes: 100 << (seed % 10), WindowPositions: 1 << (seed % 7)})
		w.lossPercent, w.maxDelay = w.random.IntN(30), time.Duration(w.random.IntN(20))*time.Millisecond
		for range 2000 {
			switch draw := w.random.IntN(1000); {
			case draw < 2:
				w.restart(w.random.IntN(len(w.taken) + 1))
			case draw < 4:
				w.leader, w.term = cluster.NodeID(1+w.random.IntN(sequencerCount)), w.term+1
			case draw < 10:
				w.isConsuming = !w.isConsuming
			case draw < 30:
				w.isSilent[cluster.NodeID(1+w.random.IntN(16))] = w.random.IntN(3) == 0
			case draw < 400:
				w.save(1 + w.random.Uint32N(logCount))
			}
			w.advanceTime()
		}
		// One sequencer that does not lead and one member of each shard stay silent.
		w.isSilent, w.isConsuming, w.lossPercent = map[cluster.NodeID]bool{w.leader%sequencerCount + 1: true, 11: true, 16: true}, true, 0
		w.requireDrained(time.Minute)
	}
}

func TestBacklogBeyondTheBudgetDrainsAfterALongOutage(t *testing.T) {
	const budget = 4000
	w := newWorld(t, 1, Config{HeaderBudgetBytes: budget})
	for node := range cluster.NodeID(sequencerCount) {
		w.isSilent[node+1] = true
	}
	for range 3000 {
		w.save(1 + w.random.Uint32N(logCount))
		w.advanceBy(20 * time.Millisecond)
		require.Less(t, w.machine.segments.headerBytes, 3*budget)
	}
	clear(w.isSilent)
	w.requireDrained(3 * time.Second)
}

func TestTailIsNotRequestedWithoutItsHeader(t *testing.T) {
	w := newWorld(t, 1, Config{})
	w.isSilent = map[cluster.NodeID]bool{11: true, 12: true, 13: true}
	w.durable[2]++ // on shard 1; its header is lost
	w.save(1)
	w.advanceBy(time.Second)
	require.Equal(t, [logCount + 1]uint64{1: 1}, w.cut, "the other shard's log must not wait")
	w.isSilent[12] = false
	w.requireDrained(2 * time.Second)
}

func TestNewLeaderIsFoundWhileBothWatchedSequencersAreSilent(t *testing.T) {
	w := newWorld(t, 1, Config{})
	w.advanceBy(time.Second)
	w.isSilent = map[cluster.NodeID]bool{w.leader: true, w.machine.watcher.other: true}
	for w.isSilent[w.leader] {
		w.leader, w.term = w.leader+1, w.term+1
	}
	w.save(1)
	w.requireDrained(silenceTimeout + renewInterval)
}

func TestIndexerThatIsFarBehindRequestsNothingAndStaysBounded(t *testing.T) {
	w := newWorld(t, 1, Config{WindowPositions: 8})
	for range 200 {
		w.save(1)
		w.requireDrained(time.Second)
	}
	w.restart(0)
	w.isConsuming, w.sent = false, nil
	w.advanceBy(time.Second)
	w.save(2)
	w.advanceBy(time.Second)
	require.Zero(t, countSent[*protocol.RequestCut](w))
	require.LessOrEqual(t, w.machine.cuts.getBacklog(), uint64(16))
	w.isConsuming = true
	w.requireDrained(time.Second)
}

func TestLargeHeaderIsRequestedOnlyAfterItIsPrepared(t *testing.T) {
	w := newWorld(t, 1, Config{Prepare: func(protocol.SegmentID, uint64, []byte) any { return "handle" }})
	w.headerPadding = largeHeaderBytes
	w.save(1)
	w.advanceBy(time.Second)
	require.Empty(t, w.cuts)
	w.machine.MarkPrepared(w.now, getSegment(1, 1), 1)
	w.advanceTime()
	require.Equal(t, "handle", w.taken[0].Prepared)
}

func TestCursorThatContradictsTheCutsIsAnError(t *testing.T) {
	w := newWorld(t, 1, Config{Cursor: Cursor{Sequences: []uint64{1: 7}}})
	w.durable[1]++
	w.commitCut([]protocol.SegmentTail{{Segment: getSegment(1, 1), Tail: 1}})
	w.advanceBy(time.Second)
	require.ErrorContains(t, w.machine.GetError(), "expected 8")
	require.Empty(t, w.taken)
}

func TestSlowLogServersAreNotFloodedWithHedges(t *testing.T) {
	w := newWorld(t, 1, Config{})
	w.fetchDelay = 400 * time.Millisecond
	for range 2000 {
		w.save(1)
		w.advanceTime()
	}
	w.requireDrained(time.Second)
	w.restart(0)
	w.sent = nil
	w.requireDrained(time.Minute)
	const neededFetchCount = 2000 / headersPerAnswer
	require.Less(t, countSent[*protocol.FetchHeaders](w), neededFetchCount*3/2)
}

func TestSlowResolverLimitsTheCuts(t *testing.T) {
	const window = 8
	w := newWorld(t, 1, Config{WindowPositions: window})
	w.advanceBy(time.Second)
	w.isConsuming = false
	for range 100 {
		w.save(1)
		w.advanceBy(5 * time.Millisecond)
	}
	require.Len(t, w.expected, window+1)
	w.isConsuming = true
	w.requireDrained(time.Second)
	require.Zero(t, countSent[*protocol.FetchHeaders](w), "an indexer that sets the pace keeps every reported header")
}
