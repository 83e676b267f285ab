package syncs

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/checkout"
)

func TestMarkersDoNotReplaceAnUnresolvedConflict(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"file": "1\n2\n3\n"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"file": absent})
	f.SaveFiles("other", tree{"file": "1\n2\nfix\n"})
	f.RunIn(directory, exitConflict, "sync")
	campaigntest.EditFiles(t, directory, tree{"file": "own\n2\n3\n"})
	f.SaveFiles("other", tree{"file": "other\n2\nfix\n"})
	f.RunIn(directory, exitConflict, "sync")
	campaigntest.EditFiles(t, directory, tree{"file": "own\nother\n2\n3\n"})
	f.RunIn(directory, exitConflict, "save")
	f.RunIn(directory, 0, "save", "--resolved", "file")
}

func TestResolvedCoversOnlyPrintedConflicts(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"d/edited": "1\n", "d/deleted": "content", "d/kept": "2"})
	edited, deleted := f.CreateCheckout("--prefix", "d"), f.CreateCheckout("--prefix", "d")
	campaigntest.EditFiles(t, edited, tree{"d/edited": "own\n"})
	campaigntest.EditFiles(t, deleted, tree{"d/deleted": absent})
	f.SaveFiles("other", tree{"d/edited": "other\n", "d/deleted": absent, "renamed": "content"})
	for _, directory := range []string{deleted, edited} {
		// This is the state of a rebase that was killed after its sync, before it printed anything.
		local, err := checkout.Open(directory)
		require.NoError(t, err)
		_, err = local.Sync(testcluster.NewContext(t), f.Store, nil, 2)
		require.NoError(t, err)
		require.NoError(t, local.Close())
		require.Contains(t, f.RunIn(directory, exitConflict, "save", "--rebase", "--resolved", ".").Stderr, "--resolved covers only")
		require.EqualValues(t, 2, f.GetHead())
		f.RunIn(directory, 0, "save", "--rebase", "--resolved", ".")
	}
}

func TestSyncDoesNotMergeIntoAnotherFile(t *testing.T) {
	f := startFixture(t)
	files := tree{"current": "first\n2\n3\n", "next": "second\n2\n3\n", "a": "third\n2\n3\n", "d": "fourth\n2\n3\n"}
	f.SaveFiles("setup", files)
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"current": "first\n2\nown\n", "a": "third\n2\nown\n"})
	for _, rename := range [][2]string{{"current", "previous"}, {"next", "current"}, {"a", "b"}, {"b", "c"}, {"d", "b"}} {
		f.SaveFiles("other", tree{rename[0]: absent, rename[1]: files[rename[0]]})
		files[rename[1]] = files[rename[0]]
	}
	require.Contains(t, f.RunIn(directory, exitConflict, "sync").Stderr, "current: changed on both sides")
	require.Equal(t, tree{"current": "first\n2\nown\n", "previous": "first\n2\n3\n", "b": "fourth\n2\n3\n", "c": "third\n2\nown\n"},
		gittest.ReadTree(t, directory))
	f.RunIn(directory, exitConflict, "save")
}

func TestAssertedDirectoryLosesToAnAddedFile(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"migrations/1": "1", "index": "1"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"index": "2"})
	f.SaveFiles("other", tree{"migrations/2": "2", "new/file": "1"})
	for _, path := range []string{"migrations", "new"} {
		f.RunIn(directory, exitConflict, "save", "--rebase", "--assert", path)
	}
	f.RunIn(directory, 0, "sync")
	f.RunIn(directory, 0, "save", "--assert", "migrations", "--assert", "new")
}

func TestRedactedRulesAboveAPrefixAreAnError(t *testing.T) {
	f := startArchivingFixture(t)
	f.SaveFiles("setup", tree{".gitignore": "*.env\n# secret\n", "src/main": "1"})
	f.SaveFiles("other", tree{".gitignore": "*.env\n"})
	f.Run("redact", ".gitignore", "--from", "1", "--to", "1", "--force")
	directory := t.TempDir()
	require.Contains(t, f.RunIn(directory, 1, "checkout", ".", "--prefix", "src", "--at", "1").Stderr, ".gitignore")
	campaigntest.EditFiles(t, directory, tree{"src/local.env": "password"})
	f.RunIn(directory, 1, "save")
	f.RunIn(directory, 0, "sync")
	require.Equal(t, "nothing to save\n", f.RunIn(directory, 0, "save").Stdout)
}

func TestUnsavedEditsAreMergedAfterARestore(t *testing.T) {
	f := startArchivingFixture(t)
	text := formatNumberedLines("line", 9)
	f.SaveFiles("setup", tree{"file": text, "lost": "1\n"})
	behind := f.CreateCheckout()
	f.SaveFiles("other", tree{"file": text + "other\n"})
	f.Run("backup")
	f.SaveFiles("other", tree{"lost": "2\n"})
	ahead := f.CreateCheckout()
	campaigntest.EditFiles(t, behind, tree{"file": "own\n" + text})
	campaigntest.EditFiles(t, ahead, tree{"file": text + "other\nahead\n", "lost": "3\n"})
	f.Stop()
	cluster := testcluster.Restore(t, f.GetArchiveURL(), "--sequencers", "1", "--indexers", "1", fmt.Sprint("--restore-position=", 2))
	restored := &fixture{&campaigntest.Fixture{Cluster: cluster, T: t, Store: cluster.Dial()}}

	restored.runAdvisedCommand(behind, restored.RunIn(behind, 1, "sync").Stderr)
	restored.RunIn(behind, 0, "save")
	require.Equal(t, "own\n"+text+"other\n", restored.Run("cat", "file"))

	// Position 3 is now another change, and a sync would overwrite the last copy of the lost one.
	require.Contains(t, restored.RunIn(ahead, 1, "sync", "--adopt-history").Stderr, "changes --patch")
	result := restored.RunIn(ahead, 1, "changes", "--patch")
	require.Contains(t, result.Stdout, "\n+ahead\n")
	require.NotContains(t, result.Stdout, "lost")
	require.Contains(t, result.Stderr, "\n  lost")
}
