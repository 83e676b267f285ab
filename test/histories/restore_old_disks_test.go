package histories

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestRestoreOfAStoppedClusterPublishesItsDurableSaves(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	agent := failovertest.OpenHTTPAgent(t, c.Servers[0], "a")
	agent.SaveAndRead(c.Servers[0])
	for _, node := range c.Nodes { // no node remains that requests cuts
		if node.Role != cluster.Sequencer && node.Role != cluster.LogServer && node.Role != cluster.Gateway {
			node.Kill()
		}
	}
	body := fmt.Sprintf(`{"epoch":%d,"files":[{"op":"put","path":"durable","base_version":0,"content":"durable"}]}`, agent.Epoch)
	failovertest.WaitForResponse(t, http.MethodPut, c.Servers[0]+"/v1/agents/a/changes/2?wait=durable", body, http.StatusOK, `"durable"`)
	c.Stop()
	c.RestoreCopies()
	c.Resume()
	requireHistory(t, c, "a/1", "durable")
}

func TestDiskFromBetweenTwoRestoresIsRefused(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	createFiles(t, c, "a", "first")
	c.Stop()
	copies := copyDisks(c.Nodes)
	restoreDisks(c, copies)
	c.RestoreCopies()
	c.Resume()
	createFiles(t, c, "b", "lost-1", "lost-2")
	c.WaitUntilHealthy()
	c.Stop()
	oldDisk := c.GetNode("indexer-2").CopyDisk()
	restoreDisks(c, copies)
	c.RestoreCopies()
	c.Resume()
	createFiles(t, c, "b", "second")

	indexer := c.GetNode("indexer-2")
	indexer.Kill()
	indexer.RestoreDisk(oldDisk)
	indexer.Start()
	waitUntilRefused(t, indexer)
	indexer.Kill()
	arguments := []string{"cluster", "restore-copies", "--data-dir", indexer.DataDirectory, "--history", c.Dial().GetHistoryID()}
	require.Contains(t, c.Invoke(testcluster.Invocation{Arguments: arguments}).Stderr, "restores another")
	indexer.Wipe()
	indexer.Start()
	c.WaitUntilHealthy()
	c.GetNode("indexer-1").Kill()
	createFiles(t, c, "c", "third")
	requireHistory(t, c, "first", "second", "third")
}

func TestVoterWithDiscardedCommitsDoesNotBlockAFullStart(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	createFiles(t, c, "a", "first")
	c.Stop()
	copies := copyDisks(c.Nodes)
	c.Resume()
	for index := range 10 { // more commands than the restored history will have
		createFiles(t, c, "b", fmt.Sprint("lost-", index))
	}
	c.Stop()
	oldDisks := copyDisks(failovertest.GetNodes(c, "sequencer-3"))
	restoreDisks(c, copies)
	c.RestoreCopies()
	c.Resume()
	createFiles(t, c, "b", "second")
	c.WaitUntilHealthy()
	historyID := c.Dial().GetHistoryID()
	c.Stop()
	restoreDisks(c, oldDisks)
	c.RestoreCopies("--history", historyID)
	failovertest.StartNodes(c.Nodes)
	requireHistory(t, c, "first", "second")
	failovertest.OpenHTTPAgent(t, c.Servers[0], "c").SaveAndRead(c.Servers[0])
	requireRejoinedVoter(t, c, "sequencer-3")
}

// requireRejoinedVoter requires that the voter name has kept its discarded Raft state aside, and completes a quorum.
func requireRejoinedVoter(t *testing.T, c *testcluster.Cluster, name string) {
	t.Helper()
	c.WaitUntilHealthy()
	discarded, err := filepath.Glob(filepath.Join(c.GetNode(name).DataDirectory, "raft.discarded-*"))
	require.NoError(t, err)
	require.NotEmpty(t, discarded)
	c.GetNode("sequencer-1").Kill()
	createFiles(t, c, "d", "last")
}

func TestVoterWithDiscardedCommitsRejoinsARunningCluster(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	createFiles(t, c, "a", "first")
	c.Stop()
	copies := copyDisks(c.Nodes)
	for index := range 3 { // higher Raft terms and more commands than the restored history will have
		c.Resume()
		createFiles(t, c, "b", fmt.Sprint("lost-", index), fmt.Sprint("also-lost-", index))
		c.Stop()
	}
	voter := c.GetNode("sequencer-3")
	oldDisk := voter.CopyDisk()
	restoreDisks(c, copies)
	c.RestoreCopies()
	c.Resume()
	createFiles(t, c, "b", "second")
	voter.Kill()
	voter.RestoreDisk(oldDisk)
	c.Run("cluster", "restore-copies", "--data-dir", voter.DataDirectory, "--history", c.Dial().GetHistoryID())
	voter.Start()
	testcluster.WaitUntil(t, func() error {
		_, err := os.Stat(filepath.Join(voter.DataDirectory, "raft.discarded-00000001"))
		return err
	})
	failovertest.WaitForResponse(t, http.MethodGet, "http://"+voter.Address+"/readyz", "", http.StatusOK, "")
	requireRejoinedVoter(t, c, voter.Name)
	requireHistory(t, c, "first", "second", "last")
}

func TestMoveOfTheSoleVotersHostKeepsTheHistoryID(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t, "--sequencers", "1")
	createFiles(t, c, "a", "first")
	historyID := c.Dial().GetHistoryID()
	remaining := failovertest.GetNodes(c, "logserver-2", "logserver-3")
	moved := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *testcluster.Node) bool { return slices.Contains(remaining, node) })
	require.Greater(t, len(moved), len(remaining))
	for _, node := range moved {
		node.Stop()
	}
	restoreDisks(c, copyDisks(moved))
	c.Run("cluster", "confirm-move", "--data-dir", c.GetNode("sequencer-1").DataDirectory)
	failovertest.StartNodes(moved)
	failovertest.OpenHTTPAgent(t, c.Servers[0], "b") // succeeds once the gateway has the history ID of a serving leader
	requireHistory(t, c, "first")
	require.Equal(t, historyID, c.Dial().GetHistoryID())
}

func TestVoterOfAnAbandonedRestoreCostsNoPosition(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	createFiles(t, c, "a", "first")
	c.Stop()
	originals := copyDisks(c.Nodes)
	c.RestoreCopies()
	c.Resume()
	createFiles(t, c, "b", "abandoned")
	c.WaitUntilHealthy()
	c.Stop()
	voter := c.GetNode("sequencer-3")
	abandonedDisk := voter.CopyDisk()
	restoreDisks(c, originals)
	c.ConfirmMove()
	c.Resume()
	createFiles(t, c, "b", "second")

	voter.Kill()
	voter.RestoreDisk(abandonedDisk)
	voter.Start()
	waitUntilRefused(t, voter)
	createFiles(t, c, "c", "third")
	requireHistory(t, c, "first", "second", "third")
}
