package imports

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/importtest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/git/gitimport"
)

// requireRefusedPartialExport requires that an export to the branch night changes no ref, and that its remedy succeeds.
func requireRefusedPartialExport(f *gitFixture) {
	f.T.Helper()
	refs := f.RunGit("for-each-ref")
	require.Contains(f.T, f.RunCommand(1, "export . --branch night"), "repeat the export with --skip-unfinished-import")
	require.Equal(f.T, refs, f.RunGit("for-each-ref"))
	require.Contains(f.T, f.RunCommand(0, "export . --branch night --skip-unfinished-import"), "left out")
}

func TestExportKeepsACommitImportedAfterAnInterruptedDirectory(t *testing.T) {
	f := campaigntest.StartFixture(t).WithRepository(gittest.InitRepository(t))
	f.CommitEdits(campaigntest.GenerateManyFiles(300, ""))
	campaigntest.EditFiles(t, f.Repository, tree{"a-untracked": "1"})
	require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository, AsDirectory: true}))
	f.RequireRefusal(1, "import .", "repeat the import with --replace")
	f.RunCommand(0, "import . --replace")
	f.SaveFiles("agent", tree{"feature": "1", "fix": "1"})
	f.RunCommand(0, "export . --branch night --every 1")
	require.Equal(t, "feature\nfix", f.RunGit("diff", "--name-only", "main", "night"))
}

func TestExportKeepsADirectoryImportedAfterAnInterruptedCommit(t *testing.T) {
	f := campaigntest.StartFixture(t).WithRepository(gittest.InitRepository(t))
	f.CommitEdits(campaigntest.GenerateManyFiles(300, ""))
	require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository}))
	f.RunCommand(0, "import . --directory --replace")
	f.RunCommand(0, "export . --branch night --every 1")
	require.Empty(t, f.RunGit("diff", "--name-only", "main", "night"))
	require.Equal(t, "1", f.RunGit("rev-list", "--count", "night"))
}

func TestImportAfterARevertedInterruptionIsComplete(t *testing.T) {
	for _, commandLine := range []string{"import .", "import . --replace"} {
		t.Run(commandLine, func(t *testing.T) {
			f, files := campaigntest.StartFixture(t).WithRepository(gittest.InitRepository(t)), campaigntest.GenerateManyFiles(300, "")
			f.CommitEdits(files)
			require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository}))
			f.Run("revert", "--agent", "import", "--since", "0")
			f.RunCommand(0, commandLine)
			require.Equal(t, files, f.ReadStore())
		})
	}
}

func TestResumedReplaceMakesTheTreeEqualOrRefuses(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"deleted": "1", "same": "1", "upstream": "1"})
	f.CommitEdits(tree{"deleted": absent, "upstream": "2"})
	require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository, Replace: true}))
	f.SaveFiles("agent", tree{"same": "agent", "created": "agent"})
	f.RequireRefusedImport("import . --replace", "created: saved at position 3\n  same: saved at position 3")
	require.Equal(t, tree{"same": "1", "upstream": "2"}, f.ReadStore())
}

func TestExportContinuesAfterTheSkippedImportCompletesAtItsPosition(t *testing.T) {
	f, directory := campaigntest.StartGitFixture(t, tree{"a": "1"}), t.TempDir()
	campaigntest.EditFiles(t, directory, campaigntest.GenerateManyFiles(300, ""))
	require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: directory}))
	f.SaveFiles("agent", tree{"notes": "1"})
	requireRefusedPartialExport(f)
	head, stored := f.GetHead(), f.ReadStore()
	for path := range campaigntest.GenerateManyFiles(300, "") {
		if _, isStored := stored[path]; !isStored {
			campaigntest.EditFiles(t, directory, tree{path: absent})
		}
	}
	f.Run("import", directory)
	require.Equal(t, head, f.GetHead())
	f.RunGit("branch", "later", "night")
	for _, branch := range []string{"night", "later"} {
		f.RunCommand(0, "export . --every 1 --branch "+branch)
		require.Equal(t, f.ReadStore(), gittest.ReadTree(t, f.CreateClone("--branch", branch)))
		f.SaveFiles("agent", tree{"notes": branch})
	}
}

func TestReplaceSupersedesTheDeletionsOfAnInterruptedCommit(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1", "obsolete": "1"})
	f.CommitEdits(tree{"obsolete": absent, "b": "1"})
	require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository, Replace: true}))
	f.RunCommand(0, "import . --directory --replace")
	f.SaveFiles("agent", tree{"notes": "1"})
	f.RunCommand(0, "export . --branch night --per-tag")
	require.Equal(t, "notes", f.RunGit("diff", "--name-only", "main", "night"))
	require.NotContains(t, f.RunGit("log", "night"), "superseded")
	f.RunCommand(1, "export . --branch partial --at 2")
}

func TestPutWithoutAModeUndoesAnInterruptedImport(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1", "obsolete": "1"})
	f.CommitEdits(tree{"obsolete": absent, "b": "1"})
	require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository, Replace: true}))
	ctx := testcluster.NewContext(t)
	agent, err := f.Store.OpenAgent(ctx, "agent")
	require.NoError(t, err)
	_, err = agent.Save(ctx, client.Change{Files: []client.Operation{client.Put("obsolete", []byte("1"), client.BaseVersion(0))}})
	require.NoError(t, err)
	f.RunCommand(0, "export . --branch night")
	require.Equal(t, f.RunGit("rev-parse", "main^"), f.RunGit("rev-parse", "night"))
}

func TestImportAdoptsAnEditedFileOfAnInterruptedCommit(t *testing.T) {
	f, directory := campaigntest.StartGitFixture(t, tree{"a": "1", "obsolete": "1"}), t.TempDir()
	f.CommitEdits(tree{"obsolete": absent, "b": "1"})
	require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository, Replace: true}))
	f.SaveFiles("agent", tree{"obsolete": "2"})
	campaigntest.EditFiles(t, directory, tree{"obsolete": "2"})
	f.Run("import", directory)
	f.RunCommand(0, "export . --branch night")
}

func TestPlainImportFinishesAnInterruptedReplaceAndKeepsLaterEdits(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"deleted": "1", "same": "1", "upstream": "1"})
	f.CommitEdits(tree{"deleted": absent, "upstream": "2"})
	require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository, Replace: true}))
	f.SaveFiles("agent", tree{"same": "agent", "created": "agent"})
	f.RequireRefusal(1, "import . --replace", "same: saved at position 3")
	otherCommit := f.RunGit("commit-tree", "-p", "main", "-m", "Other", "main^{tree}")
	require.Contains(t, f.RunCommand(1, "import . --ref "+otherCommit), "is unfinished")
	f.RunCommand(0, "import .")
	require.Equal(t, tree{"same": "agent", "created": "agent", "upstream": "2"}, f.ReadStore())
	require.Contains(t, f.RunCommand(1, "import . --replace"), "same: saved at position 3")
	f.RunCommand(0, "export . --branch night")
	require.Equal(t, "created\nsame", f.RunGit("diff", "--name-only", "main", "night"))
}

func TestAnotherRepositoryDoesNotCompleteAnInterruptedImport(t *testing.T) {
	for name, isLibraryImported := range map[string]bool{"added": false, "updated": true} {
		t.Run(name, func(t *testing.T) {
			f := campaigntest.StartGitFixture(t, tree{"app/main": "1", "app/old": "1"})
			library := f.WithRepository(gittest.InitRepository(t))
			if library.CommitEdits(tree{"lib/a": "1"}); isLibraryImported {
				library.RunCommand(0, "import .")
			}
			library.CommitEdits(tree{"lib/b": "1"})
			commit := f.CommitEdits(tree{"app/old": absent, "app/new": "1"})
			require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository}))
			for _, source := range []string{".", library.CreateClone("--depth=1")} {
				library.RequireRefusal(1, "import "+source, "the import of commit "+commit)
			}
			f.RunCommand(0, "import .")
			library.RunCommand(0, "import .")
			require.Equal(t, tree{"app/main": "1", "app/new": "1", "lib/a": "1", "lib/b": "1"}, f.ReadStore())
		})
	}
}

func TestLaterCommitWaitsForAnInterruptedImport(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"main": "1", "old": "1"})
	f.CommitEdits(tree{"old": absent, "new": "2"})
	require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository}))
	f.CommitEdits(tree{"later": "3"})
	f.RequireRefusedImport("import .", "is unfinished")
	f.RequireRoundTrip(f.Repository)
}

func TestInterruptedMergeOfManyFilesKeepsEveryEdit(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	f := campaigntest.StartGitFixture(t, tree{"old": text, "x": "x\n" + text, "y": "y\n" + text})
	f.SaveFiles("agent", tree{"old": text + "before\n"})
	expected := campaigntest.GenerateManyFiles(4200, "")
	maps.Copy(expected, tree{"renamed": text, "x": "upstream\n" + text, "y": "upstream\n" + text})
	campaigntest.EditFiles(t, f.Repository, tree{"old": absent})
	f.CommitEdits(expected)
	require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository}))
	require.Equal(t, text+"before\n", f.ReadStore()["old"], "a rename's deletion is saved with its put")
	f.SaveFiles("agent", tree{"x": "x\n" + text + "after\n", "y": "agent\n" + text})
	refusal := f.RunCommand(exitConflict, "import .")
	require.Regexp(t, "the import is unfinished.*\n  y: ", refusal)
	f.RunAdvisedCommands(refusal)
	maps.Copy(expected, tree{"renamed": text + "before\n", "x": "upstream\n" + text + "after\n", "y": "agent\n" + text})
	require.Equal(t, expected, f.ReadStore())
	f.RunCommand(0, "export . --branch night")
	require.Equal(t, "renamed\nx\ny", f.RunGit("diff", "--name-only", "main", "night"))
}

func TestExportSkipsAnUnfinishedImportThatFollowsAMixedOne(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", tree{"before": "2"})
	f.CommitEdits(tree{"b": "3"})
	f.RunCommand(0, "import .")
	f.CommitEdits(tree{"c": "4"})
	require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository}))
	f.SaveFiles("agent", tree{"after": "5"})
	requireRefusedPartialExport(f)
	require.Equal(t, "after\nbefore", f.RunGit("diff", "--name-only", "main^", "night"))
}
