// A seed has one goroutine, so the race detector would only multiply its memory.
//go:build !race

package sim

import (
	"flag"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

var overloadSeedCount = flag.Uint64("overload-seeds", scaleSeedCount(10), "the number of seeds of TestOverload")

func runCapacitySeeds(t *testing.T, seedCount uint64, run func(seed uint64, ledger io.Writer) (string, error)) {
	if testing.Short() {
		t.Skip("one seed takes several seconds")
	}
	if *tracedSeed != 0 {
		report, err := run(*tracedSeed, os.Stdout)
		require.NoError(t, err, report)
		return
	}
	runSeeds(t, seedCount, 100, func(seed uint64) error {
		report, err := run(seed, nil)
		t.Logf("%d, %s", seed, report)
		return err
	})
}

func TestOverload(t *testing.T) { runCapacitySeeds(t, *overloadSeedCount, RunOverload) }

// Any change of a message gives each seed other figures, so -overload-seeds 100 may then name another seed.
func TestKnownIssueOneOverloadSeedMissesItsRate(t *testing.T) {
	_, err := RunOverload(90, nil)
	if err != nil {
		require.ErrorContains(t, err, "outcomes a second at 10 times the capacity")
	}
	knownissue.ExpectFailure(t, err == nil, "the rate of outcomes stays near the capacity", err)
}

func TestPauseOfAnAggregator(t *testing.T) {
	runCapacitySeeds(t, max(*overloadSeedCount/5, 1), RunAggregatorPause)
}
