package sim

import (
	"testing"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
)

// A seed exceeds 32 indexers if many additions wait for a leader at once.
func TestGroupsSettleBeyondSixteenPairs(t *testing.T) {
	runWithNodeCounts(t, clusterfile.Counts{LogServers: 3, Sequencers: 3, Indexers: 34, Gateways: 1}, (*simulation).waitForSettledGroups)
}
