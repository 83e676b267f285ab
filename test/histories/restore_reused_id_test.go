package histories

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestRestoreWithAnEarlierRestoresIDWaitsForANewOne(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	createFiles(t, c, "a", "first")
	c.Stop()
	copies := copyDisks(c.Nodes)
	restoreDisks(c, copies)
	earlierID := c.RestoreCopies()
	c.Resume()
	createFiles(t, c, "a", "discarded")
	c.Stop()

	restoreDisks(c, copies)
	c.Run("cluster", "restore-copies", "--data-dir", c.Directory, "--history", earlierID)
	failovertest.StartNodes(c.Nodes)
	failovertest.WaitForProblem(c, "waits for a node of the host that drew its history ID")
	for _, node := range c.Nodes {
		node.Stop()
	}
	drawnID := c.RestoreCopies()
	require.NotEqual(t, earlierID, drawnID)
	require.Equal(t, drawnID, c.RestoreCopies(), "a repeated command keeps the drawn ID")
	c.Run("cluster", "restore-copies", "--data-dir", c.Directory, "--history", drawnID)
	c.Resume()
	require.Equal(t, drawnID, c.Dial().GetHistoryID())
	createFiles(t, c, "a", "second")
	requireHistory(t, c, "first", "second")
}
