package campaign

import (
	"fmt"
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

// startRollbackFixture commits a tree whose import saves "a" and "b" in its first change, and "z" in its second.
func startRollbackFixture(t *testing.T) *gitFixture {
	f := startGitFixture(t, tree{"a": "1"})
	f.commitEdits(campaigntest.PrependDirectory("generated", campaigntest.GenerateManyFiles(300, "")))
	f.commitEdits(tree{"a": "2", "b": "2", "z": "2"})
	return f
}

// importWithAction calls action after the import's first batch of files.
func (f *gitFixture) importWithAction(options gitbridge.ImportOptions, action func()) error {
	action = sync.OnceFunc(action)
	options.Source, options.Replace, options.JobCount, options.MarkProgress = f.repository, true, 1, func() {}
	options.ReportProgress = func(progress gitbridge.ImportProgress) {
		if progress.DoneFileCount > 0 {
			action()
		}
	}
	_, err := gitbridge.Import(testcluster.NewContext(f.T), f.Store, control.NewClient(f.Connect("")), options)
	return err
}

func TestRollbackKeepsTheFilesOfAnotherImport(t *testing.T) {
	f := startRollbackFixture(t)
	require.Error(t, f.interruptImport(gitbridge.ImportOptions{Source: f.repository, Replace: true, Agent: "nightly"}))
	require.Error(t, f.importWithAction(gitbridge.ImportOptions{}, func() { f.SaveFiles("agent", tree{"z": "agent"}) }))
	require.Equal(t, "2", f.readStore()["b"])
}

func TestImportInvalidatesTheRollbackOfAnImportThatItDoesNotFence(t *testing.T) {
	f, ctx := startRollbackFixture(t), testcluster.NewContext(t)
	require.Error(t, f.interruptImport(gitbridge.ImportOptions{Source: f.repository, Replace: true, Agent: "nightly"}))
	f.runCommand(0, "import . --replace")
	agent, err := f.Store.OpenAgent(ctx, "nightly")
	require.NoError(t, err)
	receipt, err := agent.Save(ctx, client.Change{Message: "Delayed rollback", Files: []client.Operation{
		client.Put("a", []byte("1"), client.BaseVersion(2)), client.Delete("b", client.BaseVersion(2)),
	}})
	require.NoError(t, err)
	require.NotEqual(t, client.StatusApplied, receipt.Status)
}

func TestRollbackIsRefusedAfterAnAgentMovesAnImportedFile(t *testing.T) {
	f := startRollbackFixture(t)
	err := f.importWithAction(gitbridge.ImportOptions{}, func() { f.SaveFiles("agent", tree{"b": absent, "c": "2", "z": "agent"}) })
	require.ErrorContains(t, err, "it was not rolled back")
	require.Equal(t, "2", f.readStore()["a"])
	f.runCommand(1, "export . --branch night")
	f.runCommand(0, advisedCommandPattern.FindStringSubmatch(err.Error())[1])
}

func TestRollbackDoesNotMakeAnAgentsFileReplaceable(t *testing.T) {
	for _, isForced := range []bool{false, true} {
		t.Run(fmt.Sprint("force=", isForced), func(t *testing.T) {
			f := startRollbackFixture(t)
			f.SaveFiles("agent", tree{"a": "agent"})
			f.runCommand(0, "export . --branch night")
			err := f.importWithAction(gitbridge.ImportOptions{Force: isForced}, func() { f.SaveFiles("agent", tree{"z": "agent"}) })
			require.ErrorContains(t, err, "it was not rolled back")
			require.Equal(t, "2", f.readStore()["a"])
		})
	}
}

func TestRollbackIsOneChangeAndEndsTheImport(t *testing.T) {
	f := startRollbackFixture(t)
	require.Error(t, f.importWithAction(gitbridge.ImportOptions{}, func() { f.SaveFiles("agent", tree{"z": "agent"}) }))
	require.Contains(t, f.runCommand(0, "import . --ref main~2"), "imported already")
	require.Equal(t, tree{"a": "1", "z": "agent"}, f.readStore())
	require.Equal(t, "6", f.SaveFiles("agent", tree{"z": absent}), "position 4 is the conflict, and 5 the rollback")
	f.runCommand(0, "export . --branch night")
	f.runCommand(0, "import . --replace")
	f.requireRoundTrip(f.repository)
}

func TestPlainImportDoesNotFinishAReplaceThatHasDeletionsLeft(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", campaigntest.GenerateManyFiles(300, ""))
	f.runCommand(0, "export . --branch night")
	f.commitEdits(tree{"a": "2"})
	require.Error(t, f.interruptImport(gitbridge.ImportOptions{Source: f.repository, Replace: true}))
	f.requireRefusedImport("import .", "had yet to delete")
	require.Equal(t, tree{"a": "2"}, f.readStore())
}

func TestRefusalDoesNotAdviseAPlainImportThatFails(t *testing.T) {
	f := startRollbackFixture(t)
	f.SaveFiles("agent", tree{"z": "agent"})
	f.runCommand(0, "export . --branch night")
	require.Error(t, f.interruptImport(gitbridge.ImportOptions{Source: f.repository, Replace: true}))
	f.SaveFiles("agent", tree{"notes": "agent"})
	f.runCommand(1, "import .")
	require.NotContains(t, f.runCommand(1, "import . --replace"), "without --replace")
}

func TestPlainImportDoesNotSkipTheDeletionsOfAnInterruptedReplace(t *testing.T) {
	for _, source := range []string{"same-commit", "later-commit", "directory"} {
		t.Run(source, func(t *testing.T) {
			f := startGitFixture(t, tree{"a": "1"})
			f.SaveFiles("agent", campaigntest.GenerateManyFiles(300, ""))
			f.runCommand(0, "export . --branch night")
			f.commitEdits(tree{"b": "1"})
			isDirectory := source == "directory"
			options := gitbridge.ImportOptions{Source: f.repository, Replace: true, AsDirectory: isDirectory, Force: isDirectory}
			require.Error(t, f.interruptImport(options))
			if source == "later-commit" {
				f.commitEdits(tree{"c": "1"})
			}
			if isDirectory {
				require.Contains(t, f.runCommand(1, "import . --directory"), "had yet to delete")
				f.runCommand(0, "import . --directory --replace --force")
			} else {
				f.requireRefusedImport("import .", "had yet to delete")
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
	require.Error(t, f.interruptImport(gitbridge.ImportOptions{Source: f.repository, Replace: true}))
	f.Run("revert", "--agent", "import", "--since", since)
	f.runCommand(0, "import .")
	require.Len(t, f.readStore(), 302)
}

func TestEachImportThatLosesAConflictIsRolledBack(t *testing.T) {
	for _, isDirectory := range []bool{false, true} {
		t.Run(fmt.Sprint("directory=", isDirectory), func(t *testing.T) {
			f, expected := startRollbackFixture(t), tree{"a": "1"}
			f.commitEdits(tree{"x": "2", "y": "2"})
			for _, path := range []string{"z", "y", "x"} {
				expected[path] = "2"
				err := f.importWithAction(gitbridge.ImportOptions{AsDirectory: isDirectory}, func() { f.SaveFiles("agent", tree{path: "2"}) })
				require.ErrorContains(t, err, "it was rolled back")
				require.Equal(t, expected, f.readStore())
			}
			f.runCommand(0, "export . --branch night --per-tag")
			require.Equal(t, "x\ny\nz", f.runGit("diff", "--name-only", "main~3", "night"))
			f.runCommand(0, "import . --replace")
			f.requireRoundTrip(f.repository)
		})
	}
}

func TestRemedyOfASecondRolledBackImportSucceeds(t *testing.T) {
	f := startRollbackFixture(t)
	f.commitEdits(tree{"y": "2"})
	err := f.importWithAction(gitbridge.ImportOptions{}, func() { f.SaveFiles("agent", tree{"z": "2"}) })
	require.ErrorContains(t, err, "it was rolled back")
	err = f.importWithAction(gitbridge.ImportOptions{}, func() { f.SaveFiles("agent", tree{"y": "agent"}) })
	require.Regexp(t, `"y" conflicts.*it was rolled back`, err.Error())
	require.Equal(t, "agent", f.runGit("show", f.runAdvisedExports(err.Error())+":y"))
	f.requireTreeAfterReplace(gittest.ReadTree(t, f.repository))
}

func TestImportInvalidatesTheRollbackOfAnImportThatFollowsARolledBackOne(t *testing.T) {
	f, ctx := startRollbackFixture(t), testcluster.NewContext(t)
	err := f.importWithAction(gitbridge.ImportOptions{}, func() { f.SaveFiles("agent", tree{"z": "2"}) })
	require.ErrorContains(t, err, "it was rolled back")
	require.Error(t, f.interruptImport(gitbridge.ImportOptions{Source: f.repository, Replace: true, Agent: "nightly"}))
	head, err := f.Store.GetHead(ctx)
	require.NoError(t, err)
	f.runCommand(0, "import . --replace")
	agent, err := f.Store.OpenAgent(ctx, "nightly")
	require.NoError(t, err)
	receipt, err := agent.Save(ctx, client.Change{Message: "Delayed rollback", Files: []client.Operation{
		client.Put("a", []byte("1"), client.BaseVersion(head.Position)), client.Delete("b", client.BaseVersion(head.Position)),
	}})
	require.NoError(t, err)
	require.NotEqual(t, client.StatusApplied, receipt.Status)
}
