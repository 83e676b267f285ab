package saves

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestPublishedChangeIsNotReportedAsDurable(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	owner, observer := c.Dial(), c.Dial()
	createFile(t, openAgent(t, owner, "agent"), "file")
	for _, indexer := range c.ListNodes(cluster.Indexer) {
		indexer.Kill()
	}
	for _, getReceipt := range []func(context.Context, string, uint64) (client.Receipt, error){
		owner.GetReceipt, owner.WaitForOutcome, observer.GetReceipt, observer.WaitForOutcome,
	} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		receipt, err := getReceipt(ctx, "agent", 1)
		cancel()
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.Zero(t, receipt.Status)
	}
}
