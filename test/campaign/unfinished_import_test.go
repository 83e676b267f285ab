package campaign

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/git/gitimport"
)

// requireRefusedPartialExport requires that an export to the branch night changes no ref, and that its remedy succeeds.
func (f *gitFixture) requireRefusedPartialExport() {
	f.T.Helper()
	refs := f.runGit("for-each-ref")
	require.Contains(f.T, f.runCommand(1, "export . --branch night"), "repeat the export with --skip-unfinished-import")
	require.Equal(f.T, refs, f.runGit("for-each-ref"))
	require.Contains(f.T, f.runCommand(0, "export . --branch night --skip-unfinished-import"), "left out")
}

func TestExportKeepsACommitImportedAfterAnInterruptedDirectory(t *testing.T) {
	f := &gitFixture{startFixture(t), gittest.InitRepository(t)}
	f.commitEdits(campaigntest.GenerateManyFiles(300, ""))
	campaigntest.EditFiles(t, f.repository, tree{"a-untracked": "1"})
	require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository, AsDirectory: true}))
	f.requireRefusal(1, "import .", "repeat the import with --replace")
	f.runCommand(0, "import . --replace")
	f.SaveFiles("agent", tree{"feature": "1", "fix": "1"})
	f.runCommand(0, "export . --branch night --every 1")
	require.Equal(t, "feature\nfix", f.runGit("diff", "--name-only", "main", "night"))
}

func TestExportKeepsADirectoryImportedAfterAnInterruptedCommit(t *testing.T) {
	f := &gitFixture{startFixture(t), gittest.InitRepository(t)}
	f.commitEdits(campaigntest.GenerateManyFiles(300, ""))
	require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository}))
	f.runCommand(0, "import . --directory --replace")
	f.runCommand(0, "export . --branch night --every 1")
	require.Empty(t, f.runGit("diff", "--name-only", "main", "night"))
	require.Equal(t, "1", f.runGit("rev-list", "--count", "night"))
}

func TestImportAfterARevertedInterruptionIsComplete(t *testing.T) {
	for _, commandLine := range []string{"import .", "import . --replace"} {
		t.Run(commandLine, func(t *testing.T) {
			f, files := &gitFixture{startFixture(t), gittest.InitRepository(t)}, campaigntest.GenerateManyFiles(300, "")
			f.commitEdits(files)
			require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository}))
			f.Run("revert", "--agent", "import", "--since", "0")
			f.runCommand(0, commandLine)
			require.Equal(t, files, f.readStore())
		})
	}
}

func TestResumedReplaceMakesTheTreeEqualOrRefuses(t *testing.T) {
	f := startGitFixture(t, tree{"deleted": "1", "same": "1", "upstream": "1"})
	f.commitEdits(tree{"deleted": absent, "upstream": "2"})
	require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository, Replace: true}))
	f.SaveFiles("agent", tree{"same": "agent", "created": "agent"})
	f.requireRefusedImport("import . --replace", "created: saved at position 3\n  same: saved at position 3")
	require.Equal(t, tree{"same": "1", "upstream": "2"}, f.readStore())
}

func TestExportContinuesAfterTheSkippedImportCompletesAtItsPosition(t *testing.T) {
	f, directory := startGitFixture(t, tree{"a": "1"}), t.TempDir()
	campaigntest.EditFiles(t, directory, campaigntest.GenerateManyFiles(300, ""))
	require.Error(t, f.interruptImport(gitimport.Options{Source: directory}))
	f.SaveFiles("agent", tree{"notes": "1"})
	f.requireRefusedPartialExport()
	head, stored := f.GetHead(), f.readStore()
	for path := range campaigntest.GenerateManyFiles(300, "") {
		if _, isStored := stored[path]; !isStored {
			campaigntest.EditFiles(t, directory, tree{path: absent})
		}
	}
	f.Run("import", directory)
	require.Equal(t, head, f.GetHead())
	f.runGit("branch", "later", "night")
	for _, branch := range []string{"night", "later"} {
		f.runCommand(0, "export . --every 1 --branch "+branch)
		require.Equal(t, f.readStore(), gittest.ReadTree(t, f.createClone("--branch", branch)))
		f.SaveFiles("agent", tree{"notes": branch})
	}
}

func TestReplaceSupersedesTheDeletionsOfAnInterruptedCommit(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1", "obsolete": "1"})
	f.commitEdits(tree{"obsolete": absent, "b": "1"})
	require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository, Replace: true}))
	f.runCommand(0, "import . --directory --replace")
	f.SaveFiles("agent", tree{"notes": "1"})
	f.runCommand(0, "export . --branch night --per-tag")
	require.Equal(t, "notes", f.runGit("diff", "--name-only", "main", "night"))
	require.NotContains(t, f.runGit("log", "night"), "superseded")
	f.runCommand(1, "export . --branch partial --at 2")
}

func TestPutWithoutAModeUndoesAnInterruptedImport(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1", "obsolete": "1"})
	f.commitEdits(tree{"obsolete": absent, "b": "1"})
	require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository, Replace: true}))
	ctx := testcluster.NewContext(t)
	agent, err := f.Store.OpenAgent(ctx, "agent")
	require.NoError(t, err)
	_, err = agent.Save(ctx, client.Change{Files: []client.Operation{client.Put("obsolete", []byte("1"), client.BaseVersion(0))}})
	require.NoError(t, err)
	f.runCommand(0, "export . --branch night")
	require.Equal(t, f.runGit("rev-parse", "main^"), f.runGit("rev-parse", "night"))
}

func TestImportAdoptsAnEditedFileOfAnInterruptedCommit(t *testing.T) {
	f, directory := startGitFixture(t, tree{"a": "1", "obsolete": "1"}), t.TempDir()
	f.commitEdits(tree{"obsolete": absent, "b": "1"})
	require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository, Replace: true}))
	f.SaveFiles("agent", tree{"obsolete": "2"})
	campaigntest.EditFiles(t, directory, tree{"obsolete": "2"})
	f.Run("import", directory)
	f.runCommand(0, "export . --branch night")
}

func TestPlainImportFinishesAnInterruptedReplaceAndKeepsLaterEdits(t *testing.T) {
	f := startGitFixture(t, tree{"deleted": "1", "same": "1", "upstream": "1"})
	f.commitEdits(tree{"deleted": absent, "upstream": "2"})
	require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository, Replace: true}))
	f.SaveFiles("agent", tree{"same": "agent", "created": "agent"})
	f.requireRefusal(1, "import . --replace", "same: saved at position 3")
	otherCommit := f.runGit("commit-tree", "-p", "main", "-m", "Other", "main^{tree}")
	require.Contains(t, f.runCommand(1, "import . --ref "+otherCommit), "is unfinished")
	f.runCommand(0, "import .")
	require.Equal(t, tree{"same": "agent", "created": "agent", "upstream": "2"}, f.readStore())
	require.Contains(t, f.runCommand(1, "import . --replace"), "same: saved at position 3")
	f.runCommand(0, "export . --branch night")
	require.Equal(t, "created\nsame", f.runGit("diff", "--name-only", "main", "night"))
}

func TestAnotherRepositoryDoesNotCompleteAnInterruptedImport(t *testing.T) {
	for name, isLibraryImported := range map[string]bool{"added": false, "updated": true} {
		t.Run(name, func(t *testing.T) {
			f := startGitFixture(t, tree{"app/main": "1", "app/old": "1"})
			library := &gitFixture{f.fixture, gittest.InitRepository(t)}
			if library.commitEdits(tree{"lib/a": "1"}); isLibraryImported {
				library.runCommand(0, "import .")
			}
			library.commitEdits(tree{"lib/b": "1"})
			commit := f.commitEdits(tree{"app/old": absent, "app/new": "1"})
			require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository}))
			for _, source := range []string{".", library.createClone("--depth=1")} {
				library.requireRefusal(1, "import "+source, "the import of commit "+commit)
			}
			f.runCommand(0, "import .")
			library.runCommand(0, "import .")
			require.Equal(t, tree{"app/main": "1", "app/new": "1", "lib/a": "1", "lib/b": "1"}, f.readStore())
		})
	}
}

func TestLaterCommitWaitsForAnInterruptedImport(t *testing.T) {
	f := startGitFixture(t, tree{"main": "1", "old": "1"})
	f.commitEdits(tree{"old": absent, "new": "2"})
	require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository}))
	f.commitEdits(tree{"later": "3"})
	f.requireRefusedImport("import .", "is unfinished")
	f.requireRoundTrip(f.repository)
}

// The deletions of a large merge precede its puts, so for a while no file has the agent's edit of a renamed one.
func TestInterruptedMergeOfManyFilesKeepsEveryEdit(t *testing.T) {
	text := generateLines("line", 20)
	f := startGitFixture(t, tree{"old": text, "x": "x\n" + text, "y": "y\n" + text})
	f.SaveFiles("agent", tree{"old": text + "before\n"})
	expected := campaigntest.GenerateManyFiles(4200, "")
	maps.Copy(expected, tree{"renamed": text, "x": "upstream\n" + text, "y": "upstream\n" + text})
	campaigntest.EditFiles(t, f.repository, tree{"old": absent})
	f.commitEdits(expected)
	require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository}))
	require.Equal(t, []string{"x", "y"}, slices.Sorted(maps.Keys(f.readStore())))
	f.SaveFiles("agent", tree{"x": "x\n" + text + "after\n", "y": "agent\n" + text})
	refusal := f.runCommand(exitConflict, "import .")
	require.Regexp(t, "the import is unfinished.*\n  y: ", refusal)
	f.runAdvisedCommands(refusal)
	maps.Copy(expected, tree{"renamed": text + "before\n", "x": "upstream\n" + text + "after\n", "y": "agent\n" + text})
	require.Equal(t, expected, f.readStore())
	f.runCommand(0, "export . --branch night")
	require.Equal(t, "renamed\nx\ny", f.runGit("diff", "--name-only", "main", "night"))
}

func TestExportSkipsAnUnfinishedImportThatFollowsAMixedOne(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", tree{"before": "2"})
	f.commitEdits(tree{"b": "3"})
	f.runCommand(0, "import .")
	f.commitEdits(tree{"c": "4"})
	require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository}))
	f.SaveFiles("agent", tree{"after": "5"})
	f.requireRefusedPartialExport()
	require.Equal(t, "after\nbefore", f.runGit("diff", "--name-only", "main^", "night"))
}
