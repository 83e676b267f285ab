package histories

import (
	"testing"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestDeclaredRestoreWaitsForLogServersThatStartedEmptyAndWereKilled(t *testing.T) {
	t.Parallel()
	const emptyShardProblem = "no log server of shard 1 has data"
	c := testcluster.Start(t)
	createFiles(t, c, "a", "first")
	c.Stop()
	copies, logServers := copyDisks(c.Nodes), c.ListNodes(cluster.LogServer)
	restoreDisks(c, copies)
	for _, node := range logServers {
		node.Wipe()
	}
	for range 3 {
		for _, node := range c.Nodes {
			node.Start()
		}
		failovertest.WaitForProblem(c, emptyShardProblem)
		c.KillAll()
		declareRestore(t, c)
	}
	for _, node := range logServers[:cluster.Quorum] { // a single copy may lack the record
		node.RestoreDisk(copies[node.Name])
	}
	c.Resume()
	requireHistory(t, c, "first")
}
