package checkout

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestMigrationRecognizesAnInstalledFileThatWasEditedSince(t *testing.T) {
	for isInstalled, expectedConflict := range map[bool]ConflictKind{true: "", false: ConflictUnmergeable} {
		f := newRaceFixture(t)
		if isInstalled {
			require.NoError(t, f.installStagedFile(f.cursor, f.update))
			require.NoError(t, f.root.Remove(installLog)) // format version 2 has none
		} else {
			require.NoError(t, f.root.Remove(f.update.replacement.stagedPath))
		}
		f.writeContent("edit")
		require.NoError(t, f.updateState(f.migrateFromVersion2))
		for _, displacedPath := range f.listDisplacedFiles() {
			require.NoError(t, os.Remove(displacedPath)) // the sweep runs during the recovery
		}
		f.requireRecovered(racedPath, 2, expectedConflict)
	}
}

func TestRecoveryWithoutIntentsPrunesTheDirectoryOfAnIncompleteFile(t *testing.T) {
	f, cluster := newRaceFixture(t), testcluster.Start(t, "--sequencers", "1", "--indexers", "1")
	require.Zero(t, cluster.Invoke(testcluster.Invocation{Arguments: []string{"put", "deep/file"}, Stdin: "complete"}).ExitCode)
	f.store = cluster.Dial()
	ctx := testcluster.NewContext(t)
	entries, err := f.store.NewSnapshot(1).StatFiles(ctx, []string{"deep/file"})
	require.NoError(t, err)
	require.NoError(t, f.root.Mkdir("deep", 0o777))
	require.NoError(t, f.root.WriteFile("deep/file", []byte("comp"), 0o666))
	require.NoError(t, f.inferRecords(ctx, []update{{target: entries[0]}}))
	require.False(t, f.hasPath("deep"))
}

func TestMigrationFromVersion4(t *testing.T) {
	directory := t.TempDir()
	checkout, err := Create(directory, Settings{})
	require.NoError(t, err)
	require.NoError(t, checkout.updateState(func(state *transaction) error {
		state.FormatVersion = 4
		return errors.Join(state.DeleteBucket(replacedBucket), state.setConflict("file", ConflictUnmergeable))
	}))
	defer checkout.Close()
	require.NoError(t, checkout.loadMetadata())
	require.Equal(t, stateFormatVersion, checkout.metadata.FormatVersion)
	require.NoError(t, checkout.viewState(func(state *transaction) error {
		require.Equal(t, ConflictUnmergeable, state.getConflict("file"))
		return checkout.verifyState(state.Tx)
	}))
}
