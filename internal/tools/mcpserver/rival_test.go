package mcpserver

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestOutcomeOfTimedOutSaveIsNotThatOfAnotherWriter(t *testing.T) {
	c, ctx := testcluster.Start(t, "--sequencers", "1"), testcluster.NewContext(t)
	server := &tools{store: c.Dial(), agentName: "model"}
	_, err := server.getAgent(ctx)
	require.NoError(t, err)
	rival, err := c.Dial().OpenAgent(ctx, "model")
	require.NoError(t, err)
	_, err = rival.Save(ctx, client.Change{Files: []client.Operation{client.Put("lock", []byte("locked"), client.BaseVersion(0))}})
	require.NoError(t, err)

	sequencer := c.ListNodes(cluster.Sequencer)[0]
	sequencer.Pause()
	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	_, err = server.saveChange(cancelled, saveChangeInput{Files: []fileInput{{Op: "put", Path: "lock", Content: new("locked")}}})
	require.ErrorContains(t, err, "get_outcome with sequence 1")
	sequencer.Resume()
	_, err = server.getOutcome(ctx, getOutcomeInput{Sequence: 1})
	require.ErrorIs(t, err, client.ErrFenced)
}
