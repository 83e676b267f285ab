package histories

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

const lossProblem = "the sequencers have lost commits"

// copyDisks returns the copies of stopped nodes, by name.
func copyDisks(nodes []*testcluster.Node) map[string]string {
	copies := map[string]string{}
	for _, node := range nodes {
		copies[node.Name] = node.CopyDisk()
	}
	return copies
}

func restoreDisks(c *testcluster.Cluster, copies map[string]string) {
	for name, path := range copies {
		c.GetNode(name).RestoreDisk(path)
	}
}

// startRestore runs `cluster restore-copies` on a stopped cluster, starts it, and runs the command that the status may print.
func startRestore(c *testcluster.Cluster) (lastPosition uint64, isNamed bool) {
	c.RestoreCopies()
	failovertest.StartNodes(c.Nodes)
	lastPosition, isNamed = c.FinishRestore()
	for _, node := range c.Nodes {
		node.Stop()
	}
	c.Resume()
	return lastPosition, isNamed
}

func createFiles(t *testing.T, c *testcluster.Cluster, agentName string, paths ...string) {
	t.Helper()
	store := c.Dial()
	defer store.Close()
	agent := failovertest.OpenAgent(t, store, agentName)
	for _, path := range paths {
		failovertest.CreateFile(t, agent, path, path)
	}
}

// requireHistory requires one applied change for each of expectedPaths, in that order.
func requireHistory(t *testing.T, c *testcluster.Cluster, expectedPaths ...string) {
	t.Helper()
	failovertest.WaitForResponse(t, http.MethodGet, c.Servers[0]+"/v1/head", "", http.StatusOK,
		fmt.Sprintf(`"position":%d,`, len(expectedPaths)))
	for index, path := range expectedPaths {
		url := fmt.Sprint(c.Servers[0], "/v1/files/", path, "?at=")
		require.Equal(t, path, failovertest.WaitForResponse(t, http.MethodGet, fmt.Sprint(url, index+1), "", http.StatusOK, ""))
		failovertest.WaitForResponse(t, http.MethodGet, fmt.Sprint(url, index), "", http.StatusNotFound, "not_found")
	}
}

func waitUntilEveryNodeRefuses(t *testing.T, c *testcluster.Cluster) {
	t.Helper()
	failovertest.WaitForProblem(c, lossProblem)
	for _, node := range c.Nodes {
		if node.Role != cluster.Sequencer {
			failovertest.WaitForResponse(t, http.MethodGet, "http://"+node.Address+"/readyz", "", http.StatusServiceUnavailable, lossProblem)
		}
	}
	failovertest.WaitForResponse(t, http.MethodGet, c.Servers[0]+"/v1/tree?at=1", "", http.StatusServiceUnavailable, lossProblem)
	failovertest.WaitForResponse(t, http.MethodPost, c.Servers[0]+"/v1/agents/late/open", "", http.StatusServiceUnavailable, lossProblem)
	testcluster.WaitUntil(t, func() error {
		if result := c.Invoke(testcluster.Invocation{Arguments: []string{"status"}}); !strings.Contains(result.Stdout, "has seen") {
			return fmt.Errorf("the status names no witness: %s%s", result.Stdout, result.Stderr)
		}
		return nil
	})
}

func TestRestoredCopyBeginsANewHistory(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	createFiles(t, c, "a", "first")
	c.Run("tag", "kept")
	c.Stop()
	copies := copyDisks(c.Nodes)
	c.Resume()
	for _, path := range []string{"second", "third"} {
		oldStore := c.Dial()
		oldAgent := failovertest.OpenHTTPAgent(t, c.Servers[0], "a")
		createFiles(t, c, "b", "lost")
		c.Stop()
		restoreDisks(c, copies)
		drawnID := c.RestoreCopies()
		c.Resume()
		require.Equal(t, drawnID, c.Dial().GetHistoryID())
		createFiles(t, c, "b", path)
		requireHistory(t, c, "first", path)
		require.Contains(t, c.Run("tag"), "kept")

		_, err := oldStore.ReadFile(testcluster.NewContext(t), "first")
		require.ErrorIs(t, err, client.ErrHistoryMismatch)
		body := fmt.Sprintf(`{"epoch":%d,"files":[{"op":"put","path":%q,"base_version":2,"content":"stale"}]}`, oldAgent.Epoch, path)
		failovertest.WaitForResponse(t, http.MethodPut, c.Servers[0]+"/v1/agents/a/changes/2", body, http.StatusConflict, "fenced")
	}

	c.WaitUntilHealthy()
	historyID := c.Dial().GetHistoryID()
	c.Stop()
	c.Resume()
	require.Equal(t, historyID, c.Dial().GetHistoryID(), "a restart keeps the restored history")
}

func TestCopiesOfDifferentMomentsRestoreACommonPrefix(t *testing.T) {
	t.Parallel()
	for _, earlierRole := range []cluster.Role{cluster.LogServer, cluster.Sequencer} {
		t.Run(string(earlierRole), func(t *testing.T) {
			t.Parallel()
			c := testcluster.StartWithoutArchive(t)
			agent := failovertest.OpenAgent(t, c.Dial(), "a")
			failovertest.CreateFile(t, agent, "first", "first")
			for _, node := range c.ListNodes(earlierRole) {
				node.Pause()
			}
			earlierCopies := copyDisks(c.ListNodes(earlierRole))
			for _, node := range c.ListNodes(earlierRole) {
				node.Resume()
			}
			failovertest.CreateFile(t, agent, "lost", "lost")
			createFiles(t, c, "a", "lost-in-later-segment")
			createFiles(t, c, "b", "lost-of-new-agent")
			c.Run("tag", "lost")
			c.Stop()
			restoreDisks(c, copyDisks(c.Nodes))
			restoreDisks(c, earlierCopies)
			lastPosition, isNamed := startRestore(c)
			require.True(t, isNamed)
			require.EqualValues(t, 1, lastPosition)
			createFiles(t, c, "a", "second")
			createFiles(t, c, "b", "third")
			requireHistory(t, c, "first", "second", "third")
			require.NotContains(t, c.Run("tag"), "lost")
			c.WaitUntilHealthy()
		})
	}
}

func TestNodesThatMissedARestoreAreRefusedUntilTheyGetItsID(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	createFiles(t, c, "a", "first")
	c.Stop()
	copies := copyDisks(c.Nodes)
	c.Resume()
	createFiles(t, c, "b", "lost-1", "lost-2", "lost-3")
	c.Stop()
	lateNodes := failovertest.GetNodes(c, "indexer-2", "logserver-3")
	lateCopies := copyDisks(lateNodes)
	restoreDisks(c, copies)
	historyID := c.RestoreCopies()
	c.Resume()
	createFiles(t, c, "b", "second")
	for _, node := range lateNodes {
		node.Kill()
	}
	restoreDisks(c, lateCopies)
	failovertest.StartNodes(lateNodes)
	for _, node := range lateNodes {
		waitUntilRefused(t, node)
		node.Kill()
		c.Run("cluster", "restore-copies", "--data-dir", node.DataDirectory, "--history", historyID)
		node.Start()
	}
	c.WaitUntilHealthy()
	c.GetNode("indexer-1").Kill()
	c.GetNode("logserver-1").Kill()
	createFiles(t, c, "c", "third")
	requireHistory(t, c, "first", "second", "third")
}

func waitUntilRefused(t *testing.T, node *testcluster.Node) {
	t.Helper()
	failovertest.WaitForResponse(t, http.MethodGet, "http://"+node.Address+"/readyz", "", http.StatusServiceUnavailable,
		"the other members hold another")
}

func TestRestoreKeepsTokensAndLaterRevocations(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t, "--tls")
	createToken := func() string { return strings.TrimSpace(c.Run("token", "create", "--role", "reader")) }
	valid, revoked := createToken(), createToken()
	c.Stop()
	copies := copyDisks(c.Nodes)
	c.Resume()
	c.Run("token", "revoke", strings.Split(revoked, ":")[1])
	c.Stop()
	restoreDisks(c, copies)
	c.RestoreCopies()
	c.Resume()

	// The view has adopted the record, for the hosts that lack it.
	c.Stop()
	require.NoError(t, os.RemoveAll(filepath.Join(c.Directory, "revoked-tokens-v1")))
	c.Resume()
	readHead := func(token string) testcluster.Result {
		return c.Invoke(testcluster.Invocation{Arguments: []string{"head", "--timeout", "2m"}, Environment: []string{"CUTLOG_TOKEN=" + token}})
	}
	require.Zero(t, readHead(valid).ExitCode)
	require.Contains(t, readHead(revoked).Stderr, "is revoked")
}

func TestUndeclaredSnapshotRestoreKeepsTheHistoryID(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	c.Stop()
	copies, linkDirectory := copyDisks(c.Nodes), t.TempDir()
	for _, node := range c.Nodes { // a hard link keeps the file's identity, as a snapshot of the volume does
		require.NoError(t, os.Link(filepath.Join(node.DataDirectory, "node.witness"), filepath.Join(linkDirectory, node.Name)))
	}
	c.Resume()
	createFiles(t, c, "a", "lost")
	historyID := c.Dial().GetHistoryID()
	c.Stop()
	restoreDisks(c, copies)
	for _, node := range c.Nodes {
		require.NoError(t, os.Rename(filepath.Join(linkDirectory, node.Name), filepath.Join(node.DataDirectory, "node.witness")))
	}
	c.Resume()
	require.Equal(t, historyID, c.Dial().GetHistoryID(), "no disk records the lost position")
	require.Equal(t, "0\n", c.Run("head"))
}

func TestMovedDirectoriesKeepTheHistory(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	createFiles(t, c, "a", "first")
	historyID := c.Dial().GetHistoryID()
	c.WaitUntilHealthy()
	c.Stop()
	restoreDisks(c, copyDisks(failovertest.GetNodes(c, "sequencer-1", "logserver-1", "gateway-1"))) // a minority needs no command
	c.Resume()
	createFiles(t, c, "a", "second")

	c.Stop()
	restoreDisks(c, copyDisks(c.Nodes))
	c.ConfirmMove()
	c.Resume()
	requireHistory(t, c, "first", "second")
	require.Equal(t, historyID, c.Dial().GetHistoryID())
}

func TestSoleVoterOnAnOldDiskStopsTheClusterUntilARestore(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t, "--sequencers", "1")
	createFiles(t, c, "a", "first")
	historyID, voter := c.Dial().GetHistoryID(), c.GetNode("sequencer-1")
	voter.Kill()
	oldDisk := voter.CopyDisk()
	voter.Start()
	createFiles(t, c, "b", "lost")

	// Only the Raft state goes back, so the node cannot tell that it is a copy.
	voter.Kill()
	require.NoError(t, os.RemoveAll(filepath.Join(voter.DataDirectory, "raft")))
	overlayDirectory(t, filepath.Join(oldDisk, "raft"), filepath.Join(voter.DataDirectory, "raft"))
	voter.Start()
	waitUntilEveryNodeRefuses(t, c)

	c.Stop()
	for _, node := range c.ListNodes(cluster.Indexer) {
		node.Wipe()
	}
	failovertest.StartNodes(c.Nodes)
	waitUntilEveryNodeRefuses(t, c)

	c.KillAll()
	lastPosition, isNamed := startRestore(c)
	require.True(t, isNamed)
	require.EqualValues(t, 1, lastPosition)
	createFiles(t, c, "c", "second")
	requireHistory(t, c, "first", "second")
	require.NotEqual(t, historyID, c.Dial().GetHistoryID())
}

const frameMagic, frameHeaderBytes = "cRft", 21

func countFrames(t *testing.T, directory string) (frameCount int) {
	paths, err := filepath.Glob(filepath.Join(directory, "raft", "log-*"))
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		frameCount += bytes.Count(data, []byte(frameMagic))
	}
	return frameCount
}

func flipBitInLastFrame(t *testing.T, voter *testcluster.Node) {
	paths, err := filepath.Glob(filepath.Join(voter.DataDirectory, "raft", "log-*"))
	require.NoError(t, err)
	for _, path := range slices.Backward(paths) {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		if offset := bytes.LastIndex(data, []byte(frameMagic)); offset >= 0 {
			data[offset+frameHeaderBytes] ^= 1
			require.NoError(t, os.WriteFile(path, data, 0o600))
			break
		}
	}
}

func TestSoleVoterThatLosesItsLastCutInAFullStopReassignsNoPosition(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"flipped bit", "old disk"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			c := testcluster.StartWithoutArchive(t, "--sequencers", "1")
			voter, agent, oldDisk := c.GetNode("sequencer-1"), failovertest.OpenHTTPAgent(t, c.Servers[0], "a"), ""
			testcluster.WaitUntil(t, func() error { // a roll may add frames
				voter.Pause()
				oldDisk = voter.CopyDisk()
				voter.Resume()
				agent.SaveAndRead(c.Servers[0])
				voter.Pause()
				if addedCount := countFrames(t, voter.DataDirectory) - countFrames(t, oldDisk); addedCount != 1 {
					voter.Resume()
					return fmt.Errorf("the save added %d frames, expected only its cut", addedCount)
				}
				return nil
			})
			voter.Kill()
			c.Stop()
			if fault == "old disk" {
				voter.RestoreDisk(oldDisk)
				c.ConfirmMove()
			} else {
				flipBitInLastFrame(t, voter)
			}
			failovertest.StartNodes(c.Nodes)
			waitUntilEveryNodeRefuses(t, c)
		})
	}
}

func TestSoleVoterWithAFlippedBitInItsLastFrameStopsTheCluster(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t, "--sequencers", "1")
	c.WaitUntilHealthy()
	// No agent is open, so this view is the last commit. A save's cut could be followed by a roll.
	c.Run("node", "add", "gateway-9", "--role", "gateway", "--address", c.Host+":9")
	failovertest.WaitForResponse(t, http.MethodGet, c.Servers[0]+"/v1/cluster", "", http.StatusOK, "gateway-9")
	voter := c.GetNode("sequencer-1")
	voter.Kill()
	flipBitInLastFrame(t, voter)
	voter.Start()
	waitUntilEveryNodeRefuses(t, c)

	// The other nodes have a newer view than the voter.
	c.Stop()
	c.RestoreCopies()
	failovertest.StartNodes(c.Nodes)
	c.FinishRestore()
	failovertest.OpenHTTPAgent(t, c.Servers[0], "a").SaveAndRead(c.Servers[0])
	require.NotContains(t, failovertest.WaitForResponse(t, http.MethodGet, c.Servers[0]+"/v1/cluster", "", http.StatusOK, ""), "gateway-9")
}

func TestOverrideOnALaggingVoterStopsTheClusterUntilTheCurrentDiskReturns(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	current, emptied, lagging := c.GetNode("sequencer-1"), c.GetNode("sequencer-2"), c.GetNode("sequencer-3")
	overrideGate := func(voter *testcluster.Node) {
		testcluster.WaitUntil(t, func() error {
			result := c.Invoke(testcluster.Invocation{Arguments: []string{"node", "override-gate", voter.Name, "--force"}})
			if result.ExitCode != 0 {
				return fmt.Errorf("override-gate: %s", result.Stderr)
			}
			return nil
		})
	}
	createFiles(t, c, "a", "first")
	lagging.Kill()
	createFiles(t, c, "b", "second")
	current.Kill()
	emptied.Kill()
	emptied.Wipe()
	failovertest.StartNodes([]*testcluster.Node{emptied, lagging})
	overrideGate(lagging)
	waitUntilEveryNodeRefuses(t, c)

	current.Start()
	waitUntilEveryNodeRefuses(t, c)
	for _, voter := range []*testcluster.Node{emptied, lagging} {
		voter.Kill()
		voter.Wipe()
	}
	failovertest.StartNodes([]*testcluster.Node{emptied, lagging})
	overrideGate(current)
	c.WaitUntilHealthy()
	createFiles(t, c, "c", "third")
	requireHistory(t, c, "first", "second", "third")
}

func TestVotersOnCopiesAreRefusedWithCommandsThatSucceed(t *testing.T) {
	t.Parallel()
	for command, keepsHistoryID := range map[string]bool{"restore-copies": false, "confirm-move": true} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			c := testcluster.StartWithoutArchive(t)
			createFiles(t, c, "a", "first")
			historyID := c.Dial().GetHistoryID()
			c.WaitUntilHealthy()
			c.Stop()
			restoreDisks(c, copyDisks(failovertest.GetNodes(c, "sequencer-1", "sequencer-2")))
			refusal := c.Invoke(testcluster.Invocation{Arguments: []string{"dev", "--data-dir", c.Directory, "--listen", c.Host + ":0"}})
			require.NotZero(t, refusal.ExitCode)
			require.Contains(t, refusal.Stderr, fmt.Sprintf("`cutlog cluster %s --data-dir %q`", command, c.Directory))

			failovertest.StartNodes(c.Nodes)
			failovertest.WaitForProblem(c, "`cutlog cluster "+command+"`")
			statusCode, body, err := failovertest.SendRequest(t, http.MethodPost, c.Servers[0]+"/v1/agents/b/open?timeout=1s", "")
			require.NoError(t, err)
			require.Equal(t, http.StatusServiceUnavailable, statusCode, body)
			arguments := []string{"cluster", command, "--data-dir", c.Directory}
			require.Contains(t, c.Invoke(testcluster.Invocation{Arguments: arguments}).Stderr, "stop every node first")
			for _, node := range c.Nodes {
				node.Stop()
			}
			c.Run(arguments...)
			c.Resume()
			createFiles(t, c, "c", "second")
			requireHistory(t, c, "first", "second")
			require.Equal(t, keepsHistoryID, historyID == c.Dial().GetHistoryID())
		})
	}
}
