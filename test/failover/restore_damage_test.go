package failover

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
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
	waitForProblem(c, "shard 1 has no intact copy of record 2")
	c.KillAll()
	for _, server := range logServers[:cluster.Quorum] { // a single copy may lack the record
		server.RestoreDisk(copies[server.Name])
	}
	declareRestore(t, c)
	c.Resume()
	requireHistory(t, c, "first", "second", "third")
}

func TestKnownIssueRestoreDropsThePositionsAfterLostContent(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	createFiles(t, c, "a", "first", "lost")
	createFiles(t, c, "b", "later")
	c.Stop()
	restoreDisks(c, copyDisks(c.Nodes))
	declareRestore(t, c)
	for _, server := range c.ListNodes(cluster.LogServer) {
		damageStoredRecord(t, server, "lost")
	}
	startNodes(c.Nodes)
	var head client.Head
	waitsForOverride := false
	testcluster.WaitUntil(t, func() error {
		status := c.Invoke(testcluster.Invocation{Arguments: []string{"status"}})
		if waitsForOverride = strings.Contains(status.Stdout, "delete every position"); waitsForOverride {
			return nil
		} else if status.ExitCode != 0 {
			return fmt.Errorf("status: %s%s", status.Stdout, status.Stderr)
		}
		return json.Unmarshal([]byte(c.Run("head", "--json")), &head)
	})
	knownissue.ExpectFailure(t, waitsForOverride || head.Position == 3, "the restore keeps position 3, or waits for an override", head)
}
