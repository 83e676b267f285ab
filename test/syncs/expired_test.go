package syncs

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/checkout"
)

func startArchivingFixture(t *testing.T) *fixture {
	t.Parallel()
	cluster := testcluster.Start(t, "--sequencers", "1", "--indexers", "1")
	return &fixture{&campaigntest.Fixture{Cluster: cluster, T: t, Store: cluster.Dial()}}
}

// collectHistory expires every position so far.
func (f *fixture) collectHistory() {
	f.SaveFiles("other", tree{"marker": fmt.Sprint(f.GetHead())})
	f.Run("gc", "--before", f.SaveFiles("other", tree{"marker": absent}), "--force")
}

func TestCheckoutAtExpiredPositionKeepsEdits(t *testing.T) {
	f := startArchivingFixture(t)
	text := formatNumberedLines("line", 9)
	edited := strings.Replace(text, "line_0 ", "own ", 1)
	f.SaveFiles("setup", tree{
		".gitignore": "*.o\n", "d/current": text, "d/stale": text, "d/late": text, "d/renamed": "r" + text, "d/deleted": "1", "d/unedited": "1",
		"d/removed": "1", "d/kept": "1", "e/added": "1",
	})
	directory, sparse := f.CreateCheckout(), f.CreateCheckout("--prefix", "d")
	campaigntest.EditFiles(t, directory, tree{"d/current": edited, "d/late": edited, "d/renamed": "r" + edited, "d/deleted": absent})
	f.SaveFiles("other", tree{"d/stale": text + "other\n", "d/unedited": "2", "d/removed": absent, "d/new": "1"})
	f.collectHistory()
	f.SaveFiles("other", tree{"d/late": text + "other\n", "d/renamed": absent, "d/moved": "r" + text})

	// These bases are in the oldest retained tree.
	require.Contains(t, f.RunIn(directory, 0, "changes", "--patch").Stdout, "+own ")
	f.RunIn(directory, 0, "restore", "d/deleted")
	campaigntest.EditFiles(t, directory, tree{".gitignore": "*.a\n", "d/deleted": absent, "d/stale": edited})
	f.RunIn(directory, 0, "save", "d/current", "d/kept", "d/deleted")

	for _, arguments := range [][]string{{"changes", "--patch"}, {"restore", "d/stale"}} {
		require.Contains(t, f.RunIn(directory, 1, arguments...).Stderr, "run `cutlog sync`")
	}
	require.Contains(t, f.RunIn(directory, exitConflict, "sync").Stderr, "d/stale: changed on both sides")
	require.Equal(t, tree{
		".gitignore": "*.a\n", "d/current": edited, "d/stale": edited, "d/late": edited + "other\n", "d/moved": "r" + edited,
		"d/unedited": "2", "d/new": "1", "d/kept": "1", "e/added": "1",
	}, gittest.ReadTree(t, directory))
	require.Contains(t, f.RunIn(directory, 0, "changes", "--patch").Stdout, "-other\n")
	f.RunIn(directory, 0, "restore", "d/stale")
	f.RunIn(directory, 0, "save")

	f.RunIn(sparse, 0, "sync", "--add", "e")
	expected := gittest.ReadTree(t, directory)
	delete(expected, ".gitignore")
	require.Equal(t, expected, gittest.ReadTree(t, sparse))
}

func TestRedactedBaseIsAConflict(t *testing.T) {
	f := startArchivingFixture(t)
	f.SaveFiles("setup", tree{"config": "secret\n1\n2\n3\n"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"config": "secret\n1\n2\nown\n"})
	f.SaveFiles("other", tree{"config": "1\n2\n3\n"})
	f.Run("redact", "config", "--from", "1", "--to", "1", "--force")
	for _, arguments := range [][]string{{"changes", "--patch"}, {"restore", "config"}} {
		require.Contains(t, f.RunIn(directory, 1, arguments...).Stderr, "run `cutlog sync`")
	}
	f.RunIn(directory, exitConflict, "save", "--rebase")
	require.Equal(t, tree{"config": "secret\n1\n2\nown\n"}, gittest.ReadTree(t, directory))
	f.RunIn(directory, 0, "restore", "config")
	require.Equal(t, tree{"config": "1\n2\n3\n"}, gittest.ReadTree(t, directory))
}

func TestExpiredRenameKeepsADeletionInConflict(t *testing.T) {
	f := startArchivingFixture(t)
	f.SaveFiles("setup", tree{"src/a": "content", "src/kept": "1"})
	synced, unsynced := f.CreateCheckout("--prefix", "src"), f.CreateCheckout()
	f.SaveFiles("other", tree{"src/a": absent, "lib/a": "content"})
	campaigntest.EditFiles(t, synced, tree{"src/a": absent})
	campaigntest.EditFiles(t, unsynced, tree{"src/a": absent})
	f.RunIn(synced, exitConflict, "sync")
	f.collectHistory()
	f.RunIn(synced, 0, "sync")
	require.Contains(t, f.RunIn(unsynced, exitConflict, "sync").Stderr, "has expired")
	for _, directory := range []string{synced, unsynced} {
		require.Contains(t, f.RunIn(directory, 0, "changes", "--json").Stdout, "renamed_in_store")
		require.Contains(t, f.RunIn(directory, 0, "changes", "--patch").Stderr, "conflict src/a")
		campaigntest.EditFiles(t, directory, tree{"src/kept": "2"})
		result := f.RunIn(directory, 0, "changes", "--patch")
		require.Contains(t, result.Stderr, "conflict src/a")
		require.True(t, strings.HasPrefix(result.Stdout, "diff --git a/src/kept "), result.Stdout)
		f.RunIn(directory, 0, "restore", "src/kept")
		f.RunIn(directory, exitConflict, "save")
		f.RunIn(directory, 0, "save", "--resolved", "src/a")
		require.Empty(t, f.RunIn(directory, 0, "changes").Stdout)
	}
}

func TestKilledRebaseDoesNotSaveAPartOfItsPaths(t *testing.T) {
	f := startFixture(t)
	directory := f.createLosingCheckout(tree{"src/a": "api"}, tree{"src/a": "2"}, tree{"src/a": absent, "lib/a": "api"})
	// This is the state of a rebase that was killed after its sync, before it printed anything.
	local, err := checkout.Open(directory)
	require.NoError(t, err)
	_, err = local.Sync(testcluster.NewContext(t), f.Store, nil, f.GetHead())
	require.NoError(t, err)
	require.NoError(t, local.Close())

	refusal := f.RunIn(directory, 1, "save", "--rebase", "src").Stderr
	require.EqualValues(t, 2, f.GetHead())
	require.Contains(t, f.runAdvisedCommand(directory, refusal), "renamed src/a to lib/a")
	f.RunIn(directory, 0, "save", "--rebase", "src")
}
