package syncs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestSyncAcceptsANewCopyOfAFileThatBothSidesDeleted(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"core/LICENSE": "license", "legacy/LICENSE": "license"})
	directory := f.CreateCheckout()
	runShell(t, directory, "rm -r legacy; mkdir plugin; cp core/LICENSE plugin")
	f.SaveFiles("other", tree{"legacy/LICENSE": absent})
	f.RunIn(directory, 0, "sync")
	f.RunIn(directory, 0, "restore", ".")
	f.RunIn(directory, 0, "save")
	require.Equal(t, "core/LICENSE\nplugin/LICENSE\n", f.Run("ls"))
}

func TestSyncAcceptsEqualMovesAndDeletions(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{".gitignore": "/build/\n", "old": "moved", "deleted": "deleted", "first": "duplicate", "second": "duplicate"})
	directory := f.CreateCheckout()
	runShell(t, directory, "mkdir build; cp deleted build; mv old new; mv second third; echo unrelated >added; rm deleted first")
	f.SaveFiles("other", tree{"old": absent, "new": "moved", "deleted": absent, "first": absent})
	f.RunIn(directory, 0, "sync")
	runShell(t, directory, "cp build/deleted deleted")
	f.RunIn(directory, 0, "save")
	require.Equal(t, ".gitignore\nadded\ndeleted\nnew\nthird\n", f.Run("ls"))
}

func TestKnownIssueSyncMissesAMoveOfADeletedFile(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"old": "debug\n"})
	directory := f.CreateCheckout()
	runShell(t, directory, "mv old new")
	f.SaveFiles("other", tree{"old": absent})
	result := f.Invoke(testcluster.Invocation{Arguments: []string{"sync"}, Directory: directory})
	require.Contains(t, []int{0, exitConflict}, result.ExitCode, result.Stderr)
	knownissue.ExpectFailure(t, result.ExitCode == exitConflict, "sync reports a conflict", result.Stdout)
}
