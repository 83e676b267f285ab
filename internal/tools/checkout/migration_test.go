package checkout

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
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
