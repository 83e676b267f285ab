package sim

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed       = flag.Uint64("first-seed", 1, "the first seed")
	seedStep        = flag.Uint64("seed-step", 1, "the distance between seeds; 10 keeps the bottleneck of TestOverload")
	seedCount       = flag.Uint64("seeds", scaleSeedCount(300), "the number of seeds of TestSeeds")
	maxFailureCount = flag.Uint64("max-failures", 1, "a test stops after this many failures")
	tracedSeed      = flag.Uint64("trace-seed", 0, "run only this seed, and print its trace")
)

// scaleSeedCount reduces fullCount in proportion below 8 processors, so that the package ends within the timeout of go test.
func scaleSeedCount(fullCount uint64) uint64 {
	return fullCount * uint64(min(runtime.GOMAXPROCS(0), 8)) / 8
}

// runSeeds calls run for count seeds, on all processors.
func runSeeds(t *testing.T, count uint64, gcPercent int, run func(seed uint64) error) {
	defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
	var startedCount, failureCount atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := startedCount.Add(1) - 1; index < count && failureCount.Load() < *maxFailureCount; index = startedCount.Add(1) - 1 {
				if err := run(*firstSeed + *seedStep*index); err != nil {
					failureCount.Add(1)
					t.Errorf("%v (replay it with -trace-seed)", err)
				}
			}
		})
	}
	workers.Wait()
}

func TestSeeds(t *testing.T) {
	if *tracedSeed != 0 {
		_, err := Run(*tracedSeed, os.Stdout)
		require.NoError(t, err)
		return
	}
	var acknowledgedCount atomic.Uint64
	runSeeds(t, *seedCount, 800, func(seed uint64) error {
		summary, err := Run(seed, nil)
		acknowledgedCount.Add(uint64(summary.AcknowledgedCount))
		return err
	})
	t.Logf("%d saves were acknowledged", acknowledgedCount.Load())
	if !t.Failed() {
		require.Greater(t, acknowledgedCount.Load(), *seedCount, "the workload made too little progress to test anything")
	}
}

func TestASeedRepeatsExactly(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			first, _ := Run(seed, nil)
			second, _ := Run(seed, nil)
			require.Equal(t, first, second)
		})
	}
}
