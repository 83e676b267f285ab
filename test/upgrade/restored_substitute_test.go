package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// startRestoredCluster returns a cluster with unhashed changes whose restore is complete.
func startRestoredCluster(t *testing.T) *testcluster.Cluster {
	c := testcluster.StartFromArchive(t, formatArchivePath("85212ec"))
	head := readHead(t, c)
	c.Stop()
	c.RestoreCopies()
	for _, member := range c.Nodes {
		member.Start()
	}
	c.FinishRestore()
	for _, member := range c.Nodes {
		waitUntilReady(t, member)
	}
	require.Equal(t, head, readHead(t, c))
	waitForAnchor(t, c)
	return c
}

func TestIndexerSubstitutesForDeadResolversOfARestoredCluster(t *testing.T) {
	t.Parallel()
	c := startRestoredCluster(t)
	for _, resolver := range c.ListNodes(cluster.Resolver) {
		resolver.Kill()
	}
	result := c.Invoke(testcluster.Invocation{Arguments: []string{"put", "later", "--agent", "later", "--timeout", "1m"}, Stdin: "x"})
	require.Zero(t, result.ExitCode, result.Stderr)
}

func TestRestartedIndexerSubstitutesForDeadResolversOfARestoredCluster(t *testing.T) {
	t.Parallel()
	c := startRestoredCluster(t)
	for _, resolver := range c.ListNodes(cluster.Resolver) {
		resolver.Kill()
	}
	for _, indexer := range c.ListNodes(cluster.Indexer) {
		indexer.Stop()
		indexer.Start()
	}
	result := c.Invoke(testcluster.Invocation{Arguments: []string{"put", "later", "--agent", "later", "--timeout", "1m"}, Stdin: "x"})
	require.Zero(t, result.ExitCode, result.Stderr)
}

func TestEmptyIndexerSubstitutesForDeadResolversOfARestoredCluster(t *testing.T) {
	t.Parallel()
	c := startRestoredCluster(t)
	head := readHead(t, c)
	for _, resolver := range c.ListNodes(cluster.Resolver) {
		resolver.Kill()
	}
	rebuildNodes(c.ListNodes(cluster.Indexer)...)
	require.Equal(t, head, readHead(t, c))
}
