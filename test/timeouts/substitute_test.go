package timeouts

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestIndexerSubstitutesForPartitionedResolvers(t *testing.T) {
	t.Parallel()
	for name, role := range map[string]cluster.Role{"indexers": cluster.Indexer, "log_servers": cluster.LogServer} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, "--sequencers", "1", "--resolvers", "2", "--aggregators", "0")
			network := c.InterposeNetwork()
			c.Run("put", "first", "--force")
			network.Partition(c.ListNodes(cluster.Resolver), c.ListNodes(role))
			c.Run("put", "second", "--force", "--wait", "durable")
			require.Contains(t, c.Run("ls", "--at", "2", "--timeout", testcluster.Timeout.String()), "second")
			c.Run("put", "third", "--force")
			network.Heal()
			c.WaitUntilHealthy()
			require.Contains(t, c.Run("ls", "--at", "3"), "third")
		})
	}
}
