package histories

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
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
	c := testcluster.Start(t)
	createFiles(t, c, "a", "first", "second", "third")
	c.Stop()
	copies, logServers := copyDisks(c.Nodes), c.ListNodes(cluster.LogServer)
	restoreDisks(c, copies)
	declareRestore(t, c)
	for _, server := range logServers {
		damageStoredRecord(t, server, "second")
	}
	for _, node := range c.Nodes {
		node.Start()
	}
	failovertest.WaitForProblem(c, "shard 1 has no intact copy of record 2")
	c.KillAll()
	for _, server := range logServers[:cluster.Quorum] { // a single copy may lack the record
		server.RestoreDisk(copies[server.Name])
	}
	declareRestore(t, c)
	c.Resume()
	requireHistory(t, c, "first", "second", "third")
}

func TestRestoreDropsThePositionsAfterLostContentOnlyAfterAnOverride(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	createFiles(t, c, "a", "first", "lost")
	var laterPaths []string
	for index := range 30 { // more cuts than the commands of the stop, which the log servers do not see
		laterPaths = append(laterPaths, fmt.Sprint("later", index))
	}
	createFiles(t, c, "b", laterPaths...)
	logServers := c.ListNodes(cluster.LogServer)
	for _, server := range logServers { // a node on a copy is ready only once it has seen the leader's commit point
		server.Stop()
		server.RestoreDisk(server.CopyDisk())
		server.Start()
	}
	c.WaitUntilHealthy()
	c.Stop()
	restoreDisks(c, copyDisks(c.Nodes))
	declareRestore(t, c)
	for _, server := range logServers {
		damageStoredRecord(t, server, "lost")
	}
	failovertest.StartNodes(c.Nodes)
	failovertest.WaitForProblem(c, "shard 1 lacks record 2 of segment")
	testcluster.WaitUntil(t, func() error { // an election repeats the survey, and its wait
		status := c.Invoke(testcluster.Invocation{Arguments: []string{"status"}})
		if match := regexp.MustCompile(`(sequencer-\d+) is not ready.*lacks record 2`).FindStringSubmatch(status.Stdout); match != nil {
			c.Invoke(testcluster.Invocation{Arguments: []string{"node", "override-gate", match[1], "--force"}})
		}
		if status.ExitCode != 0 {
			return fmt.Errorf("status: %s%s", status.Stdout, status.Stderr)
		}
		return nil
	})
	requireHistory(t, c, "first")
}
