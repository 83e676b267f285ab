package ordering

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/round"
)

func TestRepeatsOfACutTailDoNotRetainItsSegment(t *testing.T) {
	sim := newSimulation(t, 1, Config{})
	sim.save(1)
	sim.requireDrained(time.Second)
	for range 2 * round.Retention / time.Second {
		sim.report(1, 1)
		sim.advanceBy(time.Second)
	}
	require.Empty(t, sim.machine.segments.byID)
}
