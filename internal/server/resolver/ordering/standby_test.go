package ordering

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// saveThroughBothAggregators saves once in each millisecond.
func (sim *simulation) saveThroughBothAggregators(saveCount int, primaryDelay, standbyDelay time.Duration) {
	for range saveCount {
		sim.durable[1]++
		reports := sim.buildReports(1, sim.durable[1], sim.makeHeader(1, sim.durable[1]))
		sim.deliverAt(sim.now+primaryDelay, primaryAggregator, &protocol.ReportDurable{Segments: reports})
		sim.deliverAt(sim.now+standbyDelay, standbyAggregator, &protocol.ReportDurable{StandbySegments: protocol.OmitHeaders(reports)})
		sim.advanceTime()
	}
}

func TestPrimaryThatIsSlightlyBehindCausesNoFetchAndNoSubscription(t *testing.T) {
	for _, commonDelay := range []time.Duration{0, 50 * time.Millisecond} {
		sim := newSimulation(t, 1, Config{})
		sim.advanceBy(100 * time.Millisecond)
		sim.saveThroughBothAggregators(99, commonDelay+5*time.Millisecond, commonDelay)
		require.NotEmpty(t, sim.taken)
		require.Zero(t, countSent[*protocol.FetchHeaders](sim))
		require.Zero(t, countSent[*protocol.WatchHeaders](sim))
	}
}

func TestStandbyAggregatorIsWatchedWhileThePrimaryIsSilent(t *testing.T) {
	sim := newSimulation(t, 1, Config{})
	sim.advanceBy(100 * time.Millisecond)
	sim.saveThroughBothAggregators(30, time.Hour, 0)
	require.Equal(t, 1, countSent[*protocol.WatchHeaders](sim))
	sim.requireDrained(round.HedgeDelay)
	sim.saveThroughBothAggregators(1000, time.Hour, 0)
	require.InDelta(t, 10, countSent[*protocol.WatchHeaders](sim), 2)
}

func TestStandbyResolverRequestsOnlyLateTailsAndThenTakesOver(t *testing.T) {
	sim := newSimulation(t, 1, Config{Self: 30})
	sim.requester = 31
	sim.advanceBy(time.Second)
	sim.save(1)
	sim.advanceBy(round.HedgeDelay - time.Millisecond)
	sim.save(2)
	require.Zero(t, countSent[*protocol.RequestCut](sim))
	sim.requireDrained(2 * BusyTickInterval)
	sim.save(1)
	sim.requireDrained(3 * time.Millisecond)
}

func TestHistoryResolverRequestsCutsOnlyIfNoOtherDoes(t *testing.T) {
	sim := newSimulation(t, 1, Config{Self: 33})
	view := *sim.config.Views.Get()
	for id := cluster.NodeID(30); id < 130; id++ {
		role := cluster.Indexer
		if id <= sim.config.Self {
			role = cluster.Resolver
		}
		view.Nodes = append(view.Nodes, cluster.Node{ID: id, Role: role})
	}
	view.Version++
	sim.config.Views.Update(&view)
	sim.advanceBy(time.Second)
	sim.save(1)
	sim.advanceBy(lastStandbyDelay - time.Millisecond)
	require.Zero(t, countSent[*protocol.RequestCut](sim))
	sim.requester = 30
	sim.requireDrained(2 * BusyTickInterval)
	sim.save(1)
	sim.requireDrained(round.HedgeDelay / 2)
}

func TestRepeatsStayWithinTheirBudgetWhileCutsAreLate(t *testing.T) {
	const segmentCount = 4000
	sim := newSimulation(t, 1, Config{})
	sim.advanceBy(time.Second)
	sim.isCutLate = true
	report := new(protocol.ReportDurable)
	for log := range protocol.LogID(segmentCount) {
		report.Segments = append(report.Segments, protocol.SegmentReport{
			Segment: uint64(log + 1), Log: log + 1, Shard: 1, First: 1, Durable: 1, Hash: 1,
			HeadersFirst: 1, Headers: [][]byte{{1}}, Hashes: []change.RunningHash{1},
		})
	}
	sim.deliver(primaryAggregator, report)
	sim.advanceTime()
	sim.sent = nil
	sim.advanceBy(time.Second)
	repeatCount, repeated := 0, map[protocol.SegmentID]bool{}
	for _, sent := range sim.sent {
		if request, isRequest := sent.message.(*protocol.RequestCut); isRequest {
			for _, tail := range request.Tails {
				repeatCount, repeated[tail.Segment] = repeatCount+1, true
			}
		}
	}
	require.Len(t, repeated, segmentCount)
	require.LessOrEqual(t, repeatCount, maxRepeatedTails*int(time.Second/round.HedgeDelay))
}

func TestBypassCausesFetchesOnlyOnceTheAggregatorsAreSilent(t *testing.T) {
	sim := newSimulation(t, 1, Config{})
	sim.save(1)
	sim.requireDrained(100 * time.Millisecond)
	sim.isSilent[primaryAggregator] = true
	sim.durable[3]++
	bypass := &protocol.ReportTails{Segments: sim.buildReports(3, 1), Repeated: true}
	sim.deliver(14, bypass)
	sim.advanceBy(round.Lease / 2)
	require.Zero(t, countSent[*protocol.FetchHeaders](sim))
	sim.deliver(14, bypass)
	sim.requireDrained(round.HedgeDelay)
}

func TestBypassFilterDelaysNoSegmentBeyondThreeLeases(t *testing.T) {
	sim := newSimulation(t, 1, Config{})
	sim.machine.aggregatedUntil[1] = time.Hour
	for segment := range protocol.SegmentID(16) {
		bypass := &protocol.ReportTails{Segments: []protocol.SegmentReport{{Segment: segment, Shard: 1}}, Repeated: true}
		for now := time.Duration(0); len(sim.machine.filterBypass(now, bypass).Segments) == 0; now += round.Lease {
			require.Less(t, now, 3*round.Lease, "segment %d", segment)
		}
	}
}

func newSimulationWithAggregators(t *testing.T) *simulation {
	sim := newSimulation(t, 1, Config{})
	view := sim.config.Views.Get().Clone()
	view.Version++
	for _, id := range []cluster.NodeID{primaryAggregator, standbyAggregator} {
		view.Nodes = append(view.Nodes, cluster.Node{ID: id, Role: cluster.Aggregator})
	}
	sim.config.Views.Update(view)
	return sim
}

func TestLogServerIsWatchedOnlyWhileBothAggregatorsAreSilent(t *testing.T) {
	sim := newSimulationWithAggregators(t)
	countWatches := func() int {
		sim.sent = nil
		for range 50 {
			sim.durable[1]++
			sim.deliver(14, &protocol.ReportTails{Segments: sim.buildReports(1, sim.durable[1])})
			sim.advanceBy(10 * time.Millisecond)
		}
		return countSent[*protocol.WatchHeaders](sim)
	}
	require.InDelta(t, 5, countWatches(), 1)
	sim.save(1)
	sim.advanceBy(10 * time.Millisecond)
	require.Zero(t, countWatches())
}

func TestDirectReportsDoNotHideASilentPrimary(t *testing.T) {
	sim := newSimulationWithAggregators(t)
	sim.advanceBy(100 * time.Millisecond)
	for range 200 {
		sim.durable[1]++
		reports := sim.buildReports(1, sim.durable[1], sim.makeHeader(1, sim.durable[1]))
		sim.machine.handleReport(sim.now, 0, &protocol.ReportDurable{Segments: reports})
		sim.deliver(standbyAggregator, &protocol.ReportDurable{StandbySegments: protocol.OmitHeaders(reports)})
		sim.advanceTime()
	}
	require.Positive(t, countSent[*protocol.WatchHeaders](sim))
}
