package checkout

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheFirstSyncCreatesFilesWithoutHardLinks(t *testing.T) {
	for position := range uint64(2) {
		f := newRaceFixture(t)
		f.metadata.Head.Position, f.injectedLinkError = position, syscall.EPERM
		f.lacksAtomicExchange.Store(true)
		added, raced := &update{target: f.update.target}, &update{target: f.update.target}
		added.target.Path = "added"
		require.NoError(t, f.root.Remove(racedPath))
		require.NoError(t, f.writeFile(t.Context(), f.cursor, nil, added, []byte("new")))
		require.NoError(t, f.writeFile(t.Context(), f.cursor, nil, raced, []byte("new")))
		f.writeContent("own")
		if err := f.installStagedFiles(t.Context(), []*update{added, raced}); position == 0 {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "hard links")
		}
		require.Equal(t, position == 0, f.hasPath("added"))
		f.requireContents("own")
	}
}

func TestSyncWithoutHardLinksIsRefusedBeforeItDeletes(t *testing.T) {
	f := newRaceFixture(t)
	require.NoError(t, f.updateState(func(state *transaction) error {
		state.Head.Position, state.SyncTarget = 1, nil
		return state.clearBucket(stagedBucket)
	}))
	f.injectedLinkError = syscall.EPERM
	f.lacksAtomicExchange.Store(true)
	require.NoError(t, f.updateState(func(state *transaction) error { return state.replaceRecord(racedPath, &f.update.base) }))
	added, deleted := update{target: f.update.target}, update{}
	added.target.Path, deleted.target.Path = "added", racedPath
	require.ErrorContains(t, f.applyBatch(t.Context(), []update{added, deleted}), "hard links")
	f.requireContents("old")
	changes, err := f.ListChanges(t.Context())
	require.NoError(t, err)
	require.Empty(t, changes.Files)
}
