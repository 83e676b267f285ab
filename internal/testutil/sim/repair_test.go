package sim

import (
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

var repairSeedCount = flag.Uint64("repair-seeds", scaleSeedCount(40), "the number of seeds of TestRepair")

func TestRepair(t *testing.T) {
	if *tracedSeed != 0 {
		_, err := runWithRepair(*tracedSeed, os.Stdout)
		require.NoError(t, err)
		return
	}
	runSeeds(t, *repairSeedCount, 800, func(seed uint64) error {
		_, err := runWithRepair(seed, nil)
		return err
	})
}

func TestASeedWithRepairRepeatsExactly(t *testing.T) {
	runSeeds(t, 4, 800, func(seed uint64) error {
		first, _ := runWithRepair(seed, nil)
		if second, _ := runWithRepair(seed, nil); first != second {
			return fmt.Errorf("seed %d gave %+v, and then %+v", seed, first, second)
		}
		return nil
	})
}
