package failover

import (
	"net/http"
	"testing"

	"github.com/civet-labs/cutlog/internal/model/cluster"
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
			moving, staying := openHTTPAgent(t, cutOff, "moving"), openHTTPAgent(t, cutOff, "staying")
			moving.saveAndRead(cutOff)
			staying.saveAndRead(cutOff)

			network.Partition(c.ListNodes(cluster.Gateway)[:1], c.ListNodes(role))
			moving.saveAndRead(connected)
			staying.saveAndRead(cutOff)
			openHTTPAgent(t, cutOff, "new").saveAndRead(cutOff)
			waitForResponse(t, http.MethodGet, cutOff+"/readyz", "", expectedReadiness, "it cannot reach")
			if role != cluster.Sequencer {
				waitForProblem(c, "it relays its requests to gateway-2")
			}

			network.Heal()
			c.WaitUntilHealthy()
			c.GetNode("gateway-2").Kill()
			moving.saveAndRead(cutOff)
			staying.saveAndRead(cutOff)
			waitForResponse(t, http.MethodGet, cutOff+"/v1/head", "", http.StatusOK, `"position":7,`)
		})
	}
}
