package ordering

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// requestUncutTail returns a simulation whose leader holds back the requested tail of two records.
func requestUncutTail(t *testing.T) *simulation {
	sim := newSimulation(t, 1, Config{})
	sim.isCutLate = true
	sim.save(1)
	sim.save(1)
	sim.advanceBy(time.Second)
	return sim
}

func (sim *simulation) deliverFirstCut(count uint64) {
	entry := protocol.CutEntry{Log: 1, Segment: 1, Shard: getShard(1), First: 1, Count: count, Hash: getHash(1, count)}
	sim.machine.Step(sim.now, 1, &protocol.Cuts{Cuts: []protocol.Cut{{Number: 1, FirstPosition: 1, Entries: []protocol.CutEntry{entry}}}})
}

func TestHeadersOfARequestedTailOutliveTheirShard(t *testing.T) {
	sim := requestUncutTail(t)
	sim.now += 3 * round.Retention
	sim.machine.Tick(sim.now)
	sim.deliverFirstCut(2)
	require.Len(t, sim.machine.TakeChanges(sim.now, nil, 1<<20), 2)
}

func TestHeadersPastTheEndOfARetiredSegmentAreDropped(t *testing.T) {
	sim := requestUncutTail(t)
	sim.machine.Step(sim.now, 1, &protocol.RetiredSegments{Segments: []protocol.SegmentID{1}, LastNumber: 1})
	sim.deliverFirstCut(1)
	sim.machine.Step(sim.now, primaryAggregator, &protocol.ReportDurable{Segments: sim.buildReports(1, 2, sim.makeHeader(1, 2))})
	require.Len(t, sim.machine.TakeChanges(sim.now, nil, 1<<20), 1)
	require.Zero(t, sim.machine.segments.headerBytes)
}
