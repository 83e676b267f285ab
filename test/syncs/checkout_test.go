package syncs

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func TestSyncHandlesEveryChangeOfTypeInBothDirections(t *testing.T) {
	f, random := startFixture(t), rand.New(rand.NewPCG(1, 1))
	trees := []tree{{}}
	for range 30 {
		trees = append(trees, campaigntest.GenerateTree(random))
		f.ReplaceTree(trees[len(trees)-2], trees[len(trees)-1])
	}
	directory := f.CreateCheckout()
	for range 60 {
		position := random.IntN(len(trees))
		f.RunIn(directory, 0, "sync", "--at", fmt.Sprint(position))
		require.Equal(t, campaigntest.DescribeCheckout(trees[position]), gittest.ReadTree(t, directory))
		require.Empty(t, f.RunIn(directory, 0, "changes").Stdout)
	}
}

func TestSaveFindsEveryEditAndHonorsGitignore(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{
		".gitignore": "\xef\xbb\xbf*.o\r\nbuild/\r\n", "src/.gitignore": "!keep.o\n",
		"build/tracked": "1", "same-size": "1", "script": "executable:1",
		"emptied": "1", "file": "1", "directory/a/b": "1", "chmod": "1", "module": submodule, "untouched": "1",
	})
	directory, follower := f.CreateCheckout(), f.CreateCheckout()
	before, err := os.Stat(filepath.Join(directory, "same-size"))
	require.NoError(t, err)
	gittest.WriteFile(t, directory, "same-size", "2")
	require.NoError(t, os.Chtimes(filepath.Join(directory, "same-size"), before.ModTime(), before.ModTime()))
	gittest.WriteFile(t, directory, "script", "2")
	campaigntest.EditFiles(t, directory, tree{"file": absent, "directory": "symlink:dangling"})
	campaigntest.EditFiles(t, directory, tree{
		"build/tracked": "2", "src/keep.o": "2", "emptied": "", "file/below": "2", "chmod": "executable:1", "\xff name": "2",
	})
	expected := gittest.ReadTree(t, directory)
	campaigntest.EditFiles(t, directory, tree{
		"a.o": "ignored", "build/output": "ignored", "module/inside": "ignored", "nested/.git/HEAD": "", "nested/file": "",
	})

	require.Contains(t, f.RunIn(directory, 0, "changes").Stdout, "deleted  directory/a/b\n")
	require.Contains(t, f.RunIn(filepath.Join(directory, "src"), 0, "save", "keep.o").Stdout, "applied at position 2")
	require.Contains(t, f.RunIn(directory, 0, "save", "--allow-deletions").Stderr, "nested git repository")
	require.Equal(t, "nothing to save\n", f.RunIn(directory, 0, "save").Stdout)
	require.Contains(t, f.RunIn(directory, 1, "save", "misspelled").Stderr, "misspelled does not exist")

	untouched, err := os.Stat(filepath.Join(follower, "untouched"))
	require.NoError(t, err)
	f.RunIn(follower, 0, "sync")
	require.Equal(t, expected, gittest.ReadTree(t, follower))
	after, err := os.Stat(filepath.Join(follower, "untouched"))
	require.NoError(t, err)
	require.Equal(t, untouched.ModTime(), after.ModTime())

	// A file that was saved here and deleted by another agent is in no net difference.
	f.SaveFiles("other", tree{"src/keep.o": absent})
	f.RunIn(directory, 0, "sync")
	require.NoFileExists(t, filepath.Join(directory, "src/keep.o"))
}

func TestConflictsKeepEditsAndBlockSaves(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"clean": "a\nb\nc\n", "overlap": "a\n", "binary": "\x00", "gone": "a\n", "removed": "a\n", "mode": "a\n"})
	directory := f.CreateCheckout()
	f.SaveFiles("winner", tree{
		"clean": "A\nb\nc\n", "overlap": "theirs\n", "binary": "\x00theirs", "gone": absent, "removed": "theirs\n",
		"mode": "executable:a\n", "added": "theirs\n", "x/y": "theirs\n",
	})
	campaigntest.EditFiles(t, directory, tree{
		"clean": "a\nb\nC\n", "overlap": "ours\n", "binary": "\x00ours", "gone": "ours\n",
		"removed": absent, "mode": "ours\n", "added": "ours\n", "x": "ours\n",
	})
	edited := gittest.ReadTree(t, directory)
	require.Contains(t, f.RunIn(directory, exitConflict, "save").Stderr, "overlap: version_mismatch, by agent winner at position 2")
	require.Equal(t, edited, gittest.ReadTree(t, directory))
	require.Contains(t, f.Run("show", "3"), "-a\n+ours\n")

	require.Contains(t, f.RunIn(directory, exitConflict, "sync").Stderr, "x/y: not written")
	markers := "<<<<<<< local\nours\n=======\ntheirs\n>>>>>>> position 2\n"
	maps.Copy(edited, tree{"clean": "A\nb\nC\n", "overlap": markers, "added": markers, "mode": "executable:ours\n"})
	require.Equal(t, edited, gittest.ReadTree(t, directory))
	for _, path := range []string{"overlap", "added", "binary", "gone", "removed"} {
		require.Contains(t, f.RunIn(directory, exitConflict, "save", path).Stderr, "unresolved")
	}
	require.EqualValues(t, 3, f.GetHead())

	campaigntest.EditFiles(t, directory, tree{"overlap": "both\n", "added": "both\n", "gone": absent, "x": absent})
	f.RunIn(directory, 0, "sync")
	f.RunIn(directory, 0, "save", "--resolved", "binary", "--resolved", "removed")
	require.Equal(t, gittest.ReadTree(t, directory), gittest.ReadTree(t, f.CreateCheckout()))
	require.Equal(t, "theirs\n", f.Run("cat", "x/y"))
}

func TestSyncNeverWritesThroughASymlinkOrOverItsState(t *testing.T) {
	f, outside := startFixture(t), t.TempDir()
	f.SaveFiles("setup", tree{"moved/file": "1", "moved/deleted": "1", "inner/kept": "1", "stored": "symlink:" + outside})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, outside, tree{"file": "1", "deleted": "1"})
	campaigntest.EditFiles(t, directory, tree{
		"moved": "symlink:" + outside, "link": "symlink:inner", "dangling": "symlink:" + filepath.Join(outside, "created"),
	})
	f.SaveFiles("other", tree{
		"moved/file": "2", "moved/deleted": absent, "moved/new": "2", "link/new": "2", "dangling": "2", "stored": absent, "stored/new": "2",
		".cutlog/state.db": "2", "inner/.CUTLOG/state.db": "2",
	})
	f.SaveWithoutGitRules(save.File{Path: "empty-target", Mode: client.ModeSymlink})
	require.Contains(t, f.RunIn(directory, exitConflict, "sync").Stderr, "skipped .cutlog/state.db")
	require.Equal(t, tree{"file": "1", "deleted": "1"}, gittest.ReadTree(t, outside))
	require.Equal(t, tree{"kept": "1"}, gittest.ReadTree(t, filepath.Join(directory, "inner")))
	require.Equal(t, tree{"new": "2"}, gittest.ReadTree(t, filepath.Join(directory, "stored")))
	require.NotContains(t, f.RunIn(directory, 0, "changes").Stdout, "state.db")
	require.Contains(t, f.RunIn(outside, 1, "checkout", ".").Stderr, "not empty")
	require.Contains(t, f.RunIn(outside, 1, "sync").Stderr, "not inside a checkout")

	other := startCluster(t)
	other.SaveFiles("other", tree{"a": "1"})
	other.SaveFiles("other", tree{"a": "2"})
	require.Contains(t, other.RunIn(directory, 1, "save").Stderr, "another cluster")
}

func TestSparseCheckout(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{".gitignore": "*.o\n", "src/a/x": "1", "src/ab/x": "1", "docs/x": "1"})
	directory := f.CreateCheckout("--prefix", "src/a/", "--prefix", "docs", "--prefix", "docs/deeper")
	require.Equal(t, tree{"src/a/x": "1", "docs/x": "1"}, gittest.ReadTree(t, directory))
	campaigntest.EditFiles(t, directory, tree{"src/a/y": "2", "src/a/y.o": "2", "src/outside": "2"})
	changes := f.RunIn(directory, 0, "changes")
	require.Equal(t, "added    src/a/y\n", changes.Stdout)
	require.Contains(t, changes.Stderr, "skipped src/outside")
}

func TestKilledCommandsResume(t *testing.T) {
	f, random := startFixture(t), rand.New(rand.NewPCG(2, 2))
	source, directory := t.TempDir(), t.TempDir()
	files := campaigntest.GenerateManyFiles(1500, "a\nb\nc\n")
	campaigntest.EditFiles(t, source, files)
	f.RunWithKills(random, source, "import", ".", "--jobs", "2")
	require.Equal(t, len(files), strings.Count(f.Run("log"), "  put "), "every file is saved once")

	// A kill after the last commit leaves a complete checkout, which `checkout` refuses.
	f.Run("checkout", directory, "--at", "0")
	f.RunWithKills(random, directory, "sync")
	require.Equal(t, files, gittest.ReadTree(t, directory))

	f.SaveFiles("other", campaigntest.GenerateManyFiles(300, "A\nb\nc\n"))
	campaigntest.EditFiles(t, directory, campaigntest.GenerateManyFiles(100, "a\nb\nC\n"))
	f.RunWithKills(random, directory, "sync")
	maps.Copy(files, campaigntest.GenerateManyFiles(300, "A\nb\nc\n"))
	maps.Copy(files, campaigntest.GenerateManyFiles(100, "A\nb\nC\n"))
	require.Equal(t, files, gittest.ReadTree(t, directory))

	for round := range 4 {
		before := f.GetHead()
		campaigntest.EditFiles(t, directory, tree{"counter": fmt.Sprint(round)})
		f.RunWithKills(random, directory, "save")
		require.Equal(t, before+1, f.GetHead(), "the save appears once")
	}
	require.Equal(t, gittest.ReadTree(t, directory), gittest.ReadTree(t, f.CreateCheckout()))
}
