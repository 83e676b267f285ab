package histories

import (
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// addKnownVoter starts an added sequencer only when no running node has a view without it, in which a majority is smaller.
func addKnownVoter(t *testing.T, c *testcluster.Cluster, name string) *testcluster.Node {
	listener, err := net.Listen("tcp", c.Host+":0")
	require.NoError(t, err)
	c.Run("node", "add", name, "--role", "sequencer", "--address", listener.Addr().String())
	for _, node := range c.Nodes {
		if node.PID != 0 {
			failovertest.WaitForResponse(t, http.MethodGet, "http://"+node.Address+"/v1/cluster", "", http.StatusOK, name)
		}
	}
	require.NoError(t, listener.Close())
	added := c.StartAddedNode(name, cluster.Sequencer)
	added.Address = listener.Addr().String()
	return added
}

func TestSoleVoterGetsASecond(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t, "--sequencers", "1")
	added := addKnownVoter(t, c, "sequencer-2")
	failovertest.WaitForResponse(t, http.MethodGet, "http://"+added.Address+"/readyz", "", http.StatusOK, "")
	failovertest.OpenHTTPAgent(t, c.Servers[0], "a").SaveAndRead(c.Servers[0])
}

func TestVoterIsAddedWhileAnotherIsDead(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	c.GetNode("sequencer-1").Kill()
	for _, added := range []*testcluster.Node{addKnownVoter(t, c, "sequencer-4"), c.AddNode("gateway-2", cluster.Gateway)} {
		failovertest.WaitForResponse(t, http.MethodGet, "http://"+added.Address+"/readyz", "", http.StatusOK, "")
	}
	failovertest.OpenHTTPAgent(t, c.Servers[0], "a").SaveAndRead(c.Servers[0])
}
