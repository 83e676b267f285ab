package checkout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/tools/checkout/pendingsave"
)

func createLazyCheckout(t *testing.T) *Checkout {
	created, err := Create(t.TempDir(), Settings{IsLazy: true})
	require.NoError(t, err)
	t.Cleanup(func() { created.Close() })
	return created
}

func TestSavedDeletionStaysClaimedUntilHeadMoves(t *testing.T) {
	local := createLazyCheckout(t)
	require.NoError(t, local.updateState(func(state *transaction) error { return state.markUnaligned("deleted") }))
	run := &syncRun{Checkout: local, lazy: &lazySync{Checkout: local}, target: client.Head{Position: 2}, result: new(SyncResult)}
	require.NoError(t, run.commitBatch([]update{{target: client.Entry{Path: "deleted"}}}))
	overlay, err := local.LoadOverlay()
	require.NoError(t, err)
	require.True(t, overlay.IsClaimed("deleted"))
}

func TestLaterSyncsKeepModificationTimes(t *testing.T) {
	local := createLazyCheckout(t)
	addSyncs := func(first, last uint64) SyncTimes {
		require.NoError(t, local.updateState(func(state *transaction) error {
			for position := first; position <= last; position++ {
				require.NoError(t, state.addSyncTime(position))
			}
			return nil
		}))
		require.NoError(t, local.loadMetadata())
		overlay, err := local.LoadOverlay()
		require.NoError(t, err)
		return overlay.SyncTimes
	}
	earlier, later := addSyncs(1, maxSyncTimes+1), addSyncs(maxSyncTimes+2, 3*maxSyncTimes)
	for _, synced := range earlier {
		require.True(t, synced.Time.Equal(later.FindModificationTime(synced.Position)))
	}
	require.Len(t, later, 3*maxSyncTimes)
	require.Len(t, addSyncs(5, 5), 1)
}

func TestRecoveryOfASyncKeepsAResetBase(t *testing.T) {
	local := createLazyCheckout(t)
	read := GetEntryBase(&client.Entry{Mode: client.ModeFile, Version: 1})
	installed := &intent{record: record{fileState: fileState{client.ModeFile, client.Hash{2}}, version: 2}}
	installed.staged, installed.stagedPath = installed.record.fileState, stagingDirectory+"/0"
	require.NoError(t, local.resetStagingDirectory())
	require.NoError(t, local.root.WriteFile(installLog, []byte(formatLogLine(installed.stagedPath)+"\n"), 0o666))
	require.NoError(t, local.root.WriteFile("file", nil, 0o666))
	require.NoError(t, local.updateState(func(state *transaction) error {
		return state.Bucket(stagedBucket).Put([]byte("file"), codec.Append(nil, installed))
	}))
	require.NoError(t, local.ResetBase("file", read))
	require.NoError(t, (&syncRun{Checkout: local}).recoverStagedFiles())
	overlay, err := local.LoadOverlay()
	require.NoError(t, err)
	require.Equal(t, read, overlay.ClaimedFiles["file"])
}

func TestSavedDeletionOfAnUnreadableFileIsClaimed(t *testing.T) {
	local := createLazyCheckout(t)
	require.NoError(t, local.updateState(func(state *transaction) error {
		return state.commitBlockedUpdate(&update{target: client.Entry{Path: "file", Mode: client.ModeFile}, action: actionAwaitRepair})
	}))
	journal := saveJournal{checkout: local, records: map[string]record{"file": {}}}
	require.NoError(t, journal.BeginSave(pendingsave.Record{}))
	require.NoError(t, journal.FinishSave(client.Outcome{Status: client.StatusApplied, Position: 2}))
	overlay, err := local.LoadOverlay()
	require.NoError(t, err)
	require.True(t, overlay.IsClaimed("file"))
}
