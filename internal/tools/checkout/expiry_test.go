package checkout

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/checkout/pendingsave"
)

func TestInterruptedCommandsRecoverAfterCollection(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, "--sequencers", "1", "--indexers", "1"), testcluster.NewContext(t)
	f := &campaigntest.Fixture{Cluster: cluster, T: t, Store: cluster.Dial()}
	f.SaveFiles("setup", campaigntest.Tree{"changed": "1"})
	saver, syncer := f.CreateCheckout(), f.CreateCheckout()

	// The save applies, and is killed before it records that.
	added := campaigntest.Tree{"kept": "new", "deleted": "new"}
	campaigntest.EditFiles(t, saver, added)
	local, err := Open(saver)
	require.NoError(t, err)
	saved := record{fileState: fileState{client.ModeFile, sha256.Sum256([]byte("new"))}}
	journal := saveJournal{checkout: local, records: map[string]record{"kept": saved, "deleted": saved}}
	require.NoError(t, journal.BeginSave(pendingsave.Record{Agent: "killed", Sequence: 1}))
	require.NoError(t, local.Close())
	f.SaveFiles("killed", added)

	// The sync is killed before its last transaction.
	local, err = Open(syncer)
	require.NoError(t, err)
	first := local.metadata.Head
	_, err = local.Sync(ctx, f.Store, nil, 2)
	require.NoError(t, err)
	require.NoError(t, local.updateState(func(state *transaction) error { state.Head, state.SyncTarget = first, new(state.Head); return nil }))
	require.NoError(t, local.Close())

	f.SaveFiles("other", campaigntest.Tree{"deleted": campaigntest.Absent})
	f.Run("gc", "--before", f.SaveFiles("other", campaigntest.Tree{"changed": "2"}), "--force")

	f.RunIn(syncer, 0, "sync")
	require.Equal(t, campaigntest.Tree{"changed": "2", "kept": "new"}, gittest.ReadTree(t, syncer))
	require.Contains(t, f.RunIn(saver, campaigntest.ExitConflict, "save").Stderr, "deleted: in an interrupted save")
	f.RunIn(saver, campaigntest.ExitConflict, "sync")
	require.EqualValues(t, 4, f.GetHead())
	f.RunIn(saver, 0, "save", "--resolved", "deleted")
	require.Equal(t, "new", f.Run("cat", "deleted"))
}

// beginSave leaves the checkout at directory as a save of file by agent does that is killed before it records its outcome.
func beginSave(t *testing.T, directory, content string, pending pendingsave.Record) {
	campaigntest.EditFiles(t, directory, campaigntest.Tree{"file": content})
	local, err := Open(directory)
	require.NoError(t, err)
	saved := record{fileState: fileState{client.ModeFile, sha256.Sum256([]byte(content))}}
	require.NoError(t, saveJournal{checkout: local, records: map[string]record{"file": saved}}.BeginSave(pending))
	require.NoError(t, local.Close())
}

func TestExpiredSaveDoesNotUndoItsRevert(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--sequencers", "1", "--indexers", "1")
	f := &campaigntest.Fixture{Cluster: cluster, T: t, Store: cluster.Dial()}
	f.SaveFiles("setup", campaigntest.Tree{"file": "good"})
	directories := []string{f.CreateCheckout(), f.CreateCheckout()}
	for _, directory := range directories {
		beginSave(t, directory, "bad", pendingsave.Record{Agent: "killed", Sequence: 1})
	}
	f.SaveFiles("killed", campaigntest.Tree{"file": "bad"})
	f.Run("gc", "--before", f.SaveFiles("other", campaigntest.Tree{"file": "good"}), "--force")

	f.RunIn(directories[0], campaigntest.ExitConflict, "save", "--rebase")
	f.RunIn(directories[1], campaigntest.ExitConflict, "save", "--rebase", "--resolved", ".")
	require.EqualValues(t, 3, f.GetHead())
	f.RunIn(directories[0], 0, "save", "--rebase", "--resolved", "file")
	require.Equal(t, "bad", f.Run("cat", "file"))
}

func TestInterruptedSaveEndsWithoutAccessToItsAgent(t *testing.T) {
	t.Parallel()
	f, ctx := campaigntest.StartCluster(t), testcluster.NewContext(t)
	f.SaveFiles("setup", campaigntest.Tree{"file": "old"})
	stored, unsent := f.CreateCheckout(), f.CreateCheckout()
	published, err := f.Store.GetChange(ctx, 1)
	require.NoError(t, err)
	beginSave(t, unsent, "unsent", pendingsave.Record{Agent: "setup", Sequence: 3, Epoch: published.Epoch + 1})
	f.SaveFiles("setup", campaigntest.Tree{"file": "stored"})
	published, err = f.Store.GetChange(ctx, 2)
	require.NoError(t, err)
	beginSave(t, stored, "stored",
		pendingsave.Record{Agent: "setup", Sequence: 2, Epoch: published.Epoch, RequestDigest: published.ComputeRequestDigest()})
	_, err = f.Store.SuspendAgents(ctx, "setup")
	require.NoError(t, err)

	require.Contains(t, f.RunIn(stored, 0, "sync").Stderr, "the interrupted save has status applied")
	require.Contains(t, f.RunIn(unsent, 0, "changes").Stdout, "file")
	f.RunIn(unsent, 0, "restore", "file")
}
