package merges

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/importtest"
	"github.com/civet-labs/cutlog/internal/tools/git/gitimport"
)

func TestImportTakesUpstreamsRelandOfARevertedSquash(t *testing.T) {
	for name, squash := range map[string]func(*gitFixture, string){
		"with trailers": (*gitFixture).SquashBranch, "without trailers": (*gitFixture).SquashWithoutTrailers,
	} {
		t.Run(name, func(t *testing.T) {
			f := campaigntest.StartGitFixture(t, tree{"a": "base\n"})
			feature := tree{"a": "feature\n", "created": "feature\n"}
			f.SaveFiles("agent", feature)
			f.RunCommand(0, "export . --branch night")
			squash(f, "night")
			for _, expected := range []tree{{"a": "base\n"}, feature} {
				f.RunGit("revert", "--no-edit", "HEAD")
				f.RequireTreeAfterImport("", expected)
			}
		})
	}
}

func TestChangeThatASideMadeAndUndidIsAConflictWithoutAnExport(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	f := campaigntest.StartGitFixture(t, tree{"agents": text, "upstream": text})
	f.Run("revert", f.SaveFiles("agent", tree{"agents": text + "patch\n"}))
	f.SaveFiles("agent", tree{"upstream": text + "patch\n"})
	f.CommitEdits(tree{"agents": "kept\n" + text + "patch\n", "upstream": text + "patch\n"})
	f.CommitEdits(tree{"upstream": text})
	f.RequireConflicts("agents", "upstream")
	f.RequireTreeAfterImport("--on-conflict store", tree{"agents": "kept\n" + text, "upstream": text + "patch\n"})
}

func TestImportKeepsARevertWhoseHistoryWasCollected(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "base\n", "b": "1\n"})
	f.Run("revert", f.SaveFiles("agent", tree{"a": "bad\n"}))
	f.SaveFiles("agent", tree{"c": "1\n"})
	f.CollectHistory()
	f.CommitEdits(tree{"a": "bad\n", "b": "2\n"})
	f.RequireConflicts("a")
	f.RequireTreeAfterImport("--on-conflict store", tree{"a": "base\n", "b": "2\n", "c": "1\n"})
}

func TestUnionFileHasAnExportedLineOnceAfterAnImportDuringItsReview(t *testing.T) {
	for name, take := range map[string]func(*gitFixture, string){
		"merge": (*gitFixture).MergeBranch, "squash": (*gitFixture).SquashWithoutTrailers,
	} {
		t.Run(name, func(t *testing.T) {
			f := campaigntest.StartGitFixture(t, tree{".gitattributes": "log merge=union\n", "log": "0\n"})
			f.SaveFiles("agent", tree{"log": "0\nagent\n"})
			f.RunCommand(0, "export . --branch night")
			f.CommitEdits(tree{"log": "0\nupstream\n"})
			f.RunCommand(0, "import .")
			take(f, "night")
			f.CommitEdits(tree{"log": f.RunGit("show", "main:log") + "\nlater\n"})
			f.RunCommand(0, "import .")
			require.ElementsMatch(t, []string{"0", "agent", "upstream", "later"}, strings.Fields(f.ReadStore()["log"]))
		})
	}
}

func TestShallowCloneThatLacksTheBaseOfAMergedExportIsRefused(t *testing.T) {
	f, expected := campaigntest.StartUndoFixture(t, func(*gitFixture, string) {})
	for index := range 5 {
		expected["upstream"] = fmt.Sprint(index)
		f.CommitEdits(tree{"upstream": expected["upstream"]})
	}
	f.RunCommand(0, "import .")
	f.MergeBranch("first")
	f.Repository = f.CreateClone("--depth=3")
	f.RunAdvisedCommands(f.RequireRefusal(1, "import .", "fetch --unshallow"))
	f.RequireTreeAfterImport("", expected)
}

// A restore can drop an exported position and give its number to another change.
func TestMergedExportOfAnotherHistoryIsUpstreamsWork(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1", "b": "1"})
	f.SaveFiles("agent", tree{"b": "2"})
	f.CommitEdits(tree{"a": "lost"})
	output, exitCode := f.RunShell("GIT_COMMITTER_NAME=cutlog GIT_COMMITTER_EMAIL=cutlog@localhost " +
		"git commit --amend -m Export -m 'Cutlog-Position: 2\nCutlog-History-Hash: 00'")
	require.Zero(t, exitCode, output)
	f.PutImportTag("git-"+f.RunGit("rev-parse", "main")+"-exported-2", 0)
	f.RequireTreeAfterImport("", tree{"a": "lost", "b": "2"})
}

func TestPatchOfACollectedVersionIsAConflict(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	good, bad, upstream := "good\n"+text, text+"bad\n", "good\n"+text+"upstream\n"
	f := campaigntest.StartGitFixture(t, tree{"edited": text, "later": text, "once": text, "taken": text})
	f.SaveFiles("agent", tree{"edited": bad, "later": bad, "once": good})
	f.SaveFiles("agent", tree{"edited": good, "later": text, "taken": good})
	f.CommitEdits(tree{"taken": good})
	f.RunCommand(0, "import .")
	f.SaveFiles("agent", tree{"other": "1"})
	f.CollectHistory()
	f.SaveFiles("agent", tree{"later": good})
	f.CommitEdits(tree{"edited": bad, "later": bad, "once": text + "upstream\n", "taken": upstream})
	f.RequireConflicts("edited", "later")
	f.RequireTreeAfterImport("--on-conflict store", tree{"edited": good, "later": good, "once": upstream, "taken": upstream, "other": "1"})
}

// Enough files change that one scan of the history replaces the requests for each.
func TestImportOfManyFilesFindsAnUndoneChange(t *testing.T) {
	base, patched, filler := tree{}, tree{}, tree{}
	for index := range 40 {
		base[fmt.Sprint(index)], patched[fmt.Sprint(index)] = fmt.Sprintln("base", index), fmt.Sprintln("patch", index)
	}
	for index := range 700 {
		filler[fmt.Sprint("filler/", index)] = "1"
	}
	f := campaigntest.StartGitFixture(t, base)
	for _, edits := range []tree{
		{"1": patched["1"], "2": patched["2"]}, {"1": base["1"]}, filler, {"2": base["2"], "3": patched["3"]}, {"3": base["3"]},
	} {
		f.SaveFiles("agent", edits)
	}
	f.CommitEdits(patched)
	f.RequireConflicts("1", "2", "3")
}

func TestWholeSquashConflictsWithNoLaterEditOrRename(t *testing.T) {
	text, created := campaigntest.GenerateLines("line", 20), campaigntest.GenerateLines("created", 20)
	f := campaigntest.StartGitFixture(t, tree{"block": text, "deleted": "1", "binary": "\x001"})
	f.SaveFiles("agent", tree{"block": text + "a\nb\nc\nd\n", "created": created, "deleted": absent, "binary": "\x002"})
	f.RunCommand(0, "export . --branch night")
	f.CommitEdits(tree{"block": "upstream\n" + text})
	f.RunCommand(0, "import .")
	f.SquashWithoutTrailers("night")
	f.CommitEdits(tree{"block": "upstream\n" + text + "a\nb\nc\nD\n", "created": created + "upstream\n"})
	f.SaveFiles("agent", tree{"renamed": "agent\n" + created, "deleted": "2", "binary": "\x003"})
	f.SaveFiles("agent", tree{"block": "upstream\n" + text + "A\nb\nc\nd\n", "created": absent})
	f.RequireTreeAfterImport("", tree{
		"block": "upstream\n" + text + "A\nb\nc\nD\n", "renamed": "agent\n" + created + "upstream\n", "deleted": "2", "binary": "\x003",
	})
}

func TestUpstreamChangesLinesWhoseEditAndUndoItHasBothTaken(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"edited": "0\n", "appended": "0\n"})
	for index, edits := range []tree{{"edited": "1\n", "appended": "0\n1\n"}, {"edited": "2\n", "appended": "0\n"}} {
		f.SaveFiles("agent", edits)
		f.RunCommand(0, fmt.Sprint("export . --branch night", index))
		f.SquashWithoutTrailers(fmt.Sprint("night", index))
		f.RunCommand(0, "import .")
	}
	expected := tree{"edited": "1\n", "appended": "0\nupstream\n"}
	f.CommitEdits(expected)
	f.RequireTreeAfterImport("", expected)
}

func TestAgentsRewriteASquashedLineOfAUnionFile(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{".gitattributes": "* merge=union\n", "middle": "top\nbottom\n", "end": "0\n"})
	f.SaveFiles("agent", tree{"middle": "top\nfirst\nbottom\n", "end": "0\nfirst\n"})
	f.RunCommand(0, "export . --branch night")
	f.SaveFiles("agent", tree{"middle": "top\nsecond\nbottom\n", "end": "0\nsecond\n"})
	f.SquashWithoutTrailers("night")
	f.CommitEdits(tree{"end": "0\nfirst\nlater\n"})
	f.RequireTreeAfterImport("", tree{".gitattributes": "* merge=union\n", "middle": "top\nsecond\nbottom\n", "end": "0\nsecond\nlater\n"})
}

func TestImportKeepsACollectedRevertOfARebasedExport(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"README": "text\n"})
	for _, path := range []string{"first", "second", "third"} {
		f.SaveFiles("agent", tree{path: path + "\n"})
	}
	f.RunCommand(0, "export . --branch night --per-change")
	f.CommitEdits(tree{"upstream": "1\n"})
	f.RunGit("cherry-pick", "HEAD..night")
	f.SaveFiles("agent", tree{"first": absent, "second": absent})
	f.CollectHistory()
	f.RequireTreeAfterImport("", tree{"README": "text\n", "third": "third\n", "upstream": "1\n"})
}

func TestImportIsResumedFromACloneWithLessEvidence(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1\n"})
	for _, content := range []string{"created\n", absent} {
		f.SaveFiles("agent", tree{"file": content})
		f.CommitEdits(tree{"file": content})
		f.RunCommand(0, "import .")
	}
	f.CommitEdits(tree{"file": "created\n"})
	require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository}))
	f.Repository = f.CreateClone("--depth=2")
	f.RequireTreeAfterImport("", tree{"a": "1\n", "file": "created\n"})
}
