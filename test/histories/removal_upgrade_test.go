package histories

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// The archive is a `cutlog dev` directory of 1a5332c, without the indexes. Agent a saved a/1, spares
// replaced sequencer-3 and logserver-3, and all nodes were killed while a's open segment named logserver-3.
func TestClusterWithRemovalsOfEarlierReleaseOpens(t *testing.T) {
	t.Parallel()
	c := testcluster.StartFromArchive(t, "testdata/removed-members-1a5332c.zip")
	c.WaitUntilHealthy()
	require.Len(t, c.ListNodes(cluster.Sequencer), 3)
	require.Len(t, c.ListNodes(cluster.LogServer), 3)
	agent := failovertest.OpenHTTPAgent(t, c.Servers[0], "a")
	require.EqualValues(t, 2, agent.NextSequence)
	agent.SaveAndRead(c.Servers[0])

	c.Run("node", "add", "logserver-5", "--role", "logserver", "--address", testcluster.PickLoopbackHost()+":7420")
	c.StartAddedNode("logserver-5", cluster.LogServer)
	testcluster.WaitUntil(t, func() error { return beginRemoval(t, c, "logserver-1") })
	c.WaitUntilHealthy()
	c.GetNode("logserver-2").Kill()
	c.GetNode("logserver-4").Kill()
	require.Equal(t, "a/1", c.Run("cat", "a/1"))
}
