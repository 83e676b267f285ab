package resources

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestForcedRemovalReadsTheRemainingCopies(t *testing.T) {
	t.Parallel()
	const path = "damaged-path"
	c := testcluster.StartWithoutArchive(t, "--spare-log-servers", "1")
	leaving, remaining := c.GetNode("logserver-3"), c.ListNodes(cluster.LogServer)[:2]
	killAndForceRemoval := func() (result testcluster.Result) {
		leaving.Kill()
		testcluster.WaitUntil(t, func() error {
			result = c.Invoke(testcluster.Invocation{Arguments: []string{"node", "remove", leaving.Name, "--force"}})
			if strings.Contains(result.Stderr, "it is running") {
				return fmt.Errorf("%s is not down yet", leaving.Name)
			}
			return nil
		})
		return result
	}
	require.Zero(t, c.Invoke(testcluster.Invocation{Arguments: []string{"put", path}, Stdin: "content"}).ExitCode)
	// After a restart, a healthy server holds every committed record.
	for _, node := range c.ListNodes(cluster.LogServer)[:cluster.ReplicaCount] {
		node.Stop()
		node.Start()
		c.WaitUntilHealthy()
	}
	leaving.Kill()
	for _, node := range remaining {
		node.DamageRecord(path)
	}
	result := killAndForceRemoval()
	require.Equal(t, 1, result.ExitCode, result.Stdout)
	require.Contains(t, result.Stderr, "no running log server can read record 1 of segment")
	require.Contains(t, result.Stderr, "--accept-data-loss")

	leaving.Start()
	c.WaitUntilHealthy()
	result = killAndForceRemoval()
	require.Equal(t, "removed logserver-3\n", result.Stdout, result.Stderr)
	require.Equal(t, "content", c.Run("cat", path))
}
