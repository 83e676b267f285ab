package campaign

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/git/gitbridge"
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
	require.Error(t, f.interruptImport(gitbridge.ImportOptions{Source: f.repository, AsDirectory: true}))
	f.runCommand(0, "import .")
	f.SaveFiles("agent", tree{"feature": "1"})
	f.requireRefusedPartialExport()
	require.Equal(t, "feature", f.runGit("diff", "--name-only", "main", "night"))
	f.SaveFiles("agent", tree{"a-untracked": absent, "fix": "1"})
	f.runCommand(0, "export . --branch night --every 1")
	require.Equal(t, "feature\nfix", f.runGit("diff", "--name-only", "main", "night"))
}

func TestExportKeepsADirectoryImportedAfterAnInterruptedCommit(t *testing.T) {
	f := &gitFixture{startFixture(t), gittest.InitRepository(t)}
	f.commitEdits(campaigntest.GenerateManyFiles(300, ""))
	require.Error(t, f.interruptImport(gitbridge.ImportOptions{Source: f.repository}))
	f.runCommand(0, "import . --directory --replace")
	f.runCommand(0, "export . --branch night --every 1")
	require.Empty(t, f.runGit("diff", "--name-only", "main", "night"))
	require.Equal(t, "1", f.runGit("rev-list", "--count", "night"))
}

func TestImportAfterARevertedInterruptionIsCompleteOrRefused(t *testing.T) {
	for _, commandLine := range []string{"import .", "import . --replace"} {
		t.Run(commandLine, func(t *testing.T) {
			f, files := &gitFixture{startFixture(t), gittest.InitRepository(t)}, campaigntest.GenerateManyFiles(300, "")
			f.commitEdits(files)
			require.Error(t, f.interruptImport(gitbridge.ImportOptions{Source: f.repository}))
			f.Run("revert", "--agent", "import", "--since", "0")
			f.requireRefusedImport(commandLine, "deleted at position 2")
			require.Equal(t, files, f.readStore())
		})
	}
}

func TestResumedReplaceMakesTheTreeEqualOrRefuses(t *testing.T) {
	f := startGitFixture(t, tree{"deleted": "1", "same": "1", "upstream": "1"})
	f.commitEdits(tree{"deleted": absent, "upstream": "2"})
	require.Error(t, f.interruptImport(gitbridge.ImportOptions{Source: f.repository, Replace: true}))
	f.SaveFiles("agent", tree{"same": "agent", "created": "agent"})
	f.requireRefusedImport("import . --replace", "created: saved at position 3\n  same: saved at position 3")
	require.Equal(t, tree{"same": "1", "upstream": "2"}, f.readStore())
}

func TestExportContinuesAfterTheSkippedImportCompletesAtItsPosition(t *testing.T) {
	f, directory := startGitFixture(t, tree{"a": "1"}), t.TempDir()
	campaigntest.EditFiles(t, directory, campaigntest.GenerateManyFiles(300, ""))
	require.Error(t, f.interruptImport(gitbridge.ImportOptions{Source: directory}))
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
	require.Error(t, f.interruptImport(gitbridge.ImportOptions{Source: f.repository}))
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
	require.Error(t, f.interruptImport(gitbridge.ImportOptions{Source: f.repository}))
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
	require.Error(t, f.interruptImport(gitbridge.ImportOptions{Source: f.repository}))
	f.SaveFiles("agent", tree{"obsolete": "2"})
	campaigntest.EditFiles(t, directory, tree{"obsolete": "2"})
	f.Run("import", directory)
	f.runCommand(0, "export . --branch night")
}

func TestPlainImportFinishesAnInterruptedReplaceAndKeepsLaterEdits(t *testing.T) {
	f := startGitFixture(t, tree{"deleted": "1", "same": "1", "upstream": "1"})
	f.commitEdits(tree{"deleted": absent, "upstream": "2"})
	require.Error(t, f.interruptImport(gitbridge.ImportOptions{Source: f.repository, Replace: true}))
	f.SaveFiles("agent", tree{"same": "agent", "created": "agent"})
	require.Contains(t, f.runCommand(1, "import . --replace"), "without --replace")
	otherCommit := f.runGit("commit-tree", "-p", "main", "-m", "Other", "main^{tree}")
	require.Contains(t, f.runCommand(1, "import . --ref "+otherCommit), "upstream: differs")
	f.runCommand(0, "import .")
	require.Equal(t, tree{"same": "agent", "created": "agent", "upstream": "2"}, f.readStore())
	require.Contains(t, f.runCommand(1, "import . --replace"), "same: saved at position 3")
	f.runCommand(0, "export . --branch night")
	require.Equal(t, "created\nsame", f.runGit("diff", "--name-only", "main", "night"))
}

func TestImportThatLosesAConflictIsRolledBack(t *testing.T) {
	expected := tree{"deleted": "1", "directory/a": "1", "edited": "1", "file": "1", "shared": "1"}
	f := startGitFixture(t, expected)
	f.commitEdits(tree{"deleted": absent, "directory": absent, "file": absent})
	f.commitEdits(tree{"created": "2", "directory": "2", "edited": "executable:2", "file/a": "2", "shared": "2"})
	f.commitEdits(campaigntest.PrependDirectory("generated", campaigntest.GenerateManyFiles(300, "")))
	saveEdit := sync.OnceFunc(func() { f.SaveFiles("agent", tree{"shared": "agent"}) })
	_, err := gitbridge.Import(testcluster.NewContext(t), f.Store, control.NewClient(f.Connect("")), gitbridge.ImportOptions{
		Source: f.repository, Replace: true, JobCount: 1, MarkProgress: func() {},
		ReportProgress: func(progress gitbridge.ImportProgress) {
			if progress.DoneFileCount > 0 {
				saveEdit()
			}
		},
	})
	require.ErrorContains(t, err, `"shared" conflicts`)
	expected["shared"] = "agent"
	require.Equal(t, expected, f.readStore())
	require.Contains(t, f.runCommand(1, "import . --replace"), "work on 1 files")
	f.runCommand(0, "export . --branch night --every 1")
	require.Equal(t, "shared", f.runGit("log", "--format=", "--name-only", "main..night"))
	f.runCommand(0, "import . --replace")
	f.requireRoundTrip(f.repository)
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
			require.Error(t, f.interruptImport(gitbridge.ImportOptions{Source: f.repository}))
			require.Regexp(t, "run that import again.*\n  app/old: .*"+commit, library.runCommand(1, "import ."))
			f.runCommand(0, "import .")
			library.runCommand(0, "import .")
			require.Equal(t, tree{"app/main": "1", "app/new": "1", "lib/a": "1", "lib/b": "1"}, f.readStore())
		})
	}
}

func TestLaterCommitCompletesTheDeletionsOfAnInterruptedImport(t *testing.T) {
	for _, cloneOption := range []string{"--depth=1", "--no-tags"} {
		t.Run(cloneOption, func(t *testing.T) {
			f := startGitFixture(t, tree{"main": "1", "old": "1"})
			f.commitEdits(tree{"old": absent, "new": "1"})
			require.Error(t, f.interruptImport(gitbridge.ImportOptions{Source: f.repository}))
			f.commitEdits(tree{"later": "1"})
			f.Run("import", f.createClone(cloneOption))
			f.requireRoundTrip(f.repository)
		})
	}
}
