package failover

import (
	"slices"
	"testing"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestLeaderThatIsCutOffFromOtherRolesYields(t *testing.T) {
	t.Parallel()
	for name, cutOff := range map[string]func(*testcluster.Network, []*testcluster.Node, []*testcluster.Node){
		"both directions": (*testcluster.Network).Partition, "outbound": (*testcluster.Network).BlockDials,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t)
			network, server := c.InterposeNetwork(), c.Servers[0]
			agent := failovertest.OpenHTTPAgent(t, server, "a")
			agent.SaveAndRead(server)
			others := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *testcluster.Node) bool { return node.Role == cluster.Sequencer })
			cutOff(network, []*testcluster.Node{c.WaitForLeader()}, others)
			agent.SaveAndRead(server)
			failovertest.OpenHTTPAgent(t, server, "a").SaveAndRead(server)
		})
	}
}

func TestSavesContinueUnderPartitionBetweenRoles(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--aggregators", "2")
	network, server := c.InterposeNetwork(), c.Servers[0]
	logServers, aggregators := c.ListNodes(cluster.LogServer), c.ListNodes(cluster.Aggregator)
	indexers, sequencers := c.ListNodes(cluster.Indexer), c.ListNodes(cluster.Sequencer)
	agent := failovertest.OpenHTTPAgent(t, server, "a")
	for _, sides := range [][2][]*testcluster.Node{
		{indexers[:1], logServers}, {indexers[:1], sequencers}, {indexers[:1], aggregators}, {indexers[:1], indexers[1:]},
		{logServers[:1], logServers[1:]}, {logServers, sequencers}, {aggregators, sequencers},
		{aggregators, logServers}, {aggregators, indexers},
	} {
		t.Logf("partition: %d of role %s from %d of role %s", len(sides[0]), sides[0][0].Role, len(sides[1]), sides[1][0].Role)
		network.Partition(sides[0], sides[1])
		agent.SaveAndRead(server)
		network.Heal()
	}
}
