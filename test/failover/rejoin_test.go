package failover

import (
	"net/http"
	"slices"
	"testing"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func replaceNodes(c *testcluster.Cluster, nodes ...*testcluster.Node) {
	for _, node := range nodes {
		c.AddNode("new-"+node.Name, node.Role)
		c.WaitUntilHealthy()
		c.RemoveNode(node)
		c.WaitUntilHealthy()
	}
}

func restartEmpty(c *testcluster.Cluster, names ...string) {
	for _, name := range names {
		c.GetNode(name).Kill()
		c.GetNode(name).Wipe()
	}
	for _, name := range names {
		c.GetNode(name).Start()
	}
	c.WaitUntilHealthy()
}

func TestEmptiedSequencerRejoinsAfterItsPeersWereReplaced(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	replaceNodes(c, c.ListNodes(cluster.Sequencer)[1:]...)
	restartEmpty(c, "sequencer-1")
	c.GetNode("new-sequencer-2").Kill()
	openHTTPAgent(t, c.Servers[0], "a").saveAndRead(c.Servers[0])
}

func TestEmptiedNodesRejoinAfterAllSequencersWereReplaced(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--aggregators", "2")
	agent, rolledBack := openHTTPAgent(t, c.Servers[0], "a"), c.GetNode("indexer-2")
	agent.saveAndRead(c.Servers[0])
	rolledBack.Stop()
	oldDisk := rolledBack.CopyDisk()
	rolledBack.Start()
	replaceNodes(c, c.ListNodes(cluster.Sequencer)...)

	rolledBack.Kill()
	rolledBack.RestoreDisk(oldDisk)
	rolledBack.Start()
	restartEmpty(c, "gateway-1", "logserver-1", "aggregator-1", "indexer-1", "new-sequencer-1")
	agent.saveAndRead(c.Servers[0])
}

func TestEmptiedNodeRejoinsAfterEveryNodeOfClusterFileIsGone(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--aggregators", "0", "--indexers", "1")
	replaceNodes(c, slices.Concat(c.ListNodes(cluster.Sequencer), c.ListNodes(cluster.Indexer), c.ListNodes(cluster.LogServer))...)
	c.AddNode("gateway-2", cluster.Gateway).Kill()
	c.GetNode("gateway-1").Kill()
	emptied := c.GetNode("gateway-2")
	emptied.Wipe()
	emptied.Start()
	openHTTPAgent(t, "http://"+emptied.Address, "a").saveAndRead("http://" + emptied.Address)
}

func TestNodeIsNotReadyBeforeItHasJoined(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--aggregators", "2")
	c.KillAll()
	for _, name := range []string{"gateway-1", "logserver-1", "aggregator-1", "indexer-1", "sequencer-1"} {
		node := c.GetNode(name)
		node.Wipe()
		node.Start()
		waitForResponse(t, http.MethodGet, "http://"+node.Address+"/readyz", "", http.StatusServiceUnavailable, "not ready")
	}
}
