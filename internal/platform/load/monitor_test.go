package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sampleAfterWaits returns the last of sampleCount samples, each after longCount waits of 20 s among 100 in queue.
func sampleAfterWaits(monitor *Monitor, sampleCount int, queue *Queue, longCount uint64) (sample Sample) {
	for range sampleCount {
		queue.addWaits(20*time.Second, longCount)
		queue.addWaits(0, 100-longCount)
		sample = monitor.Sample()
	}
	return sample
}

func TestOnlyRecurringWaitsOfManyRequestsCount(t *testing.T) {
	const longWait = 16 * time.Second
	monitor := &Monitor{BackgroundQueue: Flushes}
	require.Less(t, sampleAfterWaits(monitor, 5, PointCalls, 5).Local.Duration, longWait, "a few outliers")
	require.Less(t, sampleAfterWaits(monitor, 2, PointCalls, 100).Local.Duration, longWait, "one pause")
	sustained := sampleAfterWaits(monitor, 1, PointCalls, 20).Local
	require.Same(t, PointCalls, sustained.Queue)
	require.Greater(t, sustained.Duration, longWait)
	require.Less(t, monitor.Sample().Local.Duration, longWait, "the waits have ended")
	require.Less(t, sampleAfterWaits(monitor, 3, Flushes, 100).Local.Duration, longWait, "background work")
	sample := sampleAfterWaits(monitor, 3, Positions, 100)
	require.Less(t, sample.Local.Duration, longWait, "waits for another process")
	require.Same(t, Positions, sample.Remote.Queue)
}

func TestQueueThatNothingLeavesIsReported(t *testing.T) {
	var monitor Monitor
	UncutTails.WatchOldestAge(func() time.Duration { return time.Hour })
	defer UncutTails.getOldestAge.Store(nil)
	require.Greater(t, sampleAfterWaits(&monitor, 3, PointCalls, 0).Remote.Duration, 16*time.Second)
}
