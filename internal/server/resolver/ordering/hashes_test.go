package ordering

import (
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestRebuildHandsOutOnlyHeadersThatLeadToTheHashOfTheirCut(t *testing.T) {
	for server := cluster.NodeID(11); server <= 16; server++ {
		sim := newSimulation(t, uint64(server), Config{})
		for index := range uint32(600) {
			sim.save(index%logCount + 1)
		}
		sim.requireDrained(time.Minute)
		sim.divergedServer = server
		sim.restart(0)
		sim.requireDrained(time.Minute)
	}
}

func TestCutHeadersAreFetchedAlthoughTheDurableTailIsLost(t *testing.T) {
	sim := newSimulation(t, 1, Config{})
	sim.advanceBy(time.Second)
	sim.durable[1] = 5
	sim.report(1, 1)

	// The segment is closed at sequence 3, no replica keeps the later records, and another resolver requests the cut.
	segment := getSegment(1, 1)
	sim.durable[1] = 3
	sim.commitCut([]protocol.SegmentTail{{Segment: segment, Tail: 3, Hash: getHash(segment, 3)}})
	sim.requireDrained(time.Second)
}
