package failover

import (
	"net/http"
	"testing"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestGatewayThatIsCutOffFromRoleBlocksNoAgent(t *testing.T) {
	t.Parallel()
	for role, expectedReadiness := range map[cluster.Role]int{
		cluster.LogServer: http.StatusServiceUnavailable, cluster.Indexer: http.StatusOK, cluster.Sequencer: http.StatusOK,
	} {
		t.Run(string(role), func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, "--gateways", "2")
			network := c.InterposeNetwork()
			cutOff, connected := c.Servers[0], c.Servers[1]
			moving, staying := failovertest.OpenHTTPAgent(t, cutOff, "moving"), failovertest.OpenHTTPAgent(t, cutOff, "staying")
			moving.SaveAndRead(cutOff)
			staying.SaveAndRead(cutOff)

			network.Partition(c.ListNodes(cluster.Gateway)[:1], c.ListNodes(role))
			moving.SaveAndRead(connected)
			staying.SaveAndRead(cutOff)
			failovertest.OpenHTTPAgent(t, cutOff, "new").SaveAndRead(cutOff)
			failovertest.WaitForResponse(t, http.MethodGet, cutOff+"/readyz", "", expectedReadiness, "it cannot reach")
			if role != cluster.Sequencer {
				failovertest.WaitForProblem(c, "it relays its requests to gateway-2")
			}

			network.Heal()
			c.WaitUntilHealthy()
			c.GetNode("gateway-2").Kill()
			moving.SaveAndRead(cutOff)
			staying.SaveAndRead(cutOff)
			failovertest.WaitForResponse(t, http.MethodGet, cutOff+"/v1/head", "", http.StatusOK, `"position":7,`)
		})
	}
}
