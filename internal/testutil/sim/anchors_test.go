package sim

import (
	"flag"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

var upgradeSeedCount = flag.Uint64("upgrade-seeds", 30, "the number of seeds of TestUpgradedCluster")

var anchorMutations = []mutation{
	{"anchors: a rebuild is not compared", "server/resolver/anchoring/verifier.go", "if *own != committed {", "if false {"},
	{"anchors: a rebuild is served before the anchor", "server/resolver/anchoring/verifier.go",
		"if base >= committed.Position {", "if base >= committed.Position || last < committed.Position {"},
	{"anchors: a restore keeps the anchor of a dropped position", sequencerDirectory + "state/restore.go",
		"if s.View.Anchor.Position > s.LastPosition {", "if false {"},
}

func TestUpgradedCluster(t *testing.T) {
	if *tracedSeed != 0 {
		_, err := runUpgraded(*tracedSeed, os.Stdout)
		require.NoError(t, err)
		return
	}
	var totalCount atomic.Int64
	runSeeds(t, *upgradeSeedCount, 800, func(seed uint64) error {
		refusalCount, err := runUpgraded(seed, nil)
		totalCount.Add(int64(refusalCount))
		return err
	})
	t.Logf("%d rebuilds were refused", totalCount.Load())
	require.Positive(t, totalCount.Load())
}
