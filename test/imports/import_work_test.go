package imports

import (
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/importtest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/git/gitimport"
)

func TestImportDoesNotTrustMessages(t *testing.T) {
	f, ctx := campaigntest.StartGitFixture(t, tree{"a": "1"}), testcluster.NewContext(t)
	for _, message := range []string{"Import directory helpers", "Import git commit " + f.RunGit("rev-parse", "HEAD")} {
		agent, err := f.Store.OpenAgent(ctx, "import-1")
		require.NoError(t, err)
		_, err = agent.Save(ctx, client.Change{Message: message, Files: []client.Operation{client.Put("own", []byte(message), client.Base{})}})
		require.NoError(t, err)
		f.RequireRefusedImport("import . --replace", "own: saved at")
	}
	directory := t.TempDir()
	campaigntest.EditFiles(t, directory, tree{"generated": "1"})
	f.Run("import", directory)
	f.RequireRefusedImport("import . --replace", "generated: saved at")
}

func TestImportKeepsUndoneWorkThatUpstreamSquashed(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"edited": "1"})
	f.SaveFiles("agent", tree{"created": "2", "edited": "2"})
	f.RunCommand(0, "export . --branch night")
	f.CommitEdits(tree{"created": "2", "edited": "2"})
	f.CommitEdits(tree{"edited": "3"})
	f.SaveFiles("agent", tree{"created": absent, "edited": "1"})
	f.RequireConflicts("created", "edited")
	f.RequireRefusedImport("import . --replace", "created: deleted at position 3\n  edited: saved at position 3")
}

func TestImportKeepsUndoneWorkThatUpstreamSquashedWithItsOwnEdits(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	f := campaigntest.StartGitFixture(t, tree{"edited": text, "rejected": text})
	f.SaveFiles("agent", tree{"created": "draft", "edited": text + "agent\n", "rejected": text + "agent\n"})
	f.RunCommand(0, "export . --branch night")
	f.CommitEdits(tree{"created": "reviewed", "edited": "upstream\n" + text + "agent\n", "rejected": "upstream\n" + text})
	f.Run("revert", "2")
	f.RequireConflicts("created", "edited")
	f.RequireRefusedImport("import . --replace", "created: deleted at position 3\n  edited: saved at position 3\nto keep")
}

func TestImportKeepsWorkThatAMergedCommitLacks(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", tree{"feature": "1", strings.Repeat(strings.Repeat("d", 127)+"/", 31) + strings.Repeat("f", 128): "omitted"})
	f.SaveFiles("agent", tree{"fix": "1"})
	expected := f.ReadStore()
	f.RunCommand(0, "export . --branch night --every 1 --skip-unexportable")
	for _, command := range []string{"cherry-pick", "merge"} {
		f.RunGit(command, "--no-edit", "night")
		f.RunCommand(0, "import .")
		f.RunCommand(1, "import . --replace")
		require.Equal(t, expected, f.ReadStore())
	}
}

func TestImportAcceptsASquashMergeThatCombinedEdits(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	f := campaigntest.StartGitFixture(t, tree{"a": text})
	f.SaveFiles("agent", tree{"a": text + "agent\n"})
	f.RunCommand(0, "export . --branch night")
	f.CommitEdits(tree{"a": "upstream\n" + text})
	f.RunGit("merge", "--squash", "night")
	f.RunGit("commit", "--no-edit")
	f.RunGit("branch", "-D", "night")
	f.RunGit("config", "i18n.logOutputEncoding", "UTF-16")
	f.RunCommand(0, "import . --replace")
	require.Equal(t, tree{"a": "upstream\n" + text + "agent\n"}, f.ReadStore())
}

func TestImportKeepsWorkBetweenDirectoryImports(t *testing.T) {
	f, other := campaigntest.StartGitFixture(t, tree{"edited": "1"}), t.TempDir()
	campaigntest.EditFiles(t, f.Repository, tree{"edited": "2", "deleted": "2"})
	f.RunCommand(0, "import . --directory --replace")
	f.SaveFiles("agent", tree{"edited": "1", "deleted": absent})
	campaigntest.EditFiles(t, other, tree{"library": "1"})
	f.Run("import", other)
	require.Contains(t, f.RunCommand(1, "import . --directory --replace"), "deleted: deleted at position 3\n  edited: saved at position 3")
}

func TestImportFindsDeletionsInMergesWithAnyLogSettings(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1", "b": "1"})
	f.RunGit("config", "log.diffMerges", "off")
	side := f.RunGit("commit-tree", "-p", "main", "-m", "Side", "main^{tree}")
	f.RunGit("merge", "--no-ff", "--no-commit", side)
	f.CommitEdits(tree{"b": absent})
	f.RunCommand(0, "import .")
	require.Equal(t, tree{"a": "1"}, f.ReadStore())
}

func TestResumedFirstImportAppliesUpstreamDeletions(t *testing.T) {
	f, files := campaigntest.StartFixture(t).WithRepository(gittest.InitRepository(t)), campaigntest.GenerateManyFiles(300, "")
	f.CommitEdits(files)
	require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository}))
	require.Contains(t, f.RunCommand(1, "export "+gittest.InitRepository(t)+" --branch night"), "--at 0")
	f.CommitEdits(tree{"d00/f0000": absent})
	f.RequireRefusedImport("import .", "is unfinished")
	f.RequireRoundTrip(f.Repository)
}

func TestImportRefusesCollisionsBeforeSaving(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1", "b": "1"})
	f.SaveFiles("agent", tree{"build/run": "1", "docs": "1"})
	f.CommitEdits(tree{"b": absent, "build": "1", "docs/index": "1"})
	f.RequireRefusal(1, "import . --directory",
		"build/run: saved at position 2, and collides with a file or directory of the source\n  docs: ")
	f.RequireConflicts("b", "build", "docs") // git takes build for the renamed b
}

func TestInterruptedImportResumesAndKeepsLaterEdits(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"deleted": "1", "same": "1"})
	f.CommitEdits(tree{"deleted": absent, "upstream": "2"})
	require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository}))
	f.SaveFiles("agent", tree{"same": "agent", "created": "agent"})
	f.RunCommand(0, "import .")
	require.Equal(t, tree{"same": "agent", "created": "agent", "upstream": "2"}, f.ReadStore())
}

func TestImportReplacesADirectoryImportOfAnEarlierRelease(t *testing.T) {
	f, ctx := campaigntest.StartFixture(t).WithRepository(t.TempDir()), testcluster.NewContext(t)
	agent, err := f.Store.OpenAgent(ctx, "import-3")
	require.NoError(t, err)
	_, err = agent.Save(ctx, client.Change{Message: "Import directory .", Files: []client.Operation{client.Put("a", nil, client.Base{})}})
	require.NoError(t, err)
	campaigntest.EditFiles(t, f.Repository, tree{"b": "1"})
	f.RunCommand(0, "import . --replace")
	require.Equal(t, tree{"b": "1"}, f.ReadStore())
}

func TestEditThatBlocksAnInterruptedImportCanBeExported(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"deleted": "1", "replaced": "1", "both": "1"})
	f.CommitEdits(tree{"deleted": absent, "replaced": absent, "both": "2"})
	require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository, Replace: true}))
	for _, content := range []string{"first", "second"} {
		f.SaveFiles("agent", tree{"both": content, "replaced/file": content})
		requireRefusedPartialExport(f)
		require.Equal(t, "both\nreplaced\nreplaced/file", f.RunGit("diff", "--name-only", "main^", "night"))
	}
	f.RunGit("branch", "-D", "night")
	f.RequireRefusedImport("import . --replace", "both: saved at")
}

func TestExportRefusesAPartOfADirectoryImport(t *testing.T) {
	f, first, second := campaigntest.StartGitFixture(t, tree{"a": "1"}), t.TempDir(), t.TempDir()
	files := campaigntest.GenerateManyFiles(300, "")
	campaigntest.EditFiles(t, first, files)
	require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: first}))
	campaigntest.EditFiles(t, second, tree{"other": "1"})
	f.Run("import", second)
	require.Contains(t, f.RunCommand(1, "export . --branch night --at 2"), "--at 1")
	requireRefusedPartialExport(f)
	require.Equal(t, "other", f.RunGit("diff", "--name-only", "main", "night"))

	campaigntest.EditFiles(t, second, files)
	f.Run("import", second)
	f.RunCommand(0, "export . --branch night")
	f.RunGit("checkout", "--quiet", "night")
	maps.Copy(files, tree{"a": "1", "other": "1"})
	require.Equal(t, files, gittest.ReadTree(t, f.Repository))
}

func TestRevertAndImportEndDuringAnOutage(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	f.CommitEdits(tree{"b": "1"})
	for _, node := range f.ListNodes(cluster.LogServer) {
		node.Kill()
	}
	for _, commandLine := range []string{"revert 1", "import ."} {
		require.Contains(t, f.RunCommand(1, commandLine+" --timeout 2s"), "unavailable")
	}
}

func TestImportKeepsAnUndoneModeChangeThatUpstreamSquashed(t *testing.T) {
	f, ctx := campaigntest.StartGitFixture(t, tree{"script": "1"}), testcluster.NewContext(t)
	agent, err := f.Store.OpenAgent(ctx, "agent")
	require.NoError(t, err)
	for _, mode := range []client.Mode{client.ModeExecutable, client.ModeFile} {
		put := client.Put("script", []byte("1"), client.BaseVersion(f.GetHead())).WithMode(mode)
		_, err = agent.Save(ctx, client.Change{Message: "Set the mode", Files: []client.Operation{put}})
		require.NoError(t, err)
		f.RunCommand(0, "export . --branch night")
	}
	f.RunGit("update-index", "--chmod=+x", "script")
	f.RunGit("commit", "-m", "Squash")
	f.RequireRefusedImport("import . --replace", "script: saved at position 3")
}

func TestImportUpdatesOneOfTwoRepositories(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"app/main": "1", "app/old": "1"})
	library := f.WithRepository(gittest.InitRepository(t))
	library.CommitEdits(tree{"lib/main": "1"})
	library.RunCommand(0, "import .")
	f.CommitEdits(tree{"app/new": "1", "app/old": absent})
	f.RunCommand(0, "import .")
	library.CommitEdits(tree{"lib/new": "1"})
	library.RunCommand(0, "import .")
	require.Equal(t, tree{"app/main": "1", "app/new": "1", "lib/main": "1", "lib/new": "1"}, f.ReadStore())
}
