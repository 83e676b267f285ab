package campaign

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

// startUndoFixture exports a change to the branch first, passes that branch to merge, and reverts the change.
// It returns the tree after one more edit, which is to a file that the reverted change edited too.
func startUndoFixture(t *testing.T, merge func(f *gitFixture, branch string)) (*gitFixture, tree) {
	text := generateLines("line", 20)
	f := startGitFixture(t, tree{"edited": text, "shared": text, "deleted": "1", "script": "1"})
	f.SaveFiles("reverted", tree{
		"edited": text + "bad\n", "shared": text + "bad\n", "created": "bad", "deleted": absent, "script": "executable:1",
	})
	f.runCommand(0, "export . --branch first -m Reviewed")
	merge(f, "first")
	f.Run("revert", "2")
	f.SaveFiles("other", tree{"shared": "other\n" + text})
	return f, gittest.ReadTree(t, f.CreateCheckout())
}

func (f *gitFixture) mergeBranch(branch string) { f.runGit("merge", "--no-ff", "--no-edit", branch) }

func (f *gitFixture) squashBranch(branch string) {
	f.runGit("merge", "--squash", branch)
	f.runGit("commit", "--no-edit")
}

func TestMergedBranchCarriesTheRevertOfItsExport(t *testing.T) {
	f, expected := startUndoFixture(t, (*gitFixture).mergeBranch)
	f.runCommand(0, "export . --branch first")
	f.mergeBranch("first")
	f.requireTreeAfterImport("", expected)
}

func TestCherryPickCarriesTheRevertOfASquashedExport(t *testing.T) {
	f, expected := startUndoFixture(t, (*gitFixture).squashBranch)
	f.runCommand(0, "export . --branch first")
	f.runGit("cherry-pick", "first")
	f.requireTreeAfterImport("", expected)
}

func TestImportAcceptsThatUpstreamRevertedARevert(t *testing.T) {
	for _, command := range []string{"merge", "cherry-pick"} {
		t.Run(command, func(t *testing.T) {
			f, _ := startUndoFixture(t, (*gitFixture).mergeBranch)
			f.runCommand(0, "export . --branch first")
			f.runGit(command, "--no-edit", "first")
			f.runGit("revert", "--no-edit", "first")
			f.requireTreeAfterImport("", gittest.ReadTree(t, f.repository))
		})
	}
}

func TestRevertOfARejectedExportChangesNoBranchAndBlocksNoImport(t *testing.T) {
	f, expected := startUndoFixture(t, func(*gitFixture, string) {})
	f.runCommand(0, "export . --branch second")
	require.Equal(t, f.runGit("rev-parse", "main"), f.runGit("rev-parse", "second^"))
	f.mergeBranch("second")
	f.requireTreeAfterImport("", expected)
}

func TestNewBranchDeliversTheWorkOfARevertedMerge(t *testing.T) {
	text := generateLines("line", 20)
	f := startGitFixture(t, tree{"api": text, "caller": text})
	f.SaveFiles("agent", tree{"api": "renamed\n" + text, "caller": "renamed\n" + text, "feature": "1"})
	f.runCommand(0, "export . --branch first")
	f.mergeBranch("first")
	f.runGit("revert", "--no-edit", "-m", "1", "HEAD")
	f.SaveFiles("agent", tree{"api": "renamed\n" + text + "fix\n"})
	expected := f.readStore()
	f.runCommand(0, "export . --branch second")
	f.mergeBranch("second")
	f.requireTreeAfterImport("", expected)
}

func TestNewBranchDoesNotContinueACheckedOutExport(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", tree{"work": "1", "secret": "1"})
	f.runCommand(0, "export . --branch rejected")
	f.runGit("checkout", "--quiet", "rejected")
	f.SaveFiles("agent", tree{"secret": absent})
	f.runCommand(0, "export . --branch second")
	require.Equal(t, f.runGit("rev-parse", "main"), f.runGit("rev-parse", "second^@"))
}

func TestImportAcceptsThatUpstreamRevertedASquashedExport(t *testing.T) {
	text := "first\n1\n2\n3\nsecond\n4\n5\n6\nthird\n"
	f := startGitFixture(t, tree{"a": text})
	for _, branch := range []string{"first", "second", "third"} {
		text = strings.Replace(text, branch, "edited "+branch, 1)
		f.SaveFiles("agent", tree{"a": text})
		f.runCommand(0, "export . --branch "+branch)
		f.runGit("merge", "--squash", branch)
		f.runGit("commit", "-m", "Squash")
		if f.SaveFiles("other", tree{branch: "1"}); branch != "third" {
			f.runCommand(0, "import .")
		}
	}
	f.runGit("revert", "--no-edit", "HEAD~1")
	f.runCommand(0, "import .")
	require.Equal(t, strings.Replace(text, "edited second", "second", 1), f.readStore()["a"])
}

// The import cannot tell this from a squash of the export in which a reviewer rewrote the file.
func TestUpstreamFileAtThePathOfARevertedExportIsAConflict(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", tree{"util": "agent"})
	f.runCommand(0, "export . --branch first")
	f.runGit("branch", "-D", "first")
	f.SaveFiles("agent", tree{"util": absent, "b": "1"})
	f.runCommand(0, "export . --branch second")
	f.mergeBranch("second")
	f.commitEdits(tree{"util": "upstream"})
	require.NotContains(t, f.requireConflicts("util"), "cutlog export", "a merge in git would not see this conflict")
	f.requireTreeAfterImport("--on-conflict source", tree{"a": "1", "b": "1", "util": "upstream"})
	f.commitEdits(tree{"util": "settled"})
	f.requireTreeAfterImport("", tree{"a": "1", "b": "1", "util": "settled"})
}

func TestReplaceAcceptsUpstreamsEditOfLinesWhoseRevertWasExported(t *testing.T) {
	f := startGitFixture(t, tree{"a": "base\n"})
	f.SaveFiles("agent", tree{"a": "rejected\n"})
	f.runCommand(0, "export . --branch first")
	f.Run("revert", "2")
	f.commitEdits(tree{"a": "upstream\n"})
	f.requireRefusal(1, "import . --replace", "a: saved at position 3")
	f.runCommand(0, "export . --branch second")
	f.requireTreeAfterImport("--replace", tree{"a": "upstream\n"})
}
