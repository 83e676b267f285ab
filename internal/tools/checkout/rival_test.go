package checkout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestInterruptedSaveDoesNotClaimEqualChangeOfLaterEpoch(t *testing.T) {
	store, ctx := testcluster.Start(t).Dial(), testcluster.NewContext(t)
	checkout := newRaceFixture(t).Checkout
	prepared := &preparedSave{records: make([]record, 1)}
	prepared.header.Operations = []change.Operation{{Kind: change.Assert, Path: "lock"}}
	var agent *client.Agent
	var interrupted []pendingSave
	for range 2 {
		var err error
		agent, err = store.OpenAgent(ctx, "agent")
		require.NoError(t, err)
		require.NoError(t, checkout.recordPendingSave(agent, prepared))
		interrupted = append(interrupted, *checkout.metadata.PendingSave)
	}
	saved, err := agent.Save(ctx, client.Change{Files: []client.Operation{client.Assert("lock", client.BaseVersion(0))}})
	require.NoError(t, err)

	for index, expected := range []*client.Receipt{nil, &saved} {
		receipt, err := findReceipt(ctx, store, &interrupted[index])
		require.NoError(t, err)
		require.Equal(t, expected, receipt)
	}
}
