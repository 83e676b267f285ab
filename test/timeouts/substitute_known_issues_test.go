package timeouts

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestKnownIssuePartitionedResolversGetNoSubstitute(t *testing.T) {
	t.Parallel()
	for name, role := range map[string]cluster.Role{"indexers": cluster.Indexer, "log_servers": cluster.LogServer} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, "--sequencers", "1", "--resolvers", "2", "--aggregators", "0")
			network := c.InterposeNetwork()
			c.Run("put", "first", "--force")
			network.Partition(c.ListNodes(cluster.Resolver), c.ListNodes(role))
			c.Run("put", "second", "--force", "--wait", "durable")
			// The timeout is twice the 10 s after which an indexer substitutes for stopped resolvers.
			result := c.Invoke(testcluster.Invocation{Arguments: []string{"ls", "--at", "2", "--timeout", "20s"}})
			knownissue.ExpectFailure(t, result.ExitCode == 0, "an indexer substitutes for the resolvers, and serves position 2", result)
			network.Heal()
			require.Contains(t, c.Run("ls", "--at", "2"), "second")
		})
	}
}
