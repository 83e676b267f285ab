package timeouts

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestTunnelReachesAGroupThatItsGatewayMisses(t *testing.T) {
	t.Parallel()
	c, path := startWithSlotRelays(t)
	listFiles := func(server string) {
		result := c.Invoke(testcluster.Invocation{
			Arguments:   []string{"ls", "--at", "1", "--server", server, "--timeout", "30s"},
			Environment: []string{"CUTLOG_TUNNEL=1"},
		})
		require.Zero(t, result.ExitCode, result.Stderr)
		require.Contains(t, result.Stdout, path)
	}
	listFiles(c.Servers[0])
	listFiles(c.Servers[1])
	c.GetNode("gateway-3").Pause()
	listFiles(c.Servers[0])
}
