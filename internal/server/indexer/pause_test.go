package indexer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runCopy advances now through a copy, and returns the fraction of its time in which the replay was paused.
func runCopy(pause *replayPause, now *time.Duration, duration time.Duration, bytesPerSecond int) float64 {
	const interval, samplesPerInterval = 100 * time.Millisecond, 100
	pausedCount := 0
	for range duration / interval {
		pause.recordProgress(*now, bytesPerSecond/int(time.Second/interval))
		for range samplesPerInterval {
			if pause.getRemainingTime(*now) > 0 {
				pausedCount++
			}
			*now += interval / samplesPerInterval
		}
	}
	return float64(pausedCount) / float64(duration/interval*samplesPerInterval)
}

func TestReplayPausesInProportionToTheRateOfTheCopy(t *testing.T) {
	var pause replayPause
	now := time.Second
	require.InDelta(t, 0.1, runCopy(&pause, &now, time.Minute, minCopyBytesPerSecond/10), 0.01)
	require.InDelta(t, 1, runCopy(&pause, &now, time.Minute, 100*minCopyBytesPerSecond), 0)
	require.Zero(t, pause.getRemainingTime(now+maxReplayPause), "the copy has stalled")
}

func TestFailingCopiesDoNotStarveTheReplay(t *testing.T) {
	var pause replayPause
	now := time.Second
	pause.recordFailure(now) // the peer refused
	for _, expectedFraction := range []float64{1, 0, 0, 0} {
		require.InDelta(t, expectedFraction, runCopy(&pause, &now, time.Minute, 100*minCopyBytesPerSecond), 0)
		pause.recordFailure(now)
		require.Zero(t, pause.getRemainingTime(now))
		now += peerInterval
	}
}
