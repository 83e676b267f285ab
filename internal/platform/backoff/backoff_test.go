package backoff

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayIsAQuarterOfTheWaitWithinBounds(t *testing.T) {
	for waited, expected := range map[time.Duration]time.Duration{
		-time.Second: time.Millisecond, 0: time.Millisecond, 400 * time.Millisecond: 100 * time.Millisecond, time.Hour: time.Second,
	} {
		require.Equal(t, expected, ComputeDelay(waited, time.Millisecond, time.Second, nil))
	}
}

func TestJitterStaysWithinAQuarter(t *testing.T) {
	delays := map[time.Duration]bool{}
	for seed := range uint64(100) {
		delay := ComputeDelay(time.Hour, time.Millisecond, time.Second, rand.New(rand.NewPCG(seed, 0)))
		require.InDelta(t, time.Second, delay, float64(time.Second/4))
		delays[delay] = true
	}
	require.Greater(t, len(delays), 1)
}
