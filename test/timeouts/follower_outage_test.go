package timeouts

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// startFollower returns a channel that receives nil for the first change, or the error that ends the follow.
func startFollower(t *testing.T, c *testcluster.Cluster, streamTimeout time.Duration) <-chan error {
	ctx, config := testcluster.NewContext(t), c.GetConfig()
	config.StreamTimeout = streamTimeout
	store, err := client.Dial(ctx, config)
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	result := make(chan error, 1)
	go func() {
		for event, err := range store.FollowHistory(ctx, client.HistoryFilter{From: 1}) {
			if err != nil || event.Change != nil {
				result <- err
				return
			}
		}
	}()
	return result
}

// waitForLogServers waits until each log server's response to GetView matches.
func waitForLogServers(t *testing.T, dialer *transport.Dialer, expected string, matches func(*protocol.NewerView) bool) {
	ctx := testcluster.NewContext(t)
	for _, id := range dialer.Views.Get().Shards[0].Members {
		testcluster.WaitUntil(t, func() error {
			response, err := transport.CallNode(ctx, dialer, id, protocol.GetView, &protocol.ViewRequest{})
			if err == nil && !matches(response) {
				err = fmt.Errorf("the response of log server %d lacks %s", id, expected)
			}
			return err
		})
	}
}

// The spares never start. They raise the heartbeats' stride, so that a log server misses its tenth acknowledgement only after 18 s.
func TestFollowerOutlastsAnOutageInALargeCluster(t *testing.T) {
	t.Parallel()
	const spareCount, streamTimeout = 400, 5 * time.Second
	c := testcluster.Start(t, "--sequencers", "1")
	spares := make([]cluster.Node, spareCount)
	for index := range spares {
		listener, err := net.Listen("tcp", c.Host+":0")
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		spares[index] = cluster.Node{Name: fmt.Sprint("spare-", index), Role: cluster.LogServer, Host: c.Host, Address: listener.Addr().String()}
	}
	dialer := c.Connect(c.Token)
	_, err := control.NewClient(dialer).AddNodes(testcluster.NewContext(t), spares, nil)
	require.NoError(t, err)
	waitForLogServers(t, dialer, "the view with the spares", func(response *protocol.NewerView) bool {
		return response.View != nil && len(response.View.Nodes) > spareCount
	})
	result := startFollower(t, c, streamTimeout)
	c.GetNode("sequencer-1").Kill()
	c.GetNode("indexer-2").Kill()
	time.Sleep(3 * streamTimeout)
	require.Empty(t, result, "the follow ended during the outage")
	c.GetNode("sequencer-1").Start()
	c.GetNode("indexer-2").Start()
	c.Run("put", "file", "--force", "--timeout", "1m")
	require.NoError(t, <-result)
}

func TestFollowerFailsWhileLogServersReachTheLeaderOnlyThroughAResolver(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--sequencers", "1")
	network, sequencers := c.InterposeNetwork(), c.ListNodes(cluster.Sequencer)
	result := startFollower(t, c, 3*time.Second)
	isolated, resolver := []*testcluster.Node{c.GetNode("gateway-1"), c.GetNode("indexer-1")}, []*testcluster.Node{c.GetNode("indexer-2")}
	// The log servers must have noticed their partition before the follower's begins.
	network.Partition(slices.Concat(c.ListNodes(cluster.LogServer), c.ListNodes(cluster.Aggregator)), sequencers)
	waitForLogServers(t, c.Connect(c.Token), "IsIsolated", func(response *protocol.NewerView) bool { return response.IsIsolated })
	network.Partition(isolated, slices.Concat(sequencers, resolver))
	require.ErrorContains(t, <-result, "no indexer continued the stream within 5s")
}

// To the follower's node, the killed nodes look like a partition that has a leader, a resolver and a quorum of the second shard.
func TestFollowerFailsWithoutAQuorumOfEveryShard(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--sequencers", "1", "--log-servers", "6")
	result := startFollower(t, c, 3*time.Second)
	for _, name := range []string{"logserver-5", "logserver-6", "sequencer-1", "indexer-2"} {
		c.GetNode(name).Kill()
	}
	require.ErrorContains(t, <-result, "no indexer continued the stream within 5s")
}
