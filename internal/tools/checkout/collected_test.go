package checkout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestEachRecordIsComparedInOneBatch(t *testing.T) {
	f := newRaceFixture(t)
	for _, path := range []string{"a", "b", "c", "d", "e"} {
		require.NoError(t, f.updateState(func(state *transaction) error { return state.replaceRecord(path, &f.update.base) }))
	}
	unchanged, changed := client.Entry{Path: "b", Version: 1, Mode: client.ModeFile, SHA256: f.update.base.sha256}, f.update.target
	changed.Path = "d"
	first, err := f.compareRecords("", []client.Entry{unchanged}, false)
	require.NoError(t, err)
	require.Equal(t, []update{{target: client.Entry{Path: "a"}}}, first)
	last, err := f.compareRecords("b", []client.Entry{changed}, true)
	require.NoError(t, err)
	require.Equal(t, []update{{target: client.Entry{Path: "c"}}, {target: changed}, {target: client.Entry{Path: "e"}}}, last)
}

func TestInterruptedCommandsKeepEditsAfterCollection(t *testing.T) {
	cluster, ctx, directory := testcluster.Start(t), testcluster.NewContext(t), t.TempDir()
	store := cluster.Dial()
	checkout, err := Create(directory, Settings{})
	require.NoError(t, err)
	defer checkout.Close()
	gittest.WriteFile(t, directory, "saved", "content")
	prepared, err := checkout.prepareSave([]LocalChange{{Path: "saved", Kind: Added}}, "")
	require.NoError(t, err)
	agent, err := store.OpenAgent(ctx, "agent")
	require.NoError(t, err)
	require.NoError(t, checkout.recordPendingSave(agent, prepared))
	_, err = agent.Save(ctx, prepared.change)
	require.NoError(t, err)
	cluster.Run("put", "other")
	cluster.Run("put", "other", "--force")
	cluster.Run("gc", "--before", "3")

	synced, err := checkout.Sync(ctx, store, nil, 3)
	require.NoError(t, err)
	require.Empty(t, synced.Conflicts)
	saved, err := checkout.Save(ctx, store, SaveOptions{})
	require.NoError(t, err)
	require.Nil(t, saved.Receipt)

	gittest.WriteFile(t, directory, "saved", "edited")
	require.NoError(t, checkout.updateState(func(state *transaction) error { state.SyncTarget = &client.Head{Position: 1}; return nil }))
	_, err = checkout.Sync(ctx, store, nil, 3)
	require.ErrorContains(t, err, "make a new checkout")
	require.Equal(t, map[string]string{"saved": "edited", "other": ""}, gittest.ReadTree(t, directory))
}
