// A seed has one goroutine, so the race detector would only multiply its memory.
//go:build !race

package sim

import (
	"flag"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

var overloadSeedCount = flag.Uint64("overload-seeds", 10, "the number of seeds of TestOverload")

func TestOverload(t *testing.T) {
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
