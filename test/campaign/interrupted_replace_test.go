package campaign

import (
	"maps"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/git/gitimport"
)

// startReplaceFixture commits a tree whose import saves "a" and "b" in its first change, and "z" in its second.
func startReplaceFixture(t *testing.T) *gitFixture {
	f := startGitFixture(t, tree{"a": "1"})
	f.commitEdits(campaigntest.PrependDirectory("generated", campaigntest.GenerateManyFiles(300, "")))
	f.commitEdits(tree{"a": "2", "b": "2", "z": "2"})
	return f
}

func TestPlainImportDoesNotSkipTheDeletionsOfAnInterruptedReplace(t *testing.T) {
	for _, source := range []string{"same-commit", "later-commit", "directory"} {
		t.Run(source, func(t *testing.T) {
			f := startGitFixture(t, tree{"a": "1"})
			f.SaveFiles("agent", campaigntest.GenerateManyFiles(300, ""))
			f.runCommand(0, "export . --branch night")
			f.commitEdits(tree{"b": "1"})
			isDirectory := source == "directory"
			options := gitimport.Options{Source: f.repository, Replace: true, AsDirectory: isDirectory, Force: isDirectory}
			require.Error(t, f.interruptImport(options))
			if source == "later-commit" {
				f.commitEdits(tree{"c": "1"})
			}
			if isDirectory {
				require.Contains(t, f.runCommand(1, "import . --directory"), "had yet to delete")
				f.runCommand(0, "import . --directory --replace --force")
			} else if source == "later-commit" {
				f.requireRefusedImport("import .", "is unfinished")
			} else {
				f.runCommand(0, "import .")
			}
			require.Equal(t, gittest.ReadTree(t, f.repository), f.readStore())
		})
	}
}

func TestPlainImportKeepsFilesAfterAnInterruptedReplaceIsReverted(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1"})
	since := f.SaveFiles("agent", campaigntest.GenerateManyFiles(300, ""))
	f.runCommand(0, "export . --branch night")
	f.commitEdits(tree{"b": "1"})
	require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository, Replace: true}))
	f.Run("revert", "--agent", "import", "--since", since)
	f.runCommand(0, "import .")
	require.Len(t, f.readStore(), 302)
}

// importWithAction calls action after the import's first batch of files.
func (f *gitFixture) importWithAction(options gitimport.Options, action func()) error {
	action = sync.OnceFunc(action)
	options.Source, options.Replace, options.JobCount, options.MarkProgress = f.repository, true, 1, func() {}
	options.ReportProgress = func(progress gitimport.Progress) {
		if progress.DoneFileCount > 0 {
			action()
		}
	}
	_, err := gitimport.Import(testcluster.NewContext(f.T), f.Store, control.NewClient(f.Connect("")), options)
	return err
}

func TestReplaceKeepsTheEditsThatAgentsSaveMeanwhile(t *testing.T) {
	f := startReplaceFixture(t)
	require.NoError(t, f.importWithAction(gitimport.Options{}, func() { f.SaveFiles("agent", tree{"b": absent, "c": "2", "z": "2"}) }))
	f.runCommand(0, "export . --branch night")
	require.Equal(t, "b\nc", f.runGit("diff", "--name-only", "--no-renames", "main", "night"))
}

func TestReplaceThatConflictsMidwayIsFinishedByItsRemedy(t *testing.T) {
	for name, edits := range map[string]tree{"content": {"z": "agent"}, "collision": {"z/file": "agent"}} {
		t.Run(name, func(t *testing.T) {
			f := startReplaceFixture(t)
			err := f.importWithAction(gitimport.Options{}, func() { f.SaveFiles("agent", edits) })
			require.ErrorContains(t, err, "the import is unfinished")
			f.runCommand(1, "export . --branch night")
			f.runCommand(exitConflict, "import .")
			f.runAdvisedCommands(err.Error())
			expected := gittest.ReadTree(t, f.repository)
			delete(expected, "z")
			maps.Copy(expected, edits)
			require.Equal(t, expected, f.readStore())
			f.runCommand(0, "export . --branch night")
		})
	}
}

func TestDirectoryImportThatLosesAConflictKeepsTheAgentsFile(t *testing.T) {
	f := startReplaceFixture(t)
	err := f.importWithAction(gitimport.Options{AsDirectory: true}, func() { f.SaveFiles("agent", tree{"z": "agent"}) })
	require.ErrorContains(t, err, `"z" conflicts`)
	f.requireRefusal(1, "import . --directory --replace", "z: saved at position")
	f.requireTreeAfterImport("--directory "+advisedFlagsPattern.FindStringSubmatch(err.Error())[1], gittest.ReadTree(t, f.repository))
}
