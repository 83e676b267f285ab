package syncs

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestForwardStepOfABisectionKeepsAnUnsavedDeletion(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"file": "1"})
	f.SaveFiles("setup", tree{"file": absent})
	f.SaveFiles("setup", tree{"other": "1"})
	f.SaveFiles("setup", tree{"file": "1"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"file": absent})
	for _, position := range []string{"1", "2", "3", "1", "3", "4"} {
		f.RunIn(directory, 0, "sync", "--at", position)
		require.NotContains(t, gittest.ReadTree(t, directory), "file", "position %s", position)
	}
	require.Equal(t, "deleted  file\n", f.RunIn(directory, 0, "changes").Stdout)
	f.RunIn(directory, 0, "save")
	require.Equal(t, "other\n", f.Run("ls"))
}

func TestDeferredDeletionConflictsWithAFileThatReplacesADirectory(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"path/child": "1"})
	f.SaveFiles("setup", tree{"path/child": absent, "path": "1"})
	f.SaveFiles("setup", tree{"path": "2"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"path": absent})
	f.RunIn(directory, 0, "sync", "--at", "1")
	require.Contains(t, f.RunIn(directory, exitConflict, "sync", "--at", "2").Stderr, "path: deleted here but changed in the store")
	require.NoDirExists(t, directory+"/path")
	require.Empty(t, gittest.ReadTree(t, directory))
	f.RunIn(directory, 0, "restore", "path")
	require.Equal(t, tree{"path": "1"}, gittest.ReadTree(t, directory))
}

func TestDeferredDeletionEndsAtTheLatestPositionIfTheFileIsAbsent(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"file": "1"})
	f.SaveFiles("setup", tree{"file": absent})
	f.SaveFiles("setup", tree{"other": "1"})
	directory := f.CreateCheckout()
	f.RunIn(directory, 0, "sync", "--at", "1")
	campaigntest.EditFiles(t, directory, tree{"file": absent})
	f.RunIn(directory, 0, "sync", "--at", "2")
	f.RunIn(directory, 0, "sync")
	require.Empty(t, f.RunIn(directory, 0, "changes").Stderr)
	f.SaveFiles("other", tree{"file": "2"})
	f.RunIn(directory, 0, "sync")
	require.Equal(t, tree{"file": "2", "other": "1"}, gittest.ReadTree(t, directory))
}

func TestDeferredDeletionOfASubmoduleThatReplacesADirectory(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"path/child": "1"})
	f.SaveFiles("setup", tree{"path/child": absent, "path": submodule})
	directory := f.CreateCheckout()
	runShell(t, directory, "rmdir path")
	f.RunIn(directory, 0, "sync", "--at", "1")
	f.RunIn(directory, 0, "sync")
	require.Equal(t, "deleted  path\n", f.RunIn(directory, 0, "changes").Stdout)
}

func TestKilledSyncKeepsTheDeletionOfASubmodule(t *testing.T) {
	const submoduleCount, attemptCount = 500, 3
	f := startFixture(t)
	directories, submodules := tree{}, tree{}
	for index := range submoduleCount {
		directories[fmt.Sprintf("d%d/file", index)], submodules[fmt.Sprint("d", index)] = "1", submodule
	}
	position := f.SaveFiles("setup", directories)
	f.ReplaceTree(directories, submodules)
	// The kill must precede the commit of the batch, so an attempt can miss.
	for range attemptCount {
		directory := f.CreateCheckout()
		runShell(t, directory, "rmdir d*")
		invocation := testcluster.Invocation{Arguments: []string{"sync", "--at", position}, Directory: directory, Environment: f.GetEnvironment()}
		command := testcluster.NewCommand(t, invocation)
		require.NoError(t, command.Start())
		require.Eventually(t, func() bool {
			_, err := os.Stat(filepath.Join(directory, "d0"))
			return err == nil
		}, testcluster.Timeout, 100*time.Microsecond)
		_, _ = command.Process.Kill(), command.Wait() // it may have ended
		f.RunIn(directory, 0, "sync", "--at", position)
		f.RunIn(directory, 0, "sync")
		require.Equal(t, submoduleCount, strings.Count(f.RunIn(directory, 0, "changes").Stdout, "deleted"))
	}
}
