package promises

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// CheckStandbys is the test of package standbys.
// Saves must continue during each fault. Every aggregator and resolver has its turn, so the active ones do.
func CheckStandbys(t *testing.T) {
	const runningGatewayCount = 2
	r := startRun(t, "--log-servers", "6", "--resolvers", "2", "--gateways", "36")
	view := r.cluster.Connect(r.cluster.Token).Views.Get()
	require.Greater(t, view.ComputeControlStride(), 1)
	require.NotZero(t, round.ComputeIntervals(view).FindStandbyAggregator(view, 1))
	// The other gateways only need to be members.
	applyToNodes(r.cluster.ListNodes(cluster.Gateway)[runningGatewayCount:], (*testcluster.Node).Kill)
	r.gateways, r.cluster.Servers = r.gateways[:runningGatewayCount], r.cluster.Servers[:runningGatewayCount]

	r.startWorkload()
	r.waitForSaves()
	for _, role := range []cluster.Role{cluster.Aggregator, cluster.Resolver} {
		nodes := r.cluster.ListNodes(role)
		nodes[0].Pause()
		r.waitForSaves()
		nodes[0].Resume()
		nodes[1].Kill()
		r.waitForSaves()
		nodes[1].Start()
	}
	for _, node := range []*testcluster.Node{r.cluster.WaitForLeader(), r.cluster.GetNode("logserver-1")} {
		node.Pause()
		r.waitForSaves()
		node.Resume()
	}
	applyToNodes(r.cluster.ListNodes(cluster.Gateway)[runningGatewayCount:], (*testcluster.Node).Start)
	r.verifyRun()
}
