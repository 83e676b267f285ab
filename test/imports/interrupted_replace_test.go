package imports

import (
	"maps"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/importtest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/git/gitimport"
)

// startReplaceFixture commits a tree whose import saves "a" and "b" in its first change, and "z" in its second.
func startReplaceFixture(t *testing.T) *gitFixture {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	f.CommitEdits(campaigntest.PrependDirectory("generated", campaigntest.GenerateManyFiles(300, "")))
	f.CommitEdits(tree{"a": "2", "b": "2", "z": "2"})
	return f
}

func TestPlainImportDoesNotSkipTheDeletionsOfAnInterruptedReplace(t *testing.T) {
	for _, source := range []string{"same-commit", "later-commit", "directory"} {
		t.Run(source, func(t *testing.T) {
			f := campaigntest.StartGitFixture(t, tree{"a": "1"})
			f.SaveFiles("agent", campaigntest.GenerateManyFiles(300, ""))
			f.RunCommand(0, "export . --branch night")
			f.CommitEdits(tree{"b": "1"})
			isDirectory := source == "directory"
			options := gitimport.Options{Source: f.Repository, Replace: true, AsDirectory: isDirectory, Force: isDirectory}
			require.Error(t, importtest.InterruptImport(f.Fixture, options))
			if source == "later-commit" {
				f.CommitEdits(tree{"c": "1"})
			}
			if isDirectory {
				require.Contains(t, f.RunCommand(1, "import . --directory"), "had yet to delete")
				f.RunCommand(0, "import . --directory --replace --force")
			} else if source == "later-commit" {
				f.RequireRefusedImport("import .", "is unfinished")
			} else {
				f.RunCommand(0, "import .")
			}
			require.Equal(t, gittest.ReadTree(t, f.Repository), f.ReadStore())
		})
	}
}

func TestPlainImportKeepsFilesAfterAnInterruptedReplaceIsReverted(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	since := f.SaveFiles("agent", campaigntest.GenerateManyFiles(300, ""))
	f.RunCommand(0, "export . --branch night")
	f.CommitEdits(tree{"b": "1"})
	require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository, Replace: true}))
	f.Run("revert", "--agent", "import", "--since", since)
	f.RunCommand(0, "import .")
	require.Len(t, f.ReadStore(), 302)
}

// importWithAction calls action after the import's first batch of files.
func importWithAction(f *gitFixture, options gitimport.Options, action func()) error {
	action = sync.OnceFunc(action)
	options.Source, options.Replace, options.JobCount, options.MarkProgress = f.Repository, true, 1, func() {}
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
	require.NoError(t, importWithAction(f, gitimport.Options{}, func() { f.SaveFiles("agent", tree{"b": absent, "c": "2", "z": "2"}) }))
	f.RunCommand(0, "export . --branch night")
	require.Equal(t, "b\nc", f.RunGit("diff", "--name-only", "--no-renames", "main", "night"))
}

func TestReplaceThatConflictsMidwayIsFinishedByItsRemedy(t *testing.T) {
	for name, edits := range map[string]tree{"content": {"z": "agent"}, "collision": {"z/file": "agent"}} {
		t.Run(name, func(t *testing.T) {
			f := startReplaceFixture(t)
			err := importWithAction(f, gitimport.Options{}, func() { f.SaveFiles("agent", edits) })
			require.ErrorContains(t, err, "the import is unfinished")
			f.RunCommand(1, "export . --branch night")
			f.RunCommand(exitConflict, "import .")
			f.RunAdvisedCommands(err.Error())
			expected := gittest.ReadTree(t, f.Repository)
			delete(expected, "z")
			maps.Copy(expected, edits)
			require.Equal(t, expected, f.ReadStore())
			f.RunCommand(0, "export . --branch night")
		})
	}
}

func TestDirectoryImportThatLosesAConflictKeepsTheAgentsFile(t *testing.T) {
	f := startReplaceFixture(t)
	err := importWithAction(f, gitimport.Options{AsDirectory: true}, func() { f.SaveFiles("agent", tree{"z": "agent"}) })
	require.ErrorContains(t, err, `"z" conflicts`)
	f.RequireRefusal(1, "import . --directory --replace", "z: saved at position")
	f.RequireTreeAfterImport("--directory "+campaigntest.AdvisedFlagsPattern.FindStringSubmatch(err.Error())[1],
		gittest.ReadTree(t, f.Repository))
}
