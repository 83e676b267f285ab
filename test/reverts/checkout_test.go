package reverts

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func TestNoCommitWritesMarkersThatSaveRefuses(t *testing.T) {
	f := startFixture(t)
	original := tree{"a": expandLines("a-b-c"), "old": "executable:moved", "link": "symlink:a", "file": "1", "binary": "\x001"}
	since := f.saveFiles("setup", original)
	f.saveFiles("reverted", tree{
		"a": expandLines("A-B-c"), "old": absent, "sub/new": "moved", "link": "symlink:b", "file": absent, "file/a": "2", "binary": "\x002",
	})
	f.saveFiles("other", tree{"a": expandLines("1-B-C"), "binary": "\x003"})
	f.saveText("reverted", "2-B-C")
	f.saveText("other", "3-B-C")
	directory, head := filepath.Join(f.CreateCheckout(), f.directory), f.GetHead()
	expected := applyEdits(original, tree{
		"a": "<<<<<<< local\n3\n=======\na\n>>>>>>> position 4 reverted\n" + expandLines("-b-C"), "binary": "\x003",
	})
	for range 2 {
		result := f.RunIn(directory, exitConflict, "revert", "--agent", "reverted", "--since", since, "--no-commit")
		require.Contains(t, result.Stdout, "mark   d/a: edited by agent other at position 5")
		require.Contains(t, result.Stdout, "keep   d/binary: ")
		require.Equal(t, expected, gittest.ReadTree(t, directory))
	}
	require.Contains(t, f.RunIn(directory, exitConflict, "save").Stderr, "conflict markers")
	require.Equal(t, head, f.GetHead())

	expected["a"] = expandLines("3-b-C")
	campaigntest.EditFiles(t, directory, tree{"a": expected["a"]})
	f.RunIn(directory, 0, "save")
	require.Equal(t, expected, f.readFiles())
}

func TestNoCommitNeedsNoSyncForLaterSaves(t *testing.T) {
	f := startFixture(t)
	f.saveText("setup", "a-b")
	position := f.saveText("reverted", "A-b")
	directory := f.CreateCheckout()
	f.saveText("other", "A-B")
	listing := f.RunIn(directory, 0, "revert", position, "--no-commit").Stdout
	require.Equal(t, "put    d/a\nwritten to the checkout: nothing was saved\n", listing)
	f.RunIn(directory, 0, "sync")
	f.RunIn(directory, 0, "save")
	f.requireText("a-B")
}

func TestNoCommitRefusesAFileThatARestoredRuleIgnores(t *testing.T) {
	f := startFixture(t)
	f.saveFiles("setup", tree{".gitignore": "*.log\n", "kept.log": "1"})
	position := f.saveFiles("reverted", tree{".gitignore": absent, "kept.log": absent})
	directory := f.CreateCheckout()
	require.Contains(t, f.RunIn(directory, 1, "revert", position, "--no-commit").Stderr, "d/kept.log: it is ignored")
	require.NoFileExists(t, filepath.Join(directory, "d", ".gitignore"))
}

func TestRefusedNoCommitWritesNothingAndAdvisesARemedy(t *testing.T) {
	f := startFixture(t)
	for name, testCase := range map[string]struct{ reverted, local tree }{
		"local-edit":      {tree{"b": "2"}, tree{"b": "local"}},
		"local-file":      {tree{"b": absent}, tree{"b": "local"}},
		"local-directory": {tree{"b": absent}, tree{"b/a": "local"}},
		"local-parent":    {tree{"sub/a": absent}, tree{"sub": "local"}},
		"ignored":         {tree{"b": absent}, tree{".gitignore": "b\n"}},
		"submodule":       {tree{"module": campaigntest.Submodule}, nil},
		"outside":         {tree{"../elsewhere": "2"}, nil},
		"stale":           {tree{"b": "2"}, nil},
	} {
		f.runSubtest(name, func(f *fixture) {
			f.saveFiles("setup", tree{"a": "1", "b": "1", "sub/a": "1"})
			root, edits := f.CreateCheckout("--prefix", name), tree{name + "/a": "2"}
			for path, description := range testCase.reverted {
				edits[filepath.Join(name, path)] = description
			}
			arguments, directory := []string{"revert", f.SaveFiles("reverted", edits), "--no-commit"}, filepath.Join(root, name)
			if name != "stale" {
				f.RunIn(root, 0, "sync")
			}
			campaigntest.EditFiles(f.T, directory, testCase.local)
			expected := gittest.ReadTree(f.T, directory)
			remedies := f.listRemedies(f.RunIn(directory, 1, arguments...).Stderr)
			require.Equal(f.T, expected, gittest.ReadTree(f.T, directory))
			require.Len(f.T, remedies, 1)
			f.RunIn(directory, 0, remedies[0]...)
			if name == "stale" {
				f.RunIn(directory, 0, arguments...)
			}
			require.Equal(f.T, applyEdits(expected, tree{"a": "1"}), gittest.ReadTree(f.T, directory))
		})
	}
}
