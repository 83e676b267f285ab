package revert

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestRevertSummarizesOnlyTheMovedLinesOfCreatedFiles(t *testing.T) {
	store, ctx := testcluster.Start(t, "--sequencers", "1", "--indexers", "1").Dial(), testcluster.NewContext(t)
	agent, err := store.OpenAgent(ctx, "reverted")
	require.NoError(t, err)
	saveFiles := func(operations ...client.Operation) uint64 {
		receipt, err := agent.Save(ctx, client.Change{Files: operations})
		require.NoError(t, err)
		return receipt.Position
	}
	absent := client.BaseVersion(0)
	creation := saveFiles(client.Put("source", []byte("remains\nmoved\n"), absent), client.Put("unrelated", []byte("text\n"), absent))
	move := saveFiles(client.Put("source", []byte("remains\n"), client.BaseVersion(creation)),
		client.Put("target", []byte("new\n\tmoved\nmoved"), absent))
	plan, err := PlanAgent(ctx, store, "reverted", 0)
	require.NoError(t, err)
	summaries, err := plan.summarizeEdits(ctx, store)
	require.NoError(t, err)
	require.NotContains(t, summaries, versionKey{"unrelated", creation})
	require.Equal(t, editSummary{gainedLines: []uint64{hashLine("moved")}}, summaries[versionKey{"target", move}])
}
