package histories

import (
	"testing"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestRestoreWaitsForLogServersThatStartedEmptyAndWereKilled(t *testing.T) {
	t.Parallel()
	const emptyShardProblem = "shard 1 lacks record 1 of segment"
	c := testcluster.StartWithoutArchive(t)
	createFiles(t, c, "a", "first")
	c.Stop()
	copies, logServers := copyDisks(c.Nodes), c.ListNodes(cluster.LogServer)
	restoreDisks(c, copies)
	for _, node := range logServers {
		node.Wipe()
	}
	for range 3 {
		c.RestoreCopies()
		for _, node := range c.Nodes {
			node.Start()
		}
		failovertest.WaitForProblem(c, emptyShardProblem)
		c.KillAll()
	}
	for _, node := range logServers[:cluster.Quorum] { // a single copy may lack the record
		node.RestoreDisk(copies[node.Name])
	}
	startRestore(c)
	requireHistory(t, c, "first")
}
