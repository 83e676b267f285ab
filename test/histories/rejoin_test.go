package histories

import (
	"net/http"
	"slices"
	"testing"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestEmptiedSequencerRejoinsAfterItsPeersWereReplaced(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	failovertest.ReplaceNodes(c, c.ListNodes(cluster.Sequencer)[1:]...)
	failovertest.RestartEmpty(c, "sequencer-1")
	c.GetNode("new-sequencer-2").Kill()
	failovertest.OpenHTTPAgent(t, c.Servers[0], "a").SaveAndRead(c.Servers[0])
}

func TestEmptiedNodesRejoinAfterAllSequencersWereReplaced(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t, "--aggregators", "2")
	agent, rolledBack := failovertest.OpenHTTPAgent(t, c.Servers[0], "a"), c.GetNode("indexer-2")
	agent.SaveAndRead(c.Servers[0])
	rolledBack.Stop()
	oldDisk := rolledBack.CopyDisk()
	rolledBack.Start()
	failovertest.ReplaceNodes(c, c.ListNodes(cluster.Sequencer)...)

	rolledBack.Kill()
	rolledBack.RestoreDisk(oldDisk)
	rolledBack.Start()
	failovertest.RestartEmpty(c, "gateway-1", "logserver-1", "aggregator-1", "indexer-1", "new-sequencer-1")
	agent.SaveAndRead(c.Servers[0])
}

func TestEmptiedNodeRejoinsAfterEveryNodeOfClusterFileIsGone(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t, "--aggregators", "0", "--indexers", "1")
	failovertest.ReplaceNodes(c, slices.Concat(c.ListNodes(cluster.Sequencer), c.ListNodes(cluster.Indexer),
		c.ListNodes(cluster.LogServer))...)
	c.AddNode("gateway-2", cluster.Gateway).Kill()
	c.GetNode("gateway-1").Kill()
	emptied := c.GetNode("gateway-2")
	emptied.Wipe()
	emptied.Start()
	failovertest.OpenHTTPAgent(t, "http://"+emptied.Address, "a").SaveAndRead("http://" + emptied.Address)
}

func TestNodeIsNotReadyBeforeItHasJoined(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t, "--aggregators", "2")
	c.KillAll()
	for _, name := range []string{"gateway-1", "logserver-1", "aggregator-1", "indexer-1", "sequencer-1"} {
		node := c.GetNode(name)
		node.Wipe()
		node.Start()
		failovertest.WaitForResponse(t, http.MethodGet, "http://"+node.Address+"/readyz", "", http.StatusServiceUnavailable, "not ready")
	}
}
