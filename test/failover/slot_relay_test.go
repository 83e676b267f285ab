package failover

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestGatewaysThatMissDifferentGroupsReadThroughEachOther(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--gateways", "2", "--sequencers", "1", "--indexers", "4")
	network, groups := c.InterposeNetwork(), c.Connect(c.Token).Views.Get().Groups
	routes := []string{"/v1/tree?at=1", "/v1/archive?at=1&mtime=0", "/v1/diff?from=0&to=1"}
	var files []client.Operation
	for index := range 16 {
		path := fmt.Sprint("file", index)
		files = append(files, client.Put(path, []byte(strings.Repeat(path, 100)), client.Base{}))
		routes = append(routes, "/v1/files/"+path+"?at=1")
	}
	_, err := failovertest.OpenAgent(t, c.Dial(), "a").Save(testcluster.NewContext(t), client.Change{Files: files})
	require.NoError(t, err)
	expectedBodies := map[string]string{}
	for _, route := range routes {
		failovertest.WaitForResponse(t, http.MethodGet, c.Servers[0]+route, "", http.StatusOK, "file")
		_, expectedBodies[route], _ = failovertest.SendRequest(t, http.MethodGet, c.Servers[0]+route, "")
	}
	for index, group := range groups {
		isOutsideGroup := func(node *testcluster.Node) bool { return !slices.Contains(group.Members, node.GetID()) }
		network.Partition(c.ListNodes(cluster.Gateway)[index:index+1], slices.DeleteFunc(c.ListNodes(cluster.Indexer), isOutsideGroup))
	}
	checkReads := func(server string) {
		for route, expected := range expectedBodies {
			failovertest.WaitForResponse(t, http.MethodGet, server+route+"&timeout=1s", "", http.StatusOK, expected)
		}
	}
	checkReads(c.Servers[0])
	checkReads(c.Servers[1])
	for _, server := range c.Servers { // once the relays are known, no read needs a repetition
		for route, expected := range expectedBodies {
			statusCode, body, err := failovertest.SendRequest(t, http.MethodGet, server+route+"&timeout=30s", "")
			require.NoError(t, err)
			require.Equal(t, http.StatusOK, statusCode, body)
			require.Equal(t, expected, body)
		}
	}
	c.GetNode("gateway-2").Kill()
	network.Heal()
	checkReads(c.Servers[0])
}
