package syncs

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestKnownIssueKilledSyncDropsTheDeletionOfASubmodule(t *testing.T) {
	const submoduleCount, maxAttempts = 500, 50
	f := startFixture(t)
	directories, submodules := tree{}, tree{}
	for index := range submoduleCount {
		directories[fmt.Sprintf("d%d/file", index)], submodules[fmt.Sprint("d", index)] = "1", submodule
	}
	position := f.SaveFiles("setup", directories)
	f.ReplaceTree(directories, submodules)
	deletionCount := submoduleCount
	// The kill must precede the commit of the batch, so an attempt can miss.
	for attempt := 0; attempt < maxAttempts && deletionCount == submoduleCount; attempt++ {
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
		deletionCount = strings.Count(f.RunIn(directory, 0, "changes").Stdout, "deleted")
	}
	knownissue.ExpectFailure(t, deletionCount == submoduleCount, "every deletion remains", deletionCount)
}
