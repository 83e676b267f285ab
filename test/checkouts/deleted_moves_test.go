package checkouts

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestSyncReportsAMoveOfADeletedFile(t *testing.T) {
	for name, testCase := range map[string]struct {
		resolution    []string
		expectedPaths string
	}{
		"restored": {[]string{"restore", "login/debug"}, "login/main\n"},
		"resolved": {[]string{"save", "--resolved", "login/debug"}, "login/debug\nlogin/main\n"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.SaveFiles("setup", tree{"auth/main": "main", "auth/debug": "debug"})
			directory := f.CreateCheckout()
			runShell(t, directory, "mv auth login")
			f.SaveFiles("other", tree{"auth/debug": absent})
			require.Contains(t, f.RunIn(directory, exitConflict, "sync").Stderr, "login/debug")
			runShell(t, directory, "echo edit >>login/debug")
			require.Contains(t, f.RunIn(directory, exitConflict, "save").Stderr, "login/debug")
			f.RunIn(directory, 0, testCase.resolution...)
			f.RunIn(directory, 0, "save")
			f.RunIn(directory, 0, "sync")
			require.Equal(t, testCase.expectedPaths, f.Run("ls"))
		})
	}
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

func TestKnownIssueSyncMissesAnEditedMoveOfADeletedFile(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"old": "debug\n"})
	directory := f.CreateCheckout()
	runShell(t, directory, "cp old new; echo edit >>new; rm old")
	f.SaveFiles("other", tree{"old": absent})
	result := f.Invoke(testcluster.Invocation{Arguments: []string{"sync"}, Directory: directory})
	require.Contains(t, []int{0, exitConflict}, result.ExitCode, result.Stderr)
	knownissue.ExpectFailure(t, result.ExitCode == exitConflict, "sync reports a conflict", result.Stdout)
}
