package security

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestAdminTokenRepeatsTheRemovalOfANode(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	for _, flags := range [][]string{nil, nil, {"--force"}, {"--no-wait"}} {
		require.Equal(t, "removed aggregator-1\n", c.Run(append([]string{"node", "remove", "aggregator-1"}, flags...)...))
	}
	require.Equal(t, 1, c.Invoke(testcluster.Invocation{Arguments: []string{"node", "remove", "aggregator-9"}}).ExitCode)
}
