package exports

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func TestMergedBranchCarriesTheRevertOfItsExport(t *testing.T) {
	f, expected := campaigntest.StartUndoFixture(t, (*gitFixture).MergeBranch)
	f.RunCommand(0, "export . --branch first")
	f.MergeBranch("first")
	f.RequireTreeAfterImport("", expected)
}

func TestCherryPickCarriesTheRevertOfASquashedExport(t *testing.T) {
	f, expected := campaigntest.StartUndoFixture(t, (*gitFixture).SquashBranch)
	f.RunCommand(0, "export . --branch first")
	f.RunGit("cherry-pick", "first")
	f.RequireTreeAfterImport("", expected)
}

func TestImportAcceptsThatUpstreamRevertedARevert(t *testing.T) {
	for _, command := range []string{"merge", "cherry-pick"} {
		t.Run(command, func(t *testing.T) {
			f, _ := campaigntest.StartUndoFixture(t, (*gitFixture).MergeBranch)
			f.RunCommand(0, "export . --branch first")
			f.RunGit(command, "--no-edit", "first")
			f.RunGit("revert", "--no-edit", "first")
			f.RequireTreeAfterImport("", gittest.ReadTree(t, f.Repository))
		})
	}
}

func TestRevertOfARejectedExportChangesNoBranchAndBlocksNoImport(t *testing.T) {
	f, expected := campaigntest.StartUndoFixture(t, func(*gitFixture, string) {})
	f.RunCommand(0, "export . --branch second")
	require.Equal(t, f.RunGit("rev-parse", "main"), f.RunGit("rev-parse", "second^"))
	f.MergeBranch("second")
	f.RequireTreeAfterImport("", expected)
}

func TestNewBranchDeliversTheWorkOfARevertedMerge(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	f := campaigntest.StartGitFixture(t, tree{"api": text, "caller": text})
	f.SaveFiles("agent", tree{"api": "renamed\n" + text, "caller": "renamed\n" + text, "feature": "1"})
	f.RunCommand(0, "export . --branch first")
	f.MergeBranch("first")
	f.RunGit("revert", "--no-edit", "-m", "1", "HEAD")
	f.SaveFiles("agent", tree{"api": "renamed\n" + text + "fix\n"})
	expected := f.ReadStore()
	f.RunCommand(0, "export . --branch second")
	f.MergeBranch("second")
	f.RequireTreeAfterImport("", expected)
}

func TestNewBranchDoesNotContinueACheckedOutExport(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", tree{"work": "1", "secret": "1"})
	f.RunCommand(0, "export . --branch rejected")
	f.RunGit("checkout", "--quiet", "rejected")
	f.SaveFiles("agent", tree{"secret": absent})
	f.RunCommand(0, "export . --branch second")
	require.Equal(t, f.RunGit("rev-parse", "main"), f.RunGit("rev-parse", "second^@"))
}

func TestImportAcceptsThatUpstreamRevertedASquashedExport(t *testing.T) {
	text := "first\n1\n2\n3\nsecond\n4\n5\n6\nthird\n"
	f := campaigntest.StartGitFixture(t, tree{"a": text})
	for _, branch := range []string{"first", "second", "third"} {
		text = strings.Replace(text, branch, "edited "+branch, 1)
		f.SaveFiles("agent", tree{"a": text})
		f.RunCommand(0, "export . --branch "+branch)
		f.RunGit("merge", "--squash", branch)
		f.RunGit("commit", "-m", "Squash")
		if f.SaveFiles("other", tree{branch: "1"}); branch != "third" {
			f.RunCommand(0, "import .")
		}
	}
	f.RunGit("revert", "--no-edit", "HEAD~1")
	f.RunCommand(0, "import .")
	require.Equal(t, strings.Replace(text, "edited second", "second", 1), f.ReadStore()["a"])
}

// The import cannot tell this from a squash of the export in which a reviewer rewrote the file.
func TestUpstreamFileAtThePathOfARevertedExportIsAConflict(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", tree{"util": "agent"})
	f.RunCommand(0, "export . --branch first")
	f.RunGit("branch", "-D", "first")
	f.SaveFiles("agent", tree{"util": absent, "b": "1"})
	f.RunCommand(0, "export . --branch second")
	f.MergeBranch("second")
	f.CommitEdits(tree{"util": "upstream"})
	require.NotContains(t, f.RequireConflicts("util"), "cutlog export", "a merge in git would not see this conflict")
	f.RequireTreeAfterImport("--on-conflict source", tree{"a": "1", "b": "1", "util": "upstream"})
	f.CommitEdits(tree{"util": "settled"})
	f.RequireTreeAfterImport("", tree{"a": "1", "b": "1", "util": "settled"})
}

func TestReplaceAcceptsUpstreamsEditOfLinesWhoseRevertWasExported(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "base\n"})
	f.SaveFiles("agent", tree{"a": "rejected\n"})
	f.RunCommand(0, "export . --branch first")
	f.Run("revert", "2")
	f.CommitEdits(tree{"a": "upstream\n"})
	f.RequireRefusal(1, "import . --replace", "a: saved at position 3")
	f.RunCommand(0, "export . --branch second")
	f.RequireTreeAfterImport("--replace", tree{"a": "upstream\n"})
}
