package retry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBudgetAllowsATenthOfTheSuccessesAndPacedProbes(t *testing.T) {
	var budget Budget
	attemptCount := 0
	for range 1001 {
		for budget.TakeAttempt() {
			attemptCount++
		}
		budget.RecordSuccess()
	}
	require.Equal(t, 110, attemptCount)
	now := time.Now()
	require.True(t, budget.TakeProbe(now))
	require.False(t, budget.TakeProbe(now.Add(ProbeInterval-1)))
	require.True(t, budget.TakeProbe(now.Add(ProbeInterval)))
}

func TestEstimateFollowsTheLatencyAndIgnoresOneOutlier(t *testing.T) {
	var latency Latency
	addSamples := func(count int, sample time.Duration) time.Duration {
		for range count {
			latency.AddSample(sample)
		}
		return latency.GetEstimate()
	}
	require.Equal(t, time.Millisecond, addSamples(2, time.Millisecond))
	require.Equal(t, time.Millisecond, addSamples(1, time.Second))
	require.Equal(t, time.Second, addSamples(1, time.Second))
	require.Equal(t, time.Millisecond, addSamples(7, time.Millisecond))
}
