package histories

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// damageStoredRecord flips a bit in the record that contains marker, if the stopped log server has it.
func damageStoredRecord(t *testing.T, server *testcluster.Node, marker string) {
	paths, err := filepath.Glob(filepath.Join(server.DataDirectory, "log", "*.log"))
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		if offset := bytes.Index(data, []byte(marker)); offset >= 0 {
			data[offset] ^= 1
			require.NoError(t, os.WriteFile(path, data, 0o600))
		}
	}
}

func TestRestoreWaitsForAnIntactCopyOfADamagedRecord(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	createFiles(t, c, "a", "first", "second", "third")
	c.Stop()
	copies, logServers := copyDisks(c.Nodes), c.ListNodes(cluster.LogServer)
	restoreDisks(c, copies)
	historyID := c.RestoreCopies()
	for _, server := range logServers {
		damageStoredRecord(t, server, "second")
	}
	failovertest.StartNodes(c.Nodes)
	failovertest.WaitForProblem(c, "shard 1 lacks record 2 of segment")
	for _, node := range c.Nodes {
		node.Stop()
	}
	for _, server := range logServers[:cluster.Quorum] { // a single copy may lack the record
		server.RestoreDisk(copies[server.Name])
	}
	require.Equal(t, historyID, c.RestoreCopies(), "a pending restore keeps its ID")
	c.Resume()
	requireHistory(t, c, "first", "second", "third")
}

func TestRestoreDropsThePositionsAfterLostContentOnlyAfterTheCommand(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	createFiles(t, c, "a", "first", "lost")
	createFiles(t, c, "b", "later")
	for _, server := range c.ListNodes(cluster.LogServer) {
		server.Stop()
		damageStoredRecord(t, server, "lost")
	}
	for index := range 3 { // commits that the log servers' copies have not seen
		c.Run("tag", fmt.Sprint("unseen", index), "--at", "1")
	}
	c.Stop()
	restoreDisks(c, copyDisks(c.Nodes))
	c.RestoreCopies()
	failovertest.StartNodes(c.Nodes)
	failovertest.WaitForProblem(c, "the restore can keep the positions through 1, of the 3")
	refusal := c.Invoke(testcluster.Invocation{Arguments: []string{"cluster", "finish-restore", "--last-position", "3"}})
	require.NotZero(t, refusal.ExitCode)
	lastPosition, isNamed := c.FinishRestore()
	require.True(t, isNamed)
	require.EqualValues(t, 1, lastPosition)
	requireHistory(t, c, "first")
}
