package ordering

import (
	"testing"
	"time"
)

func TestAnotherLeaderOfTheSameTermIsFoundAfterARollback(t *testing.T) {
	sim := newSimulation(t, 1, Config{})
	sim.advanceBy(time.Second)
	sim.leader = sim.leader%sequencerCount + 1
	sim.save(1)
	sim.requireDrained(time.Second)
}
