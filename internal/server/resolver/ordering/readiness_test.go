package ordering

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func TestResolverIsNotReadyUntilItHasRebuiltEvenAShortHistory(t *testing.T) {
	sim := newSimulation(t, 1, Config{})
	getHealth := func() cluster.Health { return sim.machine.GetStatus(sim.now).BuildHealth(sim.config.Views.Get()) }
	for range 10 {
		sim.save(1)
	}
	sim.requireDrained(time.Second)
	sim.restart(0)
	require.Equal(t, cluster.Health{Detail: "its resolver has not learned the head from the sequencers since it started"}, getHealth())
	sim.isConsuming = false
	sim.advanceBy(500 * time.Millisecond)
	require.Equal(t, cluster.Health{Detail: "catching up: it has resolved 0 of 10 positions"}, getHealth())
	sim.isConsuming = true
	sim.requireDrained(time.Second)
	require.Equal(t, cluster.Health{Ready: true, Position: 10}, getHealth())
}
