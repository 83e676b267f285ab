package merges

import (
	"fmt"
	"maps"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/importtest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestImportMergesWithTheAgentsEdits(t *testing.T) {
	testcluster.MarkAsSmokeTest(t)
	text := campaigntest.GenerateLines("line", 20)
	other, third := campaigntest.GenerateLines("other", 20), campaigntest.GenerateLines("third", 20)
	f := campaigntest.StartGitFixture(t, tree{"both": text, "old": other, "moved": third, "gone": "1", "script": "1", "agent": "1"})
	f.SaveFiles("agent", tree{"both": text + "agent\n", "old": other + "agent\n", "script": "executable:1", "agent": "2"})
	f.SaveFiles("agent", tree{"target": third})
	f.SaveFiles("agent", tree{"moved": absent})
	f.CommitEdits(tree{"both": "upstream\n" + text, "old": absent, "new": other, "moved": "upstream\n" + third, "gone": absent, "script": "2"})
	head, tags, objects := f.GetHead(), f.Run("tag"), f.RunGit("count-objects")
	renameLine := "renamed old to new, with the agents' edits\n"
	require.Equal(t, "put    both\ndelete gone\nput    new\ndelete old\nput    script\nput    target\n"+
		renameLine+"dry run: nothing was saved\n",
		f.Run("import", f.Repository, "--dry-run"))
	require.Equal(t, tags, f.Run("tag"))
	require.Equal(t, fmt.Sprintf("%simported 4 files (4 saved, 2 deleted), complete at position %d, tag import\n", renameLine, head+1),
		f.Run("import", f.Repository))
	require.Equal(t, objects, f.RunGit("count-objects"))
	require.Equal(t, tree{
		"both": "upstream\n" + text + "agent\n", "new": other + "agent\n", "target": "upstream\n" + third, "script": "executable:2", "agent": "2",
	}, gittest.ReadTree(t, f.CreateCheckout()))
	f.RequireRefusal(1, "import . --replace", "both: saved at position")
}

func TestImportListsConflictsAndTakesASide(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	renamed, lost := campaigntest.GenerateLines("renamed", 20), campaigntest.GenerateLines("lost", 20)
	base := tree{
		"text": "1\n" + text, "binary": "\x001", "deleted": "1", "type": "1", "from": renamed, "lost": lost, "dir/a": "a", "link": "symlink:1",
	}
	store := tree{
		"text": "store\n" + text + "end\n", "binary": "\x00store", "deleted": "store", "type": "symlink:store", "added": "store",
		"from": absent, "store-name": renamed, "lost": absent, "path": "store", "dir/new": "new", "link": "symlink:store",
	}
	source := tree{
		"text": "source\n" + strings.Replace(text, "10", "ten", 1), "binary": "\x00source", "deleted": absent, "type": "source",
		"from": absent, "source-name": renamed, "lost": absent, "found": lost, "path/file": "source", "dir": absent, "moved/a": "a",
		"link": "symlink:source", "added": "source",
	}
	for side, edits := range map[string]tree{"store": store, "source": source} {
		t.Run(side, func(t *testing.T) {
			f := campaigntest.StartGitFixture(t, base)
			f.SaveFiles("agent", store)
			f.CommitEdits(source)
			f.RequireConflicts("added", "binary", "deleted", "dir/new", "found", "from", "link", "lost", "moved/new", "path",
				"source-name", "store-name", "text", "type")
			conflicts := campaigntest.DecodeJSON(t, f.RunIn(f.Repository, exitConflict, "import", ".", "--dry-run", "--json").Stdout)["conflicts"]
			require.Contains(t, conflicts, map[string]any{"path": "text", "reason": "both sides changed it"})

			expected := maps.Clone(edits)
			maps.DeleteFunc(expected, func(path, content string) bool { return content == absent || path == "dir/new" })
			maps.Copy(expected, tree{"text": side + "\n" + strings.Replace(text, "10", "ten", 1) + "end\n", "moved/a": "a", "moved/new": "new"})
			require.Contains(t, f.Run("import", f.Repository, "--on-conflict", side), "took the "+side+"'s side in text: ")
			require.Equal(t, expected, gittest.ReadTree(t, f.CreateCheckout()))
		})
	}
}

func TestConflictThatIsResolvedInGitIsImported(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "base\n"})
	f.SaveFiles("agent", tree{"a": "first\n"})
	f.RunCommand(0, "export . --branch night")
	f.MergeBranch("night")
	f.SaveFiles("agent", tree{"a": "second\n"})
	f.CommitEdits(tree{"a": "upstream\n"})
	require.Error(t, gittest.NewGitCommand(f.Repository, "merge", f.RunAdvisedCommands(f.RequireConflicts("a"))).Run())
	f.CommitEdits(tree{"a": "resolved\n"})
	f.RequireTreeAfterImport("", tree{"a": "resolved\n"})
}

func TestImportOfASquashMergesLaterEditsOfItsLines(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	f := campaigntest.StartGitFixture(t, tree{"agent": "1\n" + text, "upstream": "1\n" + text})
	f.SaveFiles("agent", tree{"agent": "2\n" + text, "upstream": "2\n" + text})
	f.RunCommand(0, "export . --branch night")
	f.CommitEdits(tree{"agent": "1\n" + text + "end\n", "upstream": "1\n" + text + "end\n"})
	f.SquashWithoutTrailers("night")
	f.CommitEdits(tree{"upstream": "3\n" + text + "end\n"})
	f.SaveFiles("agent", tree{"agent": "3\n" + text})
	f.Repository = f.CreateClone()
	f.RequireTreeAfterImport("", tree{"agent": "3\n" + text + "end\n", "upstream": "3\n" + text + "end\n"})
}

func TestExportContinuesItsBranchAfterAMergeImport(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	f := campaigntest.StartGitFixture(t, tree{"a": text})
	f.SaveFiles("agent", tree{"a": text + "agent\n"})
	f.RunCommand(0, "export . --branch night")
	f.CommitEdits(tree{"a": "upstream\n" + text})
	f.RunCommand(0, "import .")
	f.RunCommand(0, "export . --branch night")
	f.RunGit("merge", "--ff-only", "night")
	require.Equal(t, tree{"a": "upstream\n" + text + "agent\n"}, gittest.ReadTree(t, f.Repository))
	require.Equal(t, true, campaigntest.DecodeJSON(t, f.Run("import", f.Repository, "--json"))["exact"])
}

func TestImportMergesAgainWhatAgentsSaveMeanwhile(t *testing.T) {
	text, other := campaigntest.GenerateLines("line", 20), campaigntest.GenerateLines("other", 20)
	f := campaigntest.StartGitFixture(t, tree{"a": text, "old": other})
	f.CommitEdits(tree{"a": "upstream\n" + text, "old": absent, "new": other})
	require.NoError(t, importtest.ImportWithSaves(f, 3, func(index int) {
		f.SaveFiles("agent", []tree{{"a": text + "agent\n"}, {"old": other + "agent\n"}, {"a": absent, "b": text + "agent\n"}}[index-1])
	}))
	require.Equal(t, tree{"b": "upstream\n" + text + "agent\n", "new": other + "agent\n"}, f.ReadStore())
	f.RunCommand(0, "export . --branch night --every 1")
	require.Equal(t, f.RunGit("rev-parse", "main"), f.RunGit("merge-base", "main", "night"))
}

func TestConflictWithAConcurrentSaveSavesNothing(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1", "b": "1"})
	f.CommitEdits(tree{"a": "upstream", "b": "upstream"})
	require.ErrorContains(t, importtest.ImportWithSaves(f, 1, func(int) { f.SaveFiles("agent", tree{"b": "agent"}) }), "nothing was imported")
	require.Equal(t, tree{"a": "1", "b": "agent"}, f.ReadStore())
	f.RunCommand(0, "export . --branch night")
	f.CommitEdits(tree{"b": "agent"})
	f.RequireTreeAfterImport("", tree{"a": "upstream", "b": "agent"})
}

func TestImportOfACommitDoesNotOverlapAnother(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	f.CommitEdits(tree{"temporary": "1"})
	err := importtest.ImportWithSaves(f, 1, func(int) {
		f.CommitEdits(tree{"temporary": absent, "b": "2"})
		f.RunCommand(0, "import . --agent other")
	})
	require.ErrorContains(t, err, "another import")
	require.Equal(t, tree{"a": "1", "b": "2"}, f.ReadStore())
}

func TestImportUsesAttributesButNoMergeDriver(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	f := campaigntest.StartGitFixture(t, tree{
		".gitattributes": "log merge=union\ndriven merge=custom\n", "d/.gitattributes": "lock -merge\n",
		"log": "", "d/lock": text, "driven": text,
	})
	f.SaveFiles("agent", tree{"log": "agent\n", "d/lock": text + "agent\n", "driven": text + "agent\n"})
	f.CommitEdits(tree{"log": "upstream\n", "d/lock": "upstream\n" + text, "driven": "upstream\n" + text})
	f.RequireConflicts("d/lock")
	home, driver := t.TempDir(), "[merge \"custom\"]\ndriver = echo driver >%A\n"
	campaigntest.EditFiles(t, home, tree{".gitconfig": driver, "git/config": driver, "git/attributes": "* -merge\n"})
	f.RunGit("config", "merge.custom.driver", "echo driver >%A")
	output, exitCode := f.RunShell(
		fmt.Sprintf("HOME=%q XDG_CONFIG_HOME=%[1]q GIT_CONFIG_GLOBAL=%[1]q/.gitconfig cutlog import . --on-conflict store", home))
	require.Zero(t, exitCode, output)
	files := f.ReadStore()
	require.Equal(t, []string{"agent\nupstream\n", text + "agent\n", "upstream\n" + text + "agent\n"},
		[]string{files["log"], files["d/lock"], files["driven"]})
}

func TestImportMergesSubmodulesAndAwkwardPathsWithEitherObjectFormat(t *testing.T) {
	for format, digitCount := range map[string]int{"sha1": 40, "sha256": 64} {
		t.Run(format, func(t *testing.T) {
			f, text, path := campaigntest.StartFixture(t).WithRepository(t.TempDir()), campaigntest.GenerateLines("line", 20), "-q\"\n\xff/*"
			formatSubmodule := func(digit string) string { return "submodule:" + strings.Repeat(digit, digitCount) }
			f.RunGit("init", "--quiet", "--object-format="+format)
			campaigntest.CommitFiles(t, f.Repository, tree{path: text, "both": formatSubmodule("a"), "upstream": formatSubmodule("a")})
			f.RunCommand(0, "import .")
			f.SaveFiles("agent", tree{path: text + "agent\n", "both": formatSubmodule("b")})
			campaigntest.CommitFiles(t, f.Repository,
				tree{path: "upstream\n" + text, "both": formatSubmodule("c"), "upstream": formatSubmodule("d")})
			f.RequireConflicts("both")
			f.RunCommand(0, "import . --on-conflict source")
			require.Equal(t, tree{
				path: "upstream\n" + text + "agent\n", "both": strings.Repeat("c", digitCount), "upstream": strings.Repeat("d", digitCount),
			}, f.ReadStore())
		})
	}
}

func TestImportNamesAFileThatTheStoreRefusesBeforeItSaves(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	f.CommitEdits(tree{"a": "2", ".gitmodules": "[submodule \"..\"]\npath = a\n"})
	f.RequireRefusal(1, "import .", "  .gitmodules: ")
}

func TestUndecodableVersionConflictsWithUpstreamsEdit(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	f.SaveStored("broken", testcluster.NewStoredPut("a", 1, []byte("right"), content.Part{Data: []byte("wrong")}))
	f.CommitEdits(tree{"a": "2"})
	f.RequireConflicts("a")
	f.RequireTreeAfterImport("--on-conflict source", tree{"a": "2"})
}

func TestReplaceListsTheEditsThatItRemoves(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1", "b": "1"})
	f.SaveFiles("agent", tree{"a": absent, "c": "1"})
	f.CommitEdits(tree{"b": "2"})
	for _, flag := range []string{"--dry-run", "--directory=false"} {
		require.Contains(t, f.Run("import", f.Repository, "--replace", "--force", flag),
			"removed the agents' edit of a, from position 2\nremoved the agents' edit of c, from position 2\n"+
				map[bool]string{true: "dry run", false: "imported"}[flag == "--dry-run"])
	}
	f.RequireRoundTrip(f.Repository)
}

func TestExportWithAReadersTokenIsRecordedInTheGitDirectory(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, "--tls", "--sequencers", "1", "--indexers", "1")
	f := campaigntest.NewFixture(t, cluster).WithRepository(gittest.InitRepository(t))
	f.CommitEdits(tree{"a": "good\n"})
	f.RunCommand(0, "import .")
	f.SaveFiles("agent", tree{"a": "bad\n"})
	environment := []string{"CUTLOG_TOKEN=" + strings.TrimSpace(f.Run("token", "create", "--role", "reader"))}
	runAsReader := func(arguments ...string) {
		result := f.Invoke(testcluster.Invocation{Arguments: arguments, Environment: environment})
		require.Zero(t, result.ExitCode, result.Stderr)
	}
	runAsReader("export", f.Repository, "--branch", "night")
	require.NotContains(t, f.Run("tag"), "exported")
	f.SquashWithoutTrailers("night")
	f.SaveFiles("agent", tree{"a": "good\n"})
	runAsReader("import", f.Repository, "--dry-run", "--on-conflict", "store")
	f.RequireTreeAfterUndoConflict("store", tree{"a": "good\n"})

	// The squash of the first export comes last, after a later one has settled it and a collection has removed its tree.
	position := f.SaveFiles("agent", tree{"created": "bad\n"})
	runAsReader("export", f.Repository, "--branch", "first")
	f.Run("revert", position)
	f.RunCommand(0, "export . --branch second")
	f.SquashWithoutTrailers("second")
	f.RunCommand(0, "import .")
	f.SquashWithoutTrailers("first")
	f.CollectHistory()
	f.RequireConflicts("created")
}

func TestExportWarnsAboutAFileThatHostsRefuse(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", tree{"large": strings.Repeat("\x00", 100_000_001), "small": "1"})
	require.Equal(t, "cutlog: large has 100000001 bytes, and git hosts commonly refuse a push with a file of more than 100 MB\n",
		f.RunCommand(0, "export . --branch night"))
}

func TestImportEndsWhileAnAgentSavesItsFileWithoutPause(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	f := campaigntest.StartGitFixture(t, tree{"a": text, "b": "1"})
	f.CommitEdits(tree{"a": "upstream\n" + text, "b": "2"})
	agent, err := f.Store.OpenAgent(t.Context(), "agent")
	require.NoError(t, err)
	var isImported atomic.Bool
	var writer errgroup.Group
	var added string
	writer.Go(func() error {
		for index := 0; !isImported.Load(); index++ {
			line := fmt.Sprintln("agent", index)
			added += line
			appendLine := func(content []byte, _ bool) ([]byte, error) { return append(content, line...), nil }
			if _, err := agent.Update(t.Context(), "a", "", appendLine); err != nil {
				return err
			}
		}
		return nil
	})
	output, exitCode := f.RunShell("cutlog import .")
	isImported.Store(true)
	require.NoError(t, writer.Wait())
	require.Zero(t, exitCode, output)
	require.Equal(t, tree{"a": "upstream\n" + text + added, "b": "2"}, f.ReadStore())
}

func TestImportOfALargeSquashKeepsLaterEdits(t *testing.T) {
	original, exported := campaigntest.GenerateManyFiles(1100, "original"), campaigntest.GenerateManyFiles(1100, "exported")
	f := campaigntest.StartGitFixture(t, original)
	f.SaveFiles("agent", exported)
	f.RunCommand(0, "export . --branch night")
	f.RunGit("merge", "--squash", "night")
	f.CommitEdits(tree{"d00/f0000": original["d00/f0000"], "upstream": "1"})
	edits := tree{"d01/f0001": original["d01/f0001"], "d02/f0002": absent, "d03/f0003": "edited"}
	f.SaveFiles("agent", edits)
	maps.Copy(exported, edits)
	delete(exported, "d02/f0002")
	exported["upstream"] = "1"
	f.RequireConflicts("d01/f0001")
	f.RunCommand(0, "import . --on-conflict store")
	require.Equal(t, exported, f.ReadStore())
}
