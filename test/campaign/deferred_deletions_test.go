package campaign

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func TestForwardStepOfABisectionKeepsAnUnsavedDeletion(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{"file": "1"})
	f.saveFiles("setup", tree{"file": absent})
	f.saveFiles("setup", tree{"other": "1"})
	f.saveFiles("setup", tree{"file": "1"})
	directory := f.createCheckout()
	editFiles(t, directory, tree{"file": absent})
	for _, position := range []string{"1", "2", "3", "1", "3", "4"} {
		f.runIn(directory, 0, "sync", "--at", position)
		require.NotContains(t, gittest.ReadTree(t, directory), "file", "position %s", position)
	}
	require.Equal(t, "deleted  file\n", f.runIn(directory, 0, "changes").Stdout)
	f.runIn(directory, 0, "save")
	require.Equal(t, "other\n", f.Run("ls"))
}

func TestDeferredDeletionConflictsWithAFileThatReplacesADirectory(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{"path/child": "1"})
	f.saveFiles("setup", tree{"path/child": absent, "path": "1"})
	f.saveFiles("setup", tree{"path": "2"})
	directory := f.createCheckout()
	editFiles(t, directory, tree{"path": absent})
	f.runIn(directory, 0, "sync", "--at", "1")
	require.Contains(t, f.runIn(directory, exitConflict, "sync", "--at", "2").Stderr, "path: deleted here but changed in the store")
	require.NoDirExists(t, directory+"/path")
	require.Empty(t, gittest.ReadTree(t, directory))
	f.runIn(directory, 0, "restore", "path")
	require.Equal(t, tree{"path": "1"}, gittest.ReadTree(t, directory))
}

func TestDeferredDeletionEndsAtTheLatestPositionIfTheFileIsAbsent(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{"file": "1"})
	f.saveFiles("setup", tree{"file": absent})
	f.saveFiles("setup", tree{"other": "1"})
	directory := f.createCheckout()
	f.runIn(directory, 0, "sync", "--at", "1")
	editFiles(t, directory, tree{"file": absent})
	f.runIn(directory, 0, "sync", "--at", "2")
	f.runIn(directory, 0, "sync")
	require.Empty(t, f.runIn(directory, 0, "changes").Stderr)
	f.saveFiles("other", tree{"file": "2"})
	f.runIn(directory, 0, "sync")
	require.Equal(t, tree{"file": "2", "other": "1"}, gittest.ReadTree(t, directory))
}

func TestDeferredDeletionOfASubmoduleThatReplacesADirectory(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{"path/child": "1"})
	f.saveFiles("setup", tree{"path/child": absent, "path": submodule})
	directory := f.createCheckout()
	runShell(t, directory, "rmdir path")
	f.runIn(directory, 0, "sync", "--at", "1")
	f.runIn(directory, 0, "sync")
	require.Equal(t, "deleted  path\n", f.runIn(directory, 0, "changes").Stdout)
}
