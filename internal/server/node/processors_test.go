package node

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func TestProcessorCountSettlesForEverySteadyLoad(t *testing.T) {
	for demand := 0.5; demand < 30; demand += 0.1 {
		for _, count := range []int{1, 64} {
			for range 6 {
				count = selectProcessorCount(count, min(demand, float64(count)))
			}
			require.Equal(t, count, selectProcessorCount(count, demand), "demand %v", demand)
			require.Greater(t, float64(count), demand)
			require.Less(t, float64(count), 3*demand)
		}
	}
}

func TestIdleNodeRunsAtItsBaseProcessorCount(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	ctx, cancel := context.WithCancel(t.Context())
	var tuner sync.WaitGroup
	defer tuner.Wait()
	defer cancel()
	tuner.Go(func() { tuneProcessors(ctx, cluster.LogServer) })
	require.Eventually(t, func() bool {
		return runtime.GOMAXPROCS(0) == baseProcessorCounts[cluster.LogServer]
	}, time.Minute, time.Millisecond)
}
