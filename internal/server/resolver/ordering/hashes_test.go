package ordering

import (
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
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
