package campaign

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func TestCheckoutAtCollectedPositionKeepsItsEdits(t *testing.T) {
	f := startFixture(t)
	const text = "1\n2\n3\n4\n5\n"
	f.saveFiles("agent", tree{"merged": text, "expired": text, "saved": text, "restored": text, "same": text, "deleted": text, "moved": text})
	directory := f.createCheckout()
	editFiles(t, directory, tree{
		"merged": "local\n" + text, "expired": "local\n" + text, "saved": "local", "restored": "local", "new": "local",
	})
	f.saveFiles("agent", tree{"expired": text + "store\n", "deleted": absent, "moved": absent, "moved/file": text})
	f.Run("gc", "--before", "head")
	f.saveFiles("agent", tree{"merged": text + "store\n"})

	f.runIn(directory, 0, "save", "saved", "same")
	f.runIn(directory, 0, "restore", "restored")
	require.Contains(t, f.runIn(directory, 1, "restore", "expired").Stderr, "run `cutlog sync`")
	require.Contains(t, f.runIn(directory, 1, "sync", "--at", "1").Stderr, "position_expired")
	require.Contains(t, f.runIn(directory, exitConflict, "sync").Stderr, "expired: changed on both sides, and its base was collected")
	expected := tree{
		"merged": "local\n" + text + "store\n", "expired": "local\n" + text, "saved": "local", "restored": text, "same": text,
		"moved/file": text, "new": "local",
	}
	require.Equal(t, expected, gittest.ReadTree(t, directory))

	f.runIn(directory, exitConflict, "save")
	f.runIn(directory, 0, "restore", "expired")
	f.runIn(directory, 0, "save")
	expected["expired"] = text + "store\n"
	require.Equal(t, expected, gittest.ReadTree(t, f.createCheckout()))
}

func TestCheckoutsAtCollectedPositionsReachAnyTree(t *testing.T) {
	f, random := startFixture(t), rand.New(rand.NewPCG(1, 2))
	var files tree
	var directories, sparseDirectories []string
	for index := range 6 {
		next := generateTree(random)
		next[fmt.Sprint("sparse/", index)] = "content"
		f.replaceTree(files, next)
		files, directories = next, append(directories, f.createCheckout())
		sparseDirectories = append(sparseDirectories, f.createCheckout("--prefix", "sparse"))
	}
	f.Run("gc", "--before", "head")
	for index, directory := range directories {
		f.runIn(directory, 0, "sync")
		require.Equal(t, describeCheckout(files), gittest.ReadTree(t, directory))
		f.runIn(sparseDirectories[index], 0, "sync")
		require.Equal(t, tree{"sparse/5": "content"}, gittest.ReadTree(t, sparseDirectories[index]))
	}
}

func TestExportKeepsItsLineageAfterCollection(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1", "b": "1", "c": "1"})
	f.saveFiles("agent", tree{"a": "2"})
	f.runCommand(0, "export . --branch night")
	firstExport := f.runGit("rev-parse", "night")
	f.Run("tag", "middle", f.saveFiles("agent", tree{"b": absent}))
	expiredPosition := f.saveFiles("agent", tree{"a": "3"})
	f.Run("gc", "--before", f.saveFiles("agent", tree{"a": "4"}))

	require.Contains(t, f.runCommand(1, "export . --branch other --at "+expiredPosition), "position_expired")
	require.Contains(t, f.runCommand(0, "export . --branch night --every 1"), "its history hash was not checked")
	require.Equal(t, firstExport, f.runGit("rev-parse", "night~2"))
	require.Equal(t, "D\tb", f.runGit("diff", "--name-status", "night~2", "night~1"))
	f.runCommand(0, "export . --branch other")
	require.Equal(t, f.runGit("rev-parse", "main", "night^{tree}"), f.runGit("rev-parse", "other^", "other^{tree}"))

	f.Run("tag", "--delete", "import")
	f.Run("tag", "--delete", "--force", "git-"+f.runGit("rev-parse", "main"))
	require.Equal(t, "keep the tree at position 3: tag middle\nkeep the history from position 5\n", f.Run("gc", "--before", "head"))
	f.runCommand(0, "export . --branch third --parent main")
	require.Equal(t, f.runGit("rev-parse", "main", "night^{tree}"), f.runGit("rev-parse", "third^", "third^{tree}"))
}

func TestImportKeepsWorkWhoseChangesWereCollected(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1", "b": "1", "c": "1"})
	f.saveFiles("agent", tree{"a": "2", "b": absent})
	f.Run("gc", "--before", f.saveFiles("agent", tree{"d": "1"}))
	require.Contains(t, f.runCommand(0, "import ."), "imported already")
	f.commitEdits(tree{"c": "2"})
	refusal := f.runCommand(1, "import . --replace")
	require.Contains(t, refusal, "work on 3 files")
	require.Contains(t, refusal, "deleted by a change that was collected")
	f.runCommand(0, "export . --branch night")
	f.runCommand(0, "import . --replace")
	require.Equal(t, tree{"a": "1", "b": "1", "c": "2"}, gittest.ReadTree(t, f.createCheckout()))
}
