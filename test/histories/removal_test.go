package histories

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// beginRemoval does not wait for the drain.
func beginRemoval(t *testing.T, c *testcluster.Cluster, name string) error {
	_, err := control.NewClient(c.Connect(c.Token)).RemoveNode(testcluster.NewContext(t), name)
	return err
}

func restartWithEmptyDisk(node *testcluster.Node) {
	node.Kill()
	node.Wipe()
	node.Start()
}

func TestSaveThatLeavingServerAcknowledgedSurvivesDiskLoss(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t, "--gateways", "1", "--spare-log-servers", "1")
	network, server, gateway := c.InterposeNetwork(), c.Servers[0], c.GetNode("gateway-1")
	wiped, lagging, leaving := c.GetNode("logserver-1"), c.GetNode("logserver-2"), c.GetNode("logserver-3")
	// A server whose heartbeat is late at the open never acknowledges the segment. The status lists that as a problem.
	var agent *failovertest.HTTPAgent
	testcluster.WaitUntil(t, func() error {
		agent = failovertest.OpenHTTPAgent(t, server, "a")
		return c.CheckHealth()
	})

	// No seal arrives, and no record is copied or cut. Heartbeats continue.
	network.BlockDials(slices.Concat(c.ListNodes(cluster.Sequencer), c.ListNodes(cluster.LogServer)), c.ListNodes(cluster.LogServer))
	network.Partition([]*testcluster.Node{leaving}, slices.DeleteFunc(slices.Clone(c.Nodes), func(node *testcluster.Node) bool {
		return node == gateway
	}))
	testcluster.WaitUntil(t, func() error { return beginRemoval(t, c, leaving.Name) })
	// Otherwise a slow acknowledgement makes the gateway roll to a segment that the leaving server does not hold.
	network.Partition([]*testcluster.Node{gateway}, c.ListNodes(cluster.Sequencer))
	lagging.Kill()
	body := fmt.Sprintf(`{"epoch":%d,"files":[{"op":"put","path":"file","base_version":0,"content":"acknowledged"}]}`, agent.Epoch)
	failovertest.WaitForResponse(t, http.MethodPut, server+"/v1/agents/a/changes/1?wait=durable", body, http.StatusOK, `"durable"`)
	gateway.Kill()
	restartWithEmptyDisk(wiped)

	leaving.Pause()
	network.Heal()
	lagging.Start()
	gateway.Start()
	failovertest.WaitForResponse(t, http.MethodPost, server+"/v1/agents/a/open?timeout=2s", "", http.StatusServiceUnavailable,
		"log servers: logserver-3")
	leaving.Resume()
	require.EqualValues(t, 2, failovertest.OpenHTTPAgent(t, server, "a").NextSequence)
	c.WaitUntilHealthy()
	failovertest.WaitForResponse(t, http.MethodGet, server+"/v1/files/file", "", http.StatusOK, "acknowledged")
}

func TestOnlyCopySurvivesRemovalThatOldHealthAdmits(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t, "--spare-log-servers", "1")
	network, logServers, leaving := c.InterposeNetwork(), c.ListNodes(cluster.LogServer), c.GetNode("logserver-3")
	require.Zero(t, c.Invoke(testcluster.Invocation{Arguments: []string{"put", "a/1"}, Stdin: "a/1"}).ExitCode)
	c.WaitUntilHealthy()
	// Heartbeats continue and admit the removal, but no record is copied and no proof is requested before the disks are lost.
	network.BlockDials(slices.Concat(c.ListNodes(cluster.Sequencer), logServers), logServers)
	testcluster.WaitUntil(t, func() error { return beginRemoval(t, c, leaving.Name) })
	for _, node := range logServers {
		node.Kill()
	}
	network.Heal()
	for _, node := range logServers {
		if node != leaving {
			restartWithEmptyDisk(node)
		}
	}
	c.WaitForStatus(func(status *cluster.Status) error {
		require.True(t, slices.ContainsFunc(status.Nodes, func(node cluster.NodeStatus) bool { return node.Name == leaving.Name }),
			"the server with the only copy was removed")
		if !strings.Contains(strings.Join(status.Problems, "\n"), "logserver-4 to copy 1 records") {
			return fmt.Errorf("problems are %q, expected a drain that waits for the record", status.Problems)
		}
		return nil
	})
	leaving.Start()
	c.WaitUntilHealthy()
	require.Equal(t, "a/1", c.Run("cat", "a/1"))
}

func TestNoProblemsAfterRestartMeansAnotherFailureIsTolerated(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	server := c.Servers[0]
	failovertest.OpenHTTPAgent(t, server, "idle").SaveAndRead(server)
	c.GetNode("logserver-1").Stop()
	c.GetNode("logserver-1").Start()
	c.WaitUntilHealthy()
	c.GetNode("logserver-2").Kill()
	failovertest.OpenHTTPAgent(t, server, "idle").SaveAndRead(server)
}

func TestRemoveCommandReportsWhatItWaitsFor(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t, "--spare-log-servers", "1")
	network := c.InterposeNetwork()
	failovertest.OpenHTTPAgent(t, c.Servers[0], "a").SaveAndRead(c.Servers[0])
	network.Partition([]*testcluster.Node{c.GetNode("logserver-4")}, c.ListNodes(cluster.LogServer))
	testcluster.WaitUntil(t, func() error { return beginRemoval(t, c, "logserver-3") })
	const expectedWait = "logserver-4 to copy 1 records of 1 segments"
	failovertest.WaitForProblem(c, "logserver-3 is draining: its removal waits for "+expectedWait)

	require.Contains(t, c.Run("node", "remove", "logserver-3", "--no-wait"), "logserver-3 is draining")
	result := c.Invoke(testcluster.Invocation{Arguments: []string{"node", "remove", "logserver-3", "--progress-timeout", "2s"}})
	require.Equal(t, 1, result.ExitCode)
	require.Empty(t, result.Stdout)
	require.Contains(t, result.Stderr, expectedWait)

	network.Heal()
	c.WaitUntilHealthy()
	require.ErrorContains(t, beginRemoval(t, c, "logserver-3"), "already removed")
	require.Equal(t, "removed logserver-3\n", c.Run("node", "remove", "logserver-3"))
	require.Equal(t, 1, c.Invoke(testcluster.Invocation{Arguments: []string{"node", "remove", "logserver-9"}}).ExitCode)
}

func TestStatusExitCodeFollowsProblems(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	var result testcluster.Result
	testcluster.WaitUntil(t, func() error {
		if result = c.Invoke(testcluster.Invocation{Arguments: []string{"status", "--json"}}); result.ExitCode != 0 {
			return fmt.Errorf("status failed: %+v", result)
		}
		return nil
	})
	require.Contains(t, result.Stdout, `"problems":[]`)

	c.GetNode("logserver-1").Kill()
	failovertest.WaitForProblem(c, "logserver-1 is down")
	for _, arguments := range [][]string{{"status"}, {"status", "--json"}} {
		result = c.Invoke(testcluster.Invocation{Arguments: arguments})
		require.Equal(t, 1, result.ExitCode)
		require.Contains(t, result.Stdout, "logserver-1 is down")
	}
}
