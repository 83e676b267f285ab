package node

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/load"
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

func TestOnlyAQuietNodeRunsOnOneProcessor(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	for role, base := range map[cluster.Role]int{cluster.LogServer: 4, cluster.Indexer: 32} {
		tuner := newProcessorTuner(role, 32)
		for _, endQuiet := range []func(){func() { tuner.addSample(0.8, 0, 0) }, func() { tuner.addSample(0, 0, maxQuietDelay) }} {
			for range quietSampleCount {
				require.Equal(t, base, tuner.count)
				tuner.addSample(0.4, 0, 0)
			}
			tuner.addSample(0.6, 0, 0)
			require.Equal(t, 1, tuner.count)
			tuner.addSample(0.1, 0.16, 0)
			require.Equal(t, 1, tuner.count, "one flush")
			endQuiet()
		}
		require.Equal(t, base, tuner.count)
	}
	gateway := newProcessorTuner(cluster.Gateway, 32)
	for range 2 * quietSampleCount {
		gateway.addSample(0, 0, 0)
	}
	require.Equal(t, 16, gateway.count)
}

func TestQuietNodeHasTwoProcessorsWhileItFlushes(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	synctest.Test(t, func(t *testing.T) {
		go tuneProcessors(t.Context(), newProcessorTuner(cluster.LogServer, 8))
		for synctest.Wait(); runtime.GOMAXPROCS(0) > 2; time.Sleep(8 * time.Millisecond) {
			load.Flushes.ObserveWait(4 * time.Millisecond)
		}
		require.Equal(t, 2, runtime.GOMAXPROCS(0))
		for runtime.GOMAXPROCS(0) != 1 {
			time.Sleep(time.Second)
		}
	})
}

func TestTunerSetsAndRestoresTheProcessorCount(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		go tuneProcessors(ctx, newProcessorTuner(cluster.LogServer, 8))
		synctest.Wait()
		require.Equal(t, baseProcessorCounts[cluster.LogServer], runtime.GOMAXPROCS(0))
		for runtime.GOMAXPROCS(0) != 1 {
			time.Sleep(time.Second)
		}
		cancel()
		synctest.Wait()
		require.Equal(t, 8, runtime.GOMAXPROCS(0))
	})
}
