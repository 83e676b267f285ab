package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

const (
	checkoutName     = "checkout"
	conflictExitCode = 3
)

// TestRecordCheckout archives a cluster with a checkout that has unsaved edits, a withheld file and a conflict.
func TestRecordCheckout(t *testing.T) {
	r := newRecorder(t)
	stopDev := r.startDev()
	r.putFile("other", ".gitignore", "secret.env\n")
	for _, path := range []string{"conflicted", "deleted", "saved", "src/edited", "src/unchanged", "updated"} {
		r.putFile("other", path, "first version of "+path+"\n")
	}
	r.run("checkout", checkoutName)
	checkout := filepath.Join(r.directory, checkoutName)
	gittest.WriteFile(t, checkout, "saved", "saved by the release\n")
	r.runIn(checkoutName, "save")
	for path, content := range map[string]string{
		"conflicted": "ours\n", "src/edited": "unsaved edit\n", "src/added": "unsaved file\n", "secret.env": "KEY=withheld\n",
	} {
		gittest.WriteFile(t, checkout, path, content)
	}
	r.removeFiles(checkoutName + "/deleted")
	r.putFile("other", "conflicted", "theirs\n")
	r.putFile("other", ".gitignore", "*.o\n")
	result := r.invoke(checkoutName, "", "sync")
	require.Equal(t, conflictExitCode, result.ExitCode, result.Stderr)
	r.putFile("other", "updated", "after the last sync\n")
	stopDev()
	r.writeArchive(*releaseCommit + "-checkout")
}

func TestReleasedCheckoutKeepsItsEditsConflictAndWithheldFile(t *testing.T) {
	for commit := range releases {
		t.Run(commit, func(t *testing.T) {
			if t.Parallel(); commit == "ce48c43" {
				testcluster.MarkAsSmokeTest(t)
			}
			checkReleasedCheckout(t, commit)
		})
	}
}

func checkReleasedCheckout(t *testing.T, commit string) {
	c := testcluster.StartFromArchive(t, formatArchivePath(commit+"-checkout"))
	checkout := filepath.Join(c.Directory, checkoutName)
	invoke := func(line string, expectedExitCode int) {
		result := c.Invoke(testcluster.Invocation{Arguments: strings.Fields(line), Directory: checkout})
		require.Equal(t, expectedExitCode, result.ExitCode, "%s: %s%s", line, result.Stdout, result.Stderr)
	}
	expected, head := gittest.ReadTree(t, checkout), readHead(t, c)
	require.Contains(t, expected["conflicted"], "<<<<<<<")

	invoke("save", conflictExitCode)
	require.Equal(t, head, readHead(t, c), "the position after a save with an unresolved conflict")
	require.Equal(t, expected, gittest.ReadTree(t, checkout))

	gittest.WriteFile(t, checkout, "conflicted", "resolved\n")
	invoke("sync", 0)
	if releases[commit].isEarly {
		gittest.WriteFile(t, checkout, ".cutlog/exclude", "secret.env\n")
	} else {
		invoke("save", 1) // the deletion may be a move to the withheld file
		gittest.WriteFile(t, checkout, "copy", "KEY=withheld\n")
		invoke("save --allow-deletions", 1)
		require.NoError(t, os.Remove(filepath.Join(checkout, "copy")))
	}
	invoke("save --allow-deletions", 0)
	expected = map[string]string{
		".gitignore": "*.o\n", "conflicted": "resolved\n", "saved": "saved by the release\n", "updated": "after the last sync\n",
		"src/added": "unsaved file\n", "src/edited": "unsaved edit\n", "src/unchanged": "first version of src/unchanged\n",
	}
	stored := t.TempDir()
	c.Run("checkout", stored)
	require.Equal(t, expected, gittest.ReadTree(t, stored))
	expected["secret.env"] = "KEY=withheld\n"
	require.Equal(t, expected, gittest.ReadTree(t, checkout))
}
