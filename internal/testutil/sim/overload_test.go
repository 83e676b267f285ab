// A seed has one goroutine, so the race detector would only multiply its memory.
//go:build !race

package sim

import (
	"flag"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

var overloadSeedCount = flag.Uint64("overload-seeds", 10, "the number of seeds of each test with finite capacities")

func runCapacitySeeds(t *testing.T, run func(seed uint64, ledger io.Writer) (string, error)) {
	if *tracedSeed != 0 {
		report, err := run(*tracedSeed, os.Stdout)
		require.NoError(t, err, report)
		return
	}
	runSeeds(t, *overloadSeedCount, 100, func(seed uint64) error {
		report, err := run(seed, nil)
		t.Logf("%d, %s", seed, report)
		return err
	})
}

func TestOverload(t *testing.T) { runCapacitySeeds(t, RunOverload) }

func TestPauseOfABusyLogServer(t *testing.T) { runCapacitySeeds(t, RunPause) }

func TestPauseOfAnAggregator(t *testing.T) { runCapacitySeeds(t, RunAggregatorPause) }
