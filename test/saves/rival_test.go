package saves

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestEqualChangeOfLaterEpochIsNoRetry(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--gateways", "2")
	gateways := []gateway{{t, c.Servers[0]}, {t, c.Servers[1]}}
	checkRivals := func(agent string) {
		loser, winner := gateways[0].openAgent(agent).Epoch, gateways[1].openAgent(agent).Epoch
		// The second round follows another open, which closes the winner's segment.
		for range 2 {
			for _, g := range gateways {
				require.NotEmpty(t, g.saveFile(agent, winner, 1, agent, "?wait=durable&timeout=2m").Status)
				requireRefusal(t, apierror.Fenced, g.saveFile(agent, loser, 1, agent, "?wait=durable&timeout=2m"))
			}
			restarted := gateways[0].openAgent(agent).Epoch
			require.NotEmpty(t, gateways[0].saveFile(agent, restarted, 1, agent, "?wait=durable&timeout=2m").Status)
		}
	}
	checkRivals("published")
	for _, indexer := range c.ListNodes(cluster.Indexer) {
		indexer.Kill()
	}
	checkRivals("durable")
}
