package exports

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// putFile keeps the file's mode.
func putFile(f *gitFixture, agentName, message, path, content string) {
	ctx := testcluster.NewContext(f.T)
	agent, err := f.Store.OpenAgent(ctx, agentName)
	require.NoError(f.T, err)
	entries, err := f.Store.NewSnapshot(f.GetHead()).StatFiles(ctx, []string{path})
	require.NoError(f.T, err)
	put := client.Put(path, []byte(content), client.BaseVersion(entries[0].Version))
	_, err = agent.Save(ctx, client.Change{Message: message, Files: []client.Operation{put}})
	require.NoError(f.T, err)
	require.NoError(f.T, agent.Close(ctx))
}

func listAuthors(f *gitFixture, revisions string) []string {
	return strings.Fields(f.RunGit("log", "--reverse", "--format=%an", revisions))
}

func TestBlameOfAPerChangeExportNamesEachLinesAgent(t *testing.T) {
	lines := strings.SplitAfter(campaigntest.GenerateLines("original", 12), "\n")
	f := campaigntest.StartGitFixture(t, tree{"run": "executable:" + strings.Join(lines, ""), "a": "1"})
	expectedAuthors := map[string]string{}
	for index := range 8 {
		agentName := fmt.Sprint("agent-", index%3)
		lines[index] = fmt.Sprintf("edit %d\n", index)
		expectedAuthors[lines[index]] = agentName
		putFile(f, agentName, fmt.Sprint("Edit line ", index), "run", strings.Join(lines, ""))
		if index == 4 {
			f.RunCommand(0, "export . --branch night --per-change")
		}
	}
	f.RunIn(f.Repository, 3, "put", "run", "/dev/null", "--base-version", "1")
	f.SaveFiles("mover", tree{"a": absent, "a/b": "1"})
	f.RunCommand(0, "export . --branch night --per-change")

	require.Len(t, listAuthors(f, "main..night"), 9, "the conflict has no commit")
	require.Equal(t, "Edit line 7", f.RunGit("log", "-1", "--format=%s", "night^"))
	require.Equal(t, "run", f.RunGit("diff", "--name-only", "main", "night^"))
	require.Empty(t, f.RunGit("log", "--summary", "--format=", "main..night^"), "a put without a mode keeps it")
	actualAuthors := map[string]string{}
	var author string
	for line := range strings.Lines(f.RunGit("blame", "--line-porcelain", "-L1,8", "night", "--", "run") + "\n") {
		if name, isAuthor := strings.CutPrefix(line, "author "); isAuthor {
			author = strings.TrimSpace(name)
		} else if text, isText := strings.CutPrefix(line, "\t"); isText {
			actualAuthors[text] = author
		}
	}
	require.Equal(t, expectedAuthors, actualAuthors)
	f.RunCommand(0, "export . --branch again --per-change")
	require.Equal(t, f.RunGit("rev-parse", "night"), f.RunGit("rev-parse", "again"))
	f.RunGit("fsck", "--strict")
}

func TestPerChangeExportTakesMessagesAsText(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "0"})
	for index, message := range []string{"", "a\x00b", "x\ndone\n", "Cutlog-Prefix: \"other\"", "Cutlog-Skipped-Import: git-1\n"} {
		putFile(f, []string{"...", "-a"}[index%2], message, "a", fmt.Sprint(index+1))
		f.RunCommand(0, "export . --branch night --per-change")
	}
	require.Len(t, listAuthors(f, "main..night"), 5)
	f.RunGit("fsck", "--strict")
}

func TestPerChangeExportCombinesImportedAndCollectedChanges(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "0", "b": "0"})
	f.SaveFiles("collected", tree{"a": "1"})
	f.SaveFiles("collected", tree{"a": "2"})
	f.CollectHistory()
	f.SaveFiles("retained", tree{"a": "3"})
	require.Contains(t, f.RunCommand(0, "export . --branch night --per-change"), "they were collected")
	require.Equal(t, []string{"cutlog", "retained"}, listAuthors(f, "main..night"))

	f.CommitEdits(tree{"b": "upstream"})
	f.Run("import", f.Repository)
	f.SaveFiles("later", tree{"a": "4"})
	f.RunCommand(0, "export . --branch night --per-change")
	require.ElementsMatch(t, []string{"cutlog", "retained", "cutlog", "cutlog", "later"}, listAuthors(f, "main..night"))
	f.MergeBranch("night")
	f.RequireTreeAfterImport("", tree{"a": "4", "b": "upstream"})
}

func TestImportKeepsTheRevertOfOneCherryPickedChange(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "0"})
	f.SaveFiles("agent", tree{"a": "1"})
	f.SaveFiles("agent", tree{"a": "0"})
	for index := range 40 {
		f.SaveFiles("agent", tree{fmt.Sprint("later", index): "1"})
	}
	f.RunCommand(0, "export . --branch night --per-change")
	f.RunGit("cherry-pick", "night~41", "night~40..night")
	expected := f.ReadStore()
	f.RunGit("branch", "-D", "night")
	f.RequireTreeAfterImport("", expected)
}

func TestPrefixExportHasOnlyItsDirectory(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a/1": "0", "a/2": "0", "ab/1": "0", "gone/1": "0", "top": "0"})
	f.SaveFiles("both", tree{"a/1": "1", "a/2": absent, "ab/1": "1"})
	f.SaveFiles("other", tree{"top": "1", "gone/1": absent})
	f.RunCommand(0, "export . --branch a --prefix a --per-change")
	require.Equal(t, []string{"both"}, listAuthors(f, "main..a"))
	require.Equal(t, "M\ta/1\nD\ta/2", f.RunGit("diff", "--name-status", "main", "a", "--"))
	f.RunCommand(0, "export . --branch gone --prefix gone/")
	require.Equal(t, "D\tgone/1", f.RunGit("diff", "--name-status", "main", "gone", "--"))
	f.RequireRefusal(1, "export . --branch a", `was exported with --prefix "a"`)
	f.RequireRefusal(1, "export . --branch b --prefix top", "is a file")
	require.Contains(t, f.RunCommand(1, "export . --branch b --prefix b"), "there is no directory")
	f.RequireRefusal(1, "import . --replace", "top: saved at position")

	f.MergeBranch("a")
	f.CommitEdits(tree{"a/1": "upstream"})
	f.RequireTreeAfterImport("", tree{"a/1": "upstream", "ab/1": "1", "top": "1"})
	f.SaveFiles("later", tree{"a/3": "1"})
	f.RunCommand(0, "export . --branch a --prefix a")
	require.Equal(t, "A\ta/3", f.RunGit("diff", "--name-status", "main", "a", "--"))
	f.RunGit("fsck", "--strict")
}

func TestImportKeepsRevertsOfEachTeamsSquashedExport(t *testing.T) {
	for _, collects := range []bool{false, true} {
		t.Run(fmt.Sprint("collects=", collects), func(t *testing.T) {
			f := campaigntest.StartGitFixture(t, tree{"a/1": "0", "b/1": "0", "c/1": "0"})
			f.SaveFiles("agent", tree{"a/1": "1", "b/1": "1", "c/1": "1"})
			for _, team := range []string{"a", "b"} {
				f.RunCommand(0, "export . --branch "+team+" --prefix "+team)
				f.RunGit("merge", "--squash", team)
				f.RunGit("commit", "-m", "Squash")
			}
			require.Equal(t, "0", gittest.ReadTree(t, f.Repository)["c/1"])
			f.SaveFiles("agent", tree{"a/1": "0", "b/1": "0"})
			if collects {
				f.CollectHistory()
			}
			f.RequireTreeAfterUndoConflict("store", tree{"a/1": "0", "b/1": "0", "c/1": "1"})
		})
	}
}

func TestImportFollowsARenameFromBeforeAMergedPrefixExport(t *testing.T) {
	content := campaigntest.GenerateLines("line", 20)
	f := campaigntest.StartGitFixture(t, tree{"a/1": "0", "b/old": content})
	f.SaveFiles("agent", tree{"a/1": "1", "b/old": absent, "b/new": content})
	f.RunCommand(0, "export . --branch team --prefix a")
	f.MergeBranch("team")
	f.CommitEdits(tree{"b/old": content + "upstream\n"})
	f.RequireTreeAfterImport("", tree{"a/1": "1", "b/new": content + "upstream\n"})
}

func TestUpstreamsDeletionIsNoSquashOfAMoveOutOfThePrefix(t *testing.T) {
	for name, isSquashed := range map[string]bool{"deletion": false, "squash": true} {
		t.Run(name, func(t *testing.T) {
			first, second := campaigntest.GenerateLines("first", 20), campaigntest.GenerateLines("second", 20)
			f := campaigntest.StartGitFixture(t, tree{"old/a": first, "old/b": second, "old/kept": "1"})
			f.SaveFiles("agent", tree{"old/a": absent, "old/b": absent, "new/a": first, "new/b": second})
			f.RunCommand(0, "export . --branch night --prefix old")
			if isSquashed {
				f.SquashBranch("night")
				f.RunCommand(0, "import .")
				require.Equal(t, tree{"new/a": first, "new/b": second, "old/kept": "1"}, f.ReadStore())
				return
			}
			f.CommitEdits(tree{"old/a": absent})
			f.RequireConflicts("new/a", "old/a")
		})
	}
}

func TestRebaseOfABranchThatContinuesAcrossAnImportHasTheStoresWork(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "good\n", "b": "1\n", "c": "1\n"})
	position := f.SaveFiles("agent", tree{"a": "bad\n"})
	f.RunCommand(0, "export . --branch night --per-change")
	f.Run("revert", position)
	f.SaveFiles("agent", tree{"b": "2\n"})
	f.CommitEdits(tree{"c": "2\n"})
	f.RunCommand(0, "import .")
	f.RunCommand(0, "export . --branch night --per-change")
	f.CommitEdits(tree{"c": "3\n"})
	f.RunGit("rebase", "main", "night")
	require.Equal(t, tree{"a": "good\n", "b": "2\n", "c": "3\n"}, gittest.ReadTree(t, f.Repository))
}

func TestPerChangeExportKeepsTheTrailersOfAMessage(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	output, exitCode := f.RunShell("echo 2 | cutlog put a --force --message 'Edit\n\nSigned-off-by: Writer <writer@example.invalid>'")
	require.Zero(t, exitCode, output)
	f.RunCommand(0, "export . --branch review --per-change")
	require.Regexp(t, "^Signed-off-by: .*\nCutlog-", f.RunGit("log", "-1", "--format=%(trailers)", "review"))
}
