// A seed has one goroutine, so the race detector would only multiply its memory.
//go:build !race

package sim

import (
	"flag"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

var overloadSeedCount = flag.Uint64("overload-seeds", 10, "the number of seeds of TestOverload")

func TestOverload(t *testing.T) {
	if testing.Short() {
		t.Skip("one seed takes several seconds")
	}
	if *tracedSeed != 0 {
		report, err := RunOverload(*tracedSeed, os.Stdout)
		require.NoError(t, err, report)
		return
	}
	runSeeds(t, *overloadSeedCount, 100, func(seed uint64) error {
		report, err := RunOverload(seed, nil)
		t.Logf("%d, %s", seed, report)
		return err
	})
}

// Any change of a message gives each seed other figures, so -overload-seeds 100 may then name another seed.
func TestKnownIssueOneOverloadSeedMissesItsRate(t *testing.T) {
	_, err := RunOverload(92, nil)
	if err != nil {
		require.ErrorContains(t, err, "outcomes a second at 2 times the capacity")
	}
	knownissue.ExpectFailure(t, err == nil, "the rate of outcomes stays near the capacity", err)
}
