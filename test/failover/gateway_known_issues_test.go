package failover

import (
	"net/http"
	"slices"
	"testing"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestKnownIssueGatewaysThatMissDifferentGroupsCannotListTheTree(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--gateways", "2", "--sequencers", "1", "--indexers", "4")
	network := c.InterposeNetwork()
	openHTTPAgent(t, c.Servers[0], "a").saveAndRead(c.Servers[0])
	for index, group := range c.Connect(c.Token).Views.Get().Groups {
		isOutsideGroup := func(node *testcluster.Node) bool { return !slices.Contains(group.Members, node.GetID()) }
		network.Partition(c.ListNodes(cluster.Gateway)[index:index+1], slices.DeleteFunc(c.ListNodes(cluster.Indexer), isOutsideGroup))
	}
	var statusCode int
	for range 2 { // the first request outlasts the probes
		statusCode, _, _ = sendRequest(t, http.MethodGet, c.Servers[0]+"/v1/tree?timeout=1s", "")
	}
	knownissue.ExpectFailure(t, statusCode == http.StatusOK, "a gateway reads the group that it misses through the other", statusCode)
}
