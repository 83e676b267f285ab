package campaign

import (
	"context"
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/git/gitimport"
)

func (f *fixture) readStore() tree { return f.readStoreAt(f.GetHead()) }

func (f *fixture) readStoreAt(position uint64) tree {
	files := tree{}
	for file, err := range f.Store.NewSnapshot(position).ReadTree(testcluster.NewContext(f.T), "") {
		require.NoError(f.T, err)
		files[file.Path] = string(file.Content)
	}
	return files
}

// interruptImport runs an import with one job, and ends it after its first change.
func (f *fixture) interruptImport(options gitimport.Options) error {
	ctx, cancel := context.WithCancel(testcluster.NewContext(f.T))
	defer cancel()
	store, head := f.Dial(), f.GetHead()
	options.JobCount, options.MarkProgress = 1, func() {}
	options.ReportProgress = func(gitimport.Progress) {
		if f.GetHead() > head {
			cancel()
			store.Abort()
		}
	}
	_, err := gitimport.Import(ctx, store, control.NewClient(f.Connect("")), options)
	return err
}

func TestImportDoesNotTrustMessages(t *testing.T) {
	f, ctx := startGitFixture(t, tree{"a": "1"}), testcluster.NewContext(t)
	for _, message := range []string{"Import directory helpers", "Import git commit " + f.runGit("rev-parse", "HEAD")} {
		agent, err := f.Store.OpenAgent(ctx, "import-1")
		require.NoError(t, err)
		_, err = agent.Save(ctx, client.Change{Message: message, Files: []client.Operation{client.Put("own", []byte(message), client.Base{})}})
		require.NoError(t, err)
		f.requireRefusedImport("import . --replace", "own: saved at")
	}
	directory := t.TempDir()
	campaigntest.EditFiles(t, directory, tree{"generated": "1"})
	f.Run("import", directory)
	f.requireRefusedImport("import . --replace", "generated: saved at")
}

func TestImportKeepsUndoneWorkThatUpstreamSquashed(t *testing.T) {
	f := startGitFixture(t, tree{"edited": "1"})
	f.SaveFiles("agent", tree{"created": "2", "edited": "2"})
	f.runCommand(0, "export . --branch night")
	f.commitEdits(tree{"created": "2", "edited": "2"})
	f.commitEdits(tree{"edited": "3"})
	f.SaveFiles("agent", tree{"created": absent, "edited": "1"})
	f.requireConflicts("edited")
	f.requireRefusedImport("import . --replace", "created: deleted at position 3\n  edited: saved at position 3")
}

func TestImportKeepsUndoneWorkThatUpstreamSquashedWithItsOwnEdits(t *testing.T) {
	text := generateLines("line", 20)
	f := startGitFixture(t, tree{"edited": text, "rejected": text})
	f.SaveFiles("agent", tree{"created": "draft", "edited": text + "agent\n", "rejected": text + "agent\n"})
	f.runCommand(0, "export . --branch night")
	f.commitEdits(tree{"created": "reviewed", "edited": "upstream\n" + text + "agent\n", "rejected": "upstream\n" + text})
	f.Run("revert", "2")
	f.requireConflicts("created")
	f.requireRefusedImport("import . --replace", "created: deleted at position 3\n  edited: saved at position 3\nto keep")
}

func TestImportKeepsWorkThatAMergedCommitLacks(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", tree{"feature": "1", strings.Repeat(strings.Repeat("d", 127)+"/", 31) + strings.Repeat("f", 128): "omitted"})
	f.SaveFiles("agent", tree{"fix": "1"})
	expected := f.readStore()
	f.runCommand(0, "export . --branch night --every 1")
	for _, command := range []string{"cherry-pick", "merge"} {
		f.runGit(command, "--no-edit", "night")
		f.runCommand(0, "import .")
		f.runCommand(1, "import . --replace")
		require.Equal(t, expected, f.readStore())
	}
}

func TestImportAcceptsASquashMergeThatCombinedEdits(t *testing.T) {
	text := generateLines("line", 20)
	f := startGitFixture(t, tree{"a": text})
	f.SaveFiles("agent", tree{"a": text + "agent\n"})
	f.runCommand(0, "export . --branch night")
	f.commitEdits(tree{"a": "upstream\n" + text})
	f.runGit("merge", "--squash", "night")
	f.runGit("commit", "--no-edit")
	f.runGit("branch", "-D", "night")
	f.runGit("config", "i18n.logOutputEncoding", "UTF-16")
	f.runCommand(0, "import . --replace")
	require.Equal(t, tree{"a": "upstream\n" + text + "agent\n"}, f.readStore())
}

func TestImportKeepsWorkBetweenDirectoryImports(t *testing.T) {
	f, other := startGitFixture(t, tree{"edited": "1"}), t.TempDir()
	campaigntest.EditFiles(t, f.repository, tree{"edited": "2", "deleted": "2"})
	f.runCommand(0, "import . --directory --replace")
	f.SaveFiles("agent", tree{"edited": "1", "deleted": absent})
	campaigntest.EditFiles(t, other, tree{"library": "1"})
	f.Run("import", other)
	require.Contains(t, f.runCommand(1, "import . --directory --replace"), "deleted: deleted at position 3\n  edited: saved at position 3")
}

func TestImportFindsDeletionsInMergesWithAnyLogSettings(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1", "b": "1"})
	f.runGit("config", "log.diffMerges", "off")
	side := f.runGit("commit-tree", "-p", "main", "-m", "Side", "main^{tree}")
	f.runGit("merge", "--no-ff", "--no-commit", side)
	f.commitEdits(tree{"b": absent})
	f.runCommand(0, "import .")
	require.Equal(t, tree{"a": "1"}, f.readStore())
}

func TestResumedFirstImportAppliesUpstreamDeletions(t *testing.T) {
	f, files := &gitFixture{startFixture(t), gittest.InitRepository(t)}, campaigntest.GenerateManyFiles(300, "")
	f.commitEdits(files)
	require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository}))
	require.Contains(t, f.runCommand(1, "export "+gittest.InitRepository(t)+" --branch night"), "--at 0")
	f.commitEdits(tree{"d00/f0000": absent})
	f.requireRefusedImport("import .", "is unfinished")
	f.requireRoundTrip(f.repository)
}

func TestImportRefusesCollisionsBeforeSaving(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1", "b": "1"})
	f.SaveFiles("agent", tree{"build/run": "1", "docs": "1"})
	f.commitEdits(tree{"b": absent, "build": "1", "docs/index": "1"})
	f.requireRefusal(1, "import . --directory",
		"build/run: saved at position 2, and collides with a file or directory of the source\n  docs: ")
	f.requireConflicts("b", "build", "docs") // git takes build for the renamed b
}

func TestInterruptedImportResumesAndKeepsLaterEdits(t *testing.T) {
	f := startGitFixture(t, tree{"deleted": "1", "same": "1"})
	f.commitEdits(tree{"deleted": absent, "upstream": "2"})
	require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository}))
	f.SaveFiles("agent", tree{"same": "agent", "created": "agent"})
	f.runCommand(0, "import .")
	require.Equal(t, tree{"same": "agent", "created": "agent", "upstream": "2"}, f.readStore())
}

func TestImportReplacesADirectoryImportOfAnEarlierRelease(t *testing.T) {
	f, ctx := &gitFixture{startFixture(t), t.TempDir()}, testcluster.NewContext(t)
	agent, err := f.Store.OpenAgent(ctx, "import-3")
	require.NoError(t, err)
	_, err = agent.Save(ctx, client.Change{Message: "Import directory .", Files: []client.Operation{client.Put("a", nil, client.Base{})}})
	require.NoError(t, err)
	campaigntest.EditFiles(t, f.repository, tree{"b": "1"})
	f.runCommand(0, "import . --replace")
	require.Equal(t, tree{"b": "1"}, f.readStore())
}

func TestEditThatBlocksAnInterruptedImportCanBeExported(t *testing.T) {
	f := startGitFixture(t, tree{"deleted": "1", "replaced": "1", "both": "1"})
	f.commitEdits(tree{"deleted": absent, "replaced": absent, "both": "2"})
	require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository, Replace: true}))
	for _, content := range []string{"first", "second"} {
		f.SaveFiles("agent", tree{"both": content, "replaced/file": content})
		f.requireRefusedPartialExport()
		require.Equal(t, "both\nreplaced\nreplaced/file", f.runGit("diff", "--name-only", "main^", "night"))
	}
	f.runGit("branch", "-D", "night")
	f.requireRefusedImport("import . --replace", "both: saved at")
}

func TestExportRefusesAPartOfADirectoryImport(t *testing.T) {
	f, first, second := startGitFixture(t, tree{"a": "1"}), t.TempDir(), t.TempDir()
	files := campaigntest.GenerateManyFiles(300, "")
	campaigntest.EditFiles(t, first, files)
	require.Error(t, f.interruptImport(gitimport.Options{Source: first}))
	campaigntest.EditFiles(t, second, tree{"other": "1"})
	f.Run("import", second)
	require.Contains(t, f.runCommand(1, "export . --branch night --at 2"), "--at 1")
	f.requireRefusedPartialExport()
	require.Equal(t, "other", f.runGit("diff", "--name-only", "main", "night"))

	campaigntest.EditFiles(t, second, files)
	f.Run("import", second)
	f.runCommand(0, "export . --branch night")
	f.runGit("checkout", "--quiet", "night")
	maps.Copy(files, tree{"a": "1", "other": "1"})
	require.Equal(t, files, gittest.ReadTree(t, f.repository))
}

func TestRevertAndImportEndDuringAnOutage(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1"})
	f.commitEdits(tree{"b": "1"})
	for _, node := range f.ListNodes(cluster.LogServer) {
		node.Kill()
	}
	for _, commandLine := range []string{"revert 1", "import ."} {
		require.Contains(t, f.runCommand(1, commandLine+" --timeout 2s"), "unavailable")
	}
}

func TestImportKeepsAnUndoneModeChangeThatUpstreamSquashed(t *testing.T) {
	f, ctx := startGitFixture(t, tree{"script": "1"}), testcluster.NewContext(t)
	agent, err := f.Store.OpenAgent(ctx, "agent")
	require.NoError(t, err)
	for _, mode := range []client.Mode{client.ModeExecutable, client.ModeFile} {
		put := client.Put("script", []byte("1"), client.BaseVersion(f.GetHead())).WithMode(mode)
		_, err = agent.Save(ctx, client.Change{Message: "Set the mode", Files: []client.Operation{put}})
		require.NoError(t, err)
		f.runCommand(0, "export . --branch night")
	}
	f.runGit("update-index", "--chmod=+x", "script")
	f.runGit("commit", "-m", "Squash")
	f.requireRefusedImport("import . --replace", "script: saved at position 3")
}

func TestImportUpdatesOneOfTwoRepositories(t *testing.T) {
	f := startGitFixture(t, tree{"app/main": "1", "app/old": "1"})
	library := &gitFixture{f.fixture, gittest.InitRepository(t)}
	library.commitEdits(tree{"lib/main": "1"})
	library.runCommand(0, "import .")
	f.commitEdits(tree{"app/new": "1", "app/old": absent})
	f.runCommand(0, "import .")
	library.commitEdits(tree{"lib/new": "1"})
	library.runCommand(0, "import .")
	require.Equal(t, tree{"app/main": "1", "app/new": "1", "lib/main": "1", "lib/new": "1"}, f.readStore())
}
