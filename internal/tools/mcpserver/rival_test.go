package mcpserver

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func newConnectedTools(store *client.Client) *tools {
	connected := newTools(nil)
	connected.store, connected.agentName = store, "model"
	return connected
}

func newCreation(path string) fileInputs {
	return fileInputs{{Op: "put", Path: pathArgument(path), BaseVersion: new(uint64), Content: new("locked")}}
}

func TestOutcomeOfTimedOutSaveIsNotThatOfAnotherWriter(t *testing.T) {
	c, ctx := testcluster.Start(t, "--sequencers", "1"), testcluster.NewContext(t)
	store, setBlocked := c.DialThroughProxy()
	server := newConnectedTools(store)
	_, err := server.getAgent(ctx)
	require.NoError(t, err)
	// Any message could tell the server of the fence, and it would then refuse the save instead of timing out.
	setBlocked(true)
	rival, err := c.Dial().OpenAgent(ctx, "model")
	require.NoError(t, err)
	_, err = rival.Save(ctx, client.Change{Files: []client.Operation{client.Put("lock", []byte("locked"), client.BaseVersion(0))}})
	require.NoError(t, err)

	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	_, err = server.saveChange(cancelled, saveChangeInput{Files: newCreation("lock")})
	require.ErrorContains(t, err, `get_outcome with agent "model", epoch 1 and sequence 1`)
	setBlocked(false)
	_, err = server.getOutcome(ctx, getOutcomeInput{Sequence: 1})
	require.ErrorIs(t, err, client.ErrFenced)

	for _, path := range []string{"refused", "accepted"} {
		_, err = server.saveChange(ctx, saveChangeInput{Files: newCreation(path)})
		require.Equal(t, path == "refused", err != nil, err)
		fenced, _ := server.unresolvedSaves.Load(uint64(1))
		if path == "refused" {
			server.unresolvedSaves.Store(uint64(2), fenced) // as if the next sequence had timed out too
		}
	}
	_, err = server.getOutcome(ctx, getOutcomeInput{Sequence: 2})
	require.NoError(t, err, "the server's own later save has the sequence")

	restarted := newConnectedTools(c.Dial())
	_, err = restarted.getOutcome(ctx, getOutcomeInput{Agent: "model", Epoch: 1, Sequence: 1})
	require.ErrorIs(t, err, client.ErrFenced)
}

func TestOutcomeOfOwnAcknowledgedSaveIsQueriedInItsEpoch(t *testing.T) {
	c, ctx := testcluster.Start(t, "--sequencers", "1"), testcluster.NewContext(t)
	server := newConnectedTools(c.Dial())
	var saves []*client.Pending
	for range 2 {
		agent, err := server.store.OpenAgent(ctx, "model")
		require.NoError(t, err)
		pending, err := agent.Submit(client.Change{Files: []client.Operation{client.Put("a", nil, client.Base{})}})
		require.NoError(t, err)
		_, err = pending.WaitForOutcome(ctx)
		require.NoError(t, err)
		saves = append(saves, pending)
	}
	// This is the state after a forced removal: epoch 1 has an acknowledgement of sequence 2, and epoch 2 has published it.
	server.unresolvedSaves.Store(uint64(2), &unresolvedSave{saves[0].WaitUntilDurable, 1})
	for range 2 {
		_, err := server.getOutcome(ctx, getOutcomeInput{Sequence: 2})
		require.ErrorIs(t, err, client.ErrFenced)
	}
}
