package failover

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestGoFollowerFailsWhileOtherNodesCanPublish(t *testing.T) {
	t.Parallel()
	for _, reachesLogServers := range []bool{false, true} {
		t.Run(fmt.Sprintf("reachesLogServers=%t", reachesLogServers), func(t *testing.T) {
			t.Parallel()
			c, ctx := testcluster.Start(t, "--sequencers", "1"), testcluster.NewContext(t)
			network := c.InterposeNetwork()
			config := c.GetConfig()
			config.StreamTimeout = 3 * time.Second
			store, err := client.Dial(ctx, config)
			require.NoError(t, err)
			defer store.Close()
			isolated := []*testcluster.Node{c.GetNode("gateway-1"), c.GetNode("indexer-1")}
			network.Partition(isolated, slices.DeleteFunc(slices.Clone(c.Nodes), func(node *testcluster.Node) bool {
				return slices.Contains(isolated, node) || reachesLogServers && slices.Contains(c.ListNodes(cluster.LogServer), node)
			}))
			for _, err = range store.FollowHistory(ctx, client.HistoryFilter{From: 1}) {
				if err != nil {
					break
				}
			}
			require.ErrorIs(t, err, client.ErrUnavailable)
			require.NoError(t, ctx.Err(), "StreamTimeout must end the follow before its context does")
		})
	}
}
