package timeouts

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestVerifyObeysItsTimeoutWhileItConnects(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	for _, gateway := range c.ListNodes(cluster.Gateway) {
		gateway.Pause()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 28*time.Second) // a dial without a deadline waits for 30 s
	defer cancel()
	invocation := testcluster.Invocation{Arguments: []string{"verify", "--timeout", "1s"}, Environment: c.GetEnvironment()}
	output, err := testcluster.NewCommandContext(ctx, t, invocation).CombinedOutput()
	require.NoError(t, ctx.Err(), "%s", output)
	require.Error(t, err)
}
