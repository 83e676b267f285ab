package failover

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestOrderingContinuesBeforeTheSequencerWithAMovedPortRestarts(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	moved := c.GetNode("sequencer-3")
	host, _, err := net.SplitHostPort(moved.Address)
	require.NoError(t, err)
	editClusterFile(t, c, func(file *clusterfile.File) {
		for index := range file.Nodes {
			if file.Nodes[index].Name == moved.Name {
				file.Nodes[index].Address = net.JoinHostPort(host, "1")
			}
		}
	})
	for _, name := range []string{"sequencer-1", "sequencer-2"} {
		c.GetNode(name).Stop()
		c.GetNode(name).Start()
	}
	require.Equal(t, client.StatusApplied, openAndCreateFile(t, c.Dial(), "agent", "file").Status)
}
