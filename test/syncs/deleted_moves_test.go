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

func TestMoveOfAFileThatTheStoreDeletedIsAConflict(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"auth/kept": "1"})
	f.SaveFiles("setup", tree{"auth/debug": "debug\n"})
	direct, returning := f.CreateCheckout(), f.CreateCheckout()
	for _, directory := range []string{direct, returning} {
		runShell(t, directory, "mkdir login; mv auth/debug login")
	}
	f.RunIn(returning, 0, "sync", "--at", "1")
	f.SaveFiles("other", tree{"auth/debug": absent})
	for _, directory := range []string{direct, returning} {
		require.Contains(t, f.RunIn(directory, exitConflict, "sync").Stderr, "login/debug: changed here but deleted in the store")
		f.RunIn(directory, exitConflict, "save")
	}
	f.RunIn(returning, 0, "restore", ".")
	require.Empty(t, f.RunIn(returning, 0, "changes").Stdout)
	f.RunIn(direct, 0, "save", "--resolved", "login")
	require.Equal(t, "auth/kept\nlogin/debug\n", f.Run("ls"))
}

func TestMoveAndEditOfAFileThatTheStoreDeletedIsAConflict(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"old": "debug\n"})
	directory := f.CreateCheckout()
	runShell(t, directory, "mv old new; echo edit >>new; echo unrelated >added")
	f.SaveFiles("other", tree{"old": absent})
	output := f.RunIn(directory, exitConflict, "sync").Stderr
	require.Contains(t, output, "new: changed here but deleted in the store")
	require.NotContains(t, output, "added")
	f.RunIn(directory, exitConflict, "save")
	f.RunIn(directory, 0, "save", "--resolved", "new")
	require.Equal(t, "added\nnew\n", f.Run("ls"))
}
