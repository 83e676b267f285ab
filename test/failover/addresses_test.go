package failover

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// editClusterFile returns a function that undoes the edit.
func editClusterFile(t *testing.T, c *testcluster.Cluster, edit func(*clusterfile.File)) (undo func()) {
	path := filepath.Join(c.Directory, clusterfile.Name)
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := clusterfile.Load(path)
	require.NoError(t, err)
	edit(file)
	require.NoError(t, file.Save(path))
	return func() { require.NoError(t, os.WriteFile(path, original, 0o600)) }
}

// recreateCluster stops c, starts a new history at its addresses, and returns copies of the earlier disks by node name.
func recreateCluster(c *testcluster.Cluster) map[string]string {
	c.Stop()
	disks := map[string]string{}
	for _, node := range c.Nodes {
		disks[node.Name] = node.CopyDisk()
	}
	failovertest.BootstrapAgain(c, nil)
	c.Resume()
	return disks
}

// restartWithDisk returns a copy of the disk that node had.
func restartWithDisk(t *testing.T, c *testcluster.Cluster, node *testcluster.Node, disk string) string {
	node.Kill()
	previous := node.CopyDisk()
	node.RestoreDisk(disk)
	c.Run("cluster", "confirm-move", "--data-dir", node.DataDirectory)
	node.Start()
	failovertest.WaitForResponse(t, http.MethodGet, "http://"+node.Address+"/healthz", "", http.StatusOK, "")
	return previous
}

func TestSavesContinueWhileForeignNodesHaveTheAddressesOfMembers(t *testing.T) {
	t.Parallel()
	for name, clusterIDSuffix := range map[string]string{"another history": "", "another cluster": "-2"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.StartWithoutArchive(t, "--sequencers", "1")
			restoreForeignFile := editClusterFile(t, c, func(file *clusterfile.File) { file.ClusterID += clusterIDSuffix })
			restoreOwnFile := editClusterFile(t, c, func(*clusterfile.File) {})
			disks := recreateCluster(c)
			store := c.Dial()
			goAgent, gatewayAgent := failovertest.OpenAgent(t, store, "go"), failovertest.OpenHTTPAgent(t, c.Servers[0], "http")
			failovertest.CreateFile(t, goAgent, "before", "before")
			gatewayAgent.SaveAndRead(c.Servers[0])

			// With their sole sequencer, the foreign nodes are a cluster that has confirmed its history.
			swapDisks := func() {
				for _, node := range failovertest.GetNodes(c, "sequencer-1", "logserver-1", "indexer-1") {
					disks[node.Name] = restartWithDisk(t, c, node, disks[node.Name])
				}
			}
			restoreForeignFile()
			swapDisks()
			ctx, cancel := context.WithTimeout(t.Context(), failovertest.ExposureTime)
			defer cancel()
			_, err := store.OpenAgent(ctx, "during")
			require.Error(t, err)
			statusCode, body, err := failovertest.SendRequest(t, http.MethodPost, c.Servers[0]+"/v1/agents/during/open?timeout=2s", "")
			require.NoError(t, err)
			restoreOwnFile()
			swapDisks()

			failovertest.CreateFile(t, goAgent, "after", "after")
			gatewayAgent.SaveAndRead(c.Servers[0])
			require.Equal(t, http.StatusServiceUnavailable, statusCode, body)
		})
	}
}

func TestClientContinuesWhenItsHistoryReturns(t *testing.T) {
	t.Parallel()
	ctx, c := testcluster.NewContext(t), testcluster.StartWithoutArchive(t)
	store := c.Dial()
	openedBefore := failovertest.OpenAgent(t, store, "b")
	failovertest.CreateFile(t, failovertest.OpenAgent(t, store, "a"), "before", "before")
	failovertest.CreateFile(t, openedBefore, "b/before", "before")
	for _, server := range c.ListNodes(cluster.LogServer) {
		server.Kill()
	}
	inFlight, err := openedBefore.Submit(client.Change{Files: []client.Operation{client.Put("b/during", nil, client.Base{})}})
	require.NoError(t, err)
	disks := recreateCluster(c)
	_, err = store.OpenAgent(ctx, "a")
	require.ErrorIs(t, err, client.ErrHistoryMismatch)
	_, err = inFlight.WaitForOutcome(ctx)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.NoError(t, ctx.Err(), "the refusal ends the wait")
	c.Stop()
	for _, node := range c.Nodes {
		node.RestoreDisk(disks[node.Name])
	}
	c.ConfirmMove()
	c.Resume()
	var agent *client.Agent
	testcluster.WaitUntil(t, func() (err error) {
		agent, err = store.OpenAgent(ctx, "a")
		return err
	})
	failovertest.CreateFile(t, agent, "after", "after")
	failovertest.CreateFile(t, openedBefore, "b/after", "after")
	receipt, err := store.WaitForOutcome(ctx, "b", inFlight.Sequence())
	require.NoError(t, err)
	require.Equal(t, client.StatusApplied, receipt.Status)
}

func TestClientsFollowNodesToNewPorts(t *testing.T) {
	t.Parallel()
	for _, roles := range [][]cluster.Role{{cluster.Indexer}, {cluster.Indexer, cluster.LogServer, cluster.Sequencer}} {
		t.Run(fmt.Sprint(roles), func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t)
			reader, agent := c.Dial(), failovertest.OpenAgent(t, c.Dial(), "a")
			failovertest.CreateFile(t, agent, "before", "before")
			waitForLatestFile(t, reader, "before")
			editClusterFile(t, c, func(file *clusterfile.File) {
				for index, node := range file.Nodes {
					if slices.Contains(roles, node.Role) {
						listener, err := net.Listen("tcp", c.Host+":0")
						require.NoError(t, err)
						defer listener.Close()
						file.Nodes[index].Address = listener.Addr().String()
					}
				}
			})
			for _, node := range c.Nodes {
				node.Stop()
				node.Start()
			}
			failovertest.CreateFile(t, agent, "after", "after")
			waitForLatestFile(t, reader, "after")
		})
	}
}

func waitForLatestFile(t *testing.T, reader *client.Client, path string) {
	t.Helper()
	ctx := testcluster.NewContext(t)
	testcluster.WaitUntil(t, func() error {
		file, err := reader.ReadLatestFile(ctx, path)
		if err == nil && string(file.Content) != path {
			err = errors.New("the content of " + path + " is not its path")
		}
		return err
	})
}

func TestReaderLeavesIsolatedIndexersThatWereReplaced(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--resolvers", "2")
	// The reader connects before the proxies exist, so no partition affects it.
	reader, isolated := c.Dial(), c.ListNodes(cluster.Indexer)
	network := c.InterposeNetwork()
	failovertest.CreateFile(t, failovertest.OpenAgent(t, c.Dial(), "a"), "before", "before")
	waitForLatestFile(t, reader, "before")
	others := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *testcluster.Node) bool { return node.Role == cluster.Indexer })
	network.Partition(isolated, others)
	for _, node := range isolated {
		c.AddNode("new-"+node.Name, cluster.Indexer)
	}
	for _, node := range isolated {
		c.DrainNode(node)
	}
	failovertest.CreateFile(t, failovertest.OpenAgent(t, c.Dial(), "a"), "after", "after")
	waitForLatestFile(t, reader, "after")
}
