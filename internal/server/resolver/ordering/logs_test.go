package ordering

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/logtable"
)

func TestLogOnDiskDelaysOnlyItsOwnChanges(t *testing.T) {
	sim := newSimulation(t, 1, Config{})
	sim.save(1)
	sim.save(2)
	sim.advanceBy(2 * round.Retention)
	require.Empty(t, sim.machine.segments.logs)
	sim.evictLogs()
	sim.config.Cursor.Logs.Get(2)

	sim.isDiskHung = true
	sim.save(1)
	sim.save(2)
	sim.advanceBy(time.Second)
	require.Len(t, sim.taken, 3)
	require.EqualValues(t, 2, sim.taken[2].Log)
	sim.isDiskHung = false
	sim.requireDrained(20 * time.Millisecond)
}

func TestLogThatACopyHasAdvancedContradictsNoCut(t *testing.T) {
	sim := newSimulation(t, 1, Config{})
	sim.config.Cursor.Logs.Put(1, logtable.Log{Sequence: 7, Position: 7})
	sim.durable[1]++
	sim.commitCut([]protocol.SegmentTail{{Segment: getSegment(1, 1), Tail: 1}})
	sim.advanceBy(time.Second)
	require.NoError(t, sim.machine.GetError())
}

func TestLogStaysUntilItsChangesAreResolved(t *testing.T) {
	sim := newSimulation(t, 1, Config{})
	sim.isConsuming = false
	sim.save(1)
	sim.advanceBy(time.Second)
	unresolved := sim.machine.TakeChanges(sim.now, nil, 1000)
	require.Len(t, unresolved, 1)
	sim.advanceBy(2 * round.Retention)
	sim.save(1)
	sim.advanceBy(time.Second)
	require.NoError(t, sim.machine.GetError())
	sim.taken, sim.isConsuming = unresolved, true
	sim.requireDrained(20 * time.Millisecond)
}
