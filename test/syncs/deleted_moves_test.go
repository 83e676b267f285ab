package syncs

import (
	"testing"

	"github.com/stretchr/testify/require"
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

func TestMoveOfAFileThatTheStoreDeletedIsANewFile(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"old": "debug\n"})
	directory := f.CreateCheckout()
	runShell(t, directory, "mv old new")
	f.SaveFiles("other", tree{"old": absent})
	f.RunIn(directory, 0, "sync")
	require.Equal(t, "added    new\n", f.RunIn(directory, 0, "changes").Stdout)
}
