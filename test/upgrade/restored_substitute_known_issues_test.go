package upgrade

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestKnownIssueEmptySubstituteWaitsForDeadResolversOfARestoredCluster(t *testing.T) {
	t.Parallel()
	c := startRestoredCluster(t)
	head, resolvers := readHead(t, c), c.ListNodes(cluster.Resolver)
	for _, resolver := range resolvers {
		resolver.Kill()
	}
	rebuildNodes(c.ListNodes(cluster.Indexer)...)
	waitsForResolvers := false
	testcluster.WaitUntil(t, func() error {
		status := c.Invoke(testcluster.Invocation{Arguments: []string{"status"}})
		waitsForResolvers = strings.Contains(status.Stdout, "position 1 waits for the resolver history of resolver-1")
		if !waitsForResolvers && c.Invoke(testcluster.Invocation{Arguments: []string{"head", "--timeout", "1s"}}).ExitCode != 0 {
			return fmt.Errorf("status is %s%s, expected a substitute", status.Stdout, status.Stderr)
		}
		return nil
	})
	knownissue.ExpectFailure(t, !waitsForResolvers, "the substitute rebuilds the history from the logs", "a wait for the dead resolvers")

	t.Log("the way around")
	for _, resolver := range resolvers {
		c.DrainNode(resolver)
	}
	require.Equal(t, head, readHead(t, c))
}
