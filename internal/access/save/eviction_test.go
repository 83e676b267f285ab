package save_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestIdleWriterIsEvictedAndItsEpochContinues(t *testing.T) {
	const writerLimit = 2
	c, ctx := testcluster.Start(t, "--sequencers", "1", "--indexers", "1"), testcluster.NewContext(t)
	saver := save.New(save.Config{Dialer: c.Connect(c.Token), Gateway: c.GetNode("gateway-1").GetID(), MaxCachedAgents: writerLimit})
	defer saver.Close()
	openAgent := func(name string) {
		_, err := saver.Open(ctx, name)
		require.NoError(t, err)
	}
	saveFile := func(agent string, sequence, expectedTakeoverCount uint64) change.Receipt {
		t.Helper()
		request := &save.Request{Files: []save.File{{Kind: change.Put, Path: fmt.Sprintf("%s/%d", agent, sequence)}}}
		pending, err := saver.EncodeSave(save.Target{Agent: agent, Sequence: sequence, WaitsForOutcome: true}, 1, request)
		require.NoError(t, err)
		receipt, err := saver.RouteSave(ctx, pending, nil)
		require.NoError(t, err)
		require.Equal(t, change.StatusApplied, receipt.Status)
		require.Equal(t, expectedTakeoverCount, saver.GetStatistics().TakeoverCount)
		return receipt
	}

	openAgent("active")
	openAgent("idle")
	original := saveFile("idle", 1, 0)
	saveFile("active", 1, 0)
	openAgent("new")
	testcluster.WaitUntil(t, func() error {
		if writerCount := saver.GetStatistics().WriterCount; writerCount != writerLimit {
			return fmt.Errorf("the saver has %d writers, expected %d", writerCount, writerLimit)
		}
		return nil
	})
	saveFile("active", 2, 0)
	saveFile("new", 1, 0)

	require.Equal(t, original, saveFile("idle", 1, 1), "a retry finds the change of the evicted writer")
	require.EqualValues(t, 5, saveFile("idle", 2, 1).Position)
	require.EqualValues(t, 6, saveFile("active", 3, 2).Position)
}
