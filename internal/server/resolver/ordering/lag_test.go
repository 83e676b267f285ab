package ordering

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// publishFor reports a head that advances by positionsPerSecond, and sends no cuts.
func (s *simulation) publishFor(duration time.Duration, positionsPerSecond uint64) Status {
	const interval = 10 * time.Millisecond
	for end := s.now + duration; s.now < end; s.now += interval {
		last := s.machine.watcher.latestPosition + positionsPerSecond/uint64(time.Second/interval)
		s.machine.Step(s.now, 1, &protocol.Cuts{LastPosition: last})
	}
	return s.machine.GetStatus(s.now)
}

func TestLagLimitsAreTimesAtAHighRate(t *testing.T) {
	sim := newSimulation(t, 1, Config{})
	sim.publishFor(time.Second, 0)
	require.False(t, sim.publishFor(800*time.Millisecond, 1_000_000).IsBehind)
	status := sim.publishFor(3*time.Second, 1_000_000)
	require.True(t, status.IsBehind)
	require.False(t, status.IsFarBehind)
	require.True(t, sim.publishFor(time.Minute, 1_000_000).IsFarBehind)
	require.Less(t, len(sim.machine.watcher.lag.samples), 110)
}

func TestFewOldPositionsAreNoLag(t *testing.T) {
	require.False(t, newSimulation(t, 1, Config{}).publishFor(time.Minute, 100).IsBehind)
}

func TestPositionsFromBeforeAStartOrDuringAPauseAreOld(t *testing.T) {
	require.True(t, newSimulation(t, 1, Config{}).publishFor(10*time.Millisecond, 100_000_000).IsFarBehind)

	sim := newSimulation(t, 1, Config{})
	sim.publishFor(time.Second, 0)
	sim.now += 5 * time.Second
	sim.publishFor(10*time.Millisecond, 0)
	require.True(t, sim.publishFor(20*time.Millisecond, 100_000_000).IsFarBehind)
}
