package ordering

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/logtable"
)

func TestHealthyPathNeedsNoTimerAndNoFetch(t *testing.T) {
	sim := newSimulation(t, 1, Config{})
	sim.advanceBy(100 * time.Millisecond)
	for range 100 {
		sim.save(1)
		sim.requireDrained(3 * time.Millisecond)
	}
	require.Zero(t, countSent[*protocol.FetchHeaders](sim))
	require.Equal(t, 100, countSent[*protocol.RequestCut](sim))
	sim.advanceBy(2 * round.Retention)
	require.False(t, sim.machine.IsBusy())
	require.Empty(t, sim.machine.segments.byID)
	require.Empty(t, sim.machine.segments.logs)
	require.Zero(t, sim.machine.segments.headerBytes)
}

func TestRandomFaultsNeverChangeTheOrder(t *testing.T) {
	for seed := range uint64(150) {
		sim := newSimulation(t, seed, Config{HeaderBudgetBytes: 100 << (seed % 10), WindowPositions: 1 << (seed % 7)})
		sim.lossPercent, sim.maxDelay = sim.random.IntN(30), time.Duration(sim.random.IntN(20))*time.Millisecond
		for range 2000 {
			switch draw := sim.random.IntN(1000); {
			case draw < 2:
				sim.restart(sim.random.IntN(len(sim.taken) + 1))
			case draw < 4:
				sim.leader, sim.term = cluster.NodeID(1+sim.random.IntN(sequencerCount)), sim.term+1
			case draw < 10:
				sim.isConsuming = !sim.isConsuming
			case draw < 30:
				sim.isSilent[cluster.NodeID(1+sim.random.IntN(16))] = sim.random.IntN(3) == 0
			case draw < 50:
				sim.evictLogs()
			case draw < 400:
				sim.save(1 + sim.random.Uint32N(logCount))
			}
			sim.advanceTime()
		}
		// One sequencer that does not lead and one member of each shard stay silent.
		sim.isSilent, sim.isConsuming, sim.lossPercent = map[cluster.NodeID]bool{sim.leader%sequencerCount + 1: true, 11: true, 16: true}, true, 0
		sim.requireDrained(time.Minute)
	}
}

func TestBacklogBeyondTheBudgetDrainsAfterALongOutage(t *testing.T) {
	const budget = 4000
	sim := newSimulation(t, 1, Config{HeaderBudgetBytes: budget})
	for node := range cluster.NodeID(sequencerCount) {
		sim.isSilent[node+1] = true
	}
	for range 3000 {
		sim.save(1 + sim.random.Uint32N(logCount))
		sim.advanceBy(20 * time.Millisecond)
		require.Less(t, sim.machine.segments.headerBytes, 3*budget)
	}
	clear(sim.isSilent)
	sim.requireDrained(3 * time.Second)
}

func TestTailIsNotRequestedWithoutItsHeader(t *testing.T) {
	sim := newSimulation(t, 1, Config{})
	sim.isSilent = map[cluster.NodeID]bool{11: true, 12: true, 13: true}
	sim.durable[2]++ // on shard 1; its header is lost
	sim.save(1)
	sim.advanceBy(time.Second)
	require.Equal(t, [logCount + 1]uint64{1: 1}, sim.cut, "the other shard's log must not wait")
	sim.isSilent[12] = false
	sim.requireDrained(2 * time.Second)
}

func TestNewLeaderIsFoundWhileBothWatchedSequencersAreSilent(t *testing.T) {
	sim := newSimulation(t, 1, Config{})
	sim.advanceBy(time.Second)
	sim.isSilent = map[cluster.NodeID]bool{sim.leader: true, sim.machine.watcher.other: true}
	for sim.isSilent[sim.leader] {
		sim.leader, sim.term = sim.leader+1, sim.term+1
	}
	sim.save(1)
	sim.requireDrained(silenceTimeout + round.RenewInterval)
}

func TestIndexerThatIsFarBehindRequestsNothingAndStaysBounded(t *testing.T) {
	sim := newSimulation(t, 1, Config{WindowPositions: 8})
	for range 200 {
		sim.save(1)
		sim.requireDrained(time.Second)
	}
	sim.restart(0)
	sim.isConsuming, sim.sent = false, nil
	sim.advanceBy(time.Second)
	sim.save(2)
	sim.advanceBy(time.Second)
	require.Zero(t, countSent[*protocol.RequestCut](sim))
	require.LessOrEqual(t, sim.machine.cuts.getBacklog(), uint64(16))
	sim.isConsuming = true
	sim.requireDrained(time.Second)
}

func TestLargeHeaderIsRequestedOnlyAfterItIsPrepared(t *testing.T) {
	sim := newSimulation(t, 1, Config{Prepare: func(protocol.SegmentID, uint64, []byte) any { return "handle" }})
	sim.headerPadding = largeHeaderBytes
	sim.save(1)
	sim.advanceBy(time.Second)
	require.Empty(t, sim.cuts)
	sim.machine.MarkPrepared(sim.now, getSegment(1, 1), 1)
	sim.advanceTime()
	require.Equal(t, "handle", sim.taken[0].Prepared)
}

func TestCursorThatContradictsTheCutsIsAnError(t *testing.T) {
	sim := newSimulation(t, 1, Config{})
	sim.config.Cursor.Logs.Put(1, logtable.Log{Sequence: 7})
	sim.durable[1]++
	sim.commitCut([]protocol.SegmentTail{{Segment: getSegment(1, 1), Tail: 1}})
	sim.advanceBy(time.Second)
	require.ErrorContains(t, sim.machine.GetError(), "expected 8")
	require.Empty(t, sim.taken)
}

func TestSlowLogServersAreNotFloodedWithHedges(t *testing.T) {
	sim := newSimulation(t, 1, Config{})
	sim.fetchDelay = 400 * time.Millisecond
	for range 2000 {
		sim.save(1)
		sim.advanceTime()
	}
	sim.requireDrained(time.Second)
	sim.restart(0)
	sim.sent = nil
	sim.requireDrained(time.Minute)
	const neededFetchCount = 2000 / headersPerResponse
	require.Less(t, countSent[*protocol.FetchHeaders](sim), neededFetchCount*3/2)
}

func TestSlowResolverLimitsTheCuts(t *testing.T) {
	const window = 8
	sim := newSimulation(t, 1, Config{WindowPositions: window})
	sim.advanceBy(time.Second)
	sim.isConsuming = false
	const saveInterval = 5 * time.Millisecond
	for range 2 * maxLag / saveInterval {
		sim.save(1)
		sim.advanceBy(saveInterval)
	}
	require.Greater(t, len(sim.expected), window)
	require.LessOrEqual(t, len(sim.expected), int(maxLag/saveInterval)+1, "no cut is requested after maxLag")
	sim.isConsuming = true
	sim.requireDrained(time.Second)
	require.Zero(t, countSent[*protocol.FetchHeaders](sim), "an indexer that sets the pace keeps every reported header")
}

func TestCutThatOvertakesAnotherIsNotNeededAgain(t *testing.T) {
	sim := newSimulation(t, 1, Config{WindowPositions: 2})
	for _, number := range []uint64{3, 2, 4, 1} {
		entries := []protocol.CutEntry{{Log: 1, Segment: 1, Shard: 1, First: number, Count: 1}}
		sim.machine.Step(0, 1, &protocol.Cuts{Cuts: []protocol.Cut{{Number: number, FirstPosition: number, Entries: entries}}})
	}
	require.EqualValues(t, 2, sim.machine.cuts.receivedPosition, "only the cuts within WindowPositions are kept")
}
