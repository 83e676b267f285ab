package campaign

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/tools/git/gitbridge"
)

// revertedPaths are those of the change that startUndoFixture reverts.
var revertedPaths = []string{"created", "deleted", "edited", "script", "shared"}

// requireDroppedReverts requires that commandLine saves nothing, and names exactly expectedPaths as dropped reverts. It returns the error.
func (f *gitFixture) requireDroppedReverts(commandLine string, expectedPaths ...string) string {
	f.T.Helper()
	head := f.GetHead()
	refusal := f.runCommand(1, commandLine)
	var paths []string
	for line := range strings.Lines(refusal) {
		if path, _, isDropped := strings.Cut(line, ": exported at position "); isDropped {
			paths = append(paths, strings.TrimSpace(path))
		}
	}
	require.Equal(f.T, expectedPaths, paths, refusal)
	require.Equal(f.T, head, f.GetHead())
	return refusal
}

func (f *gitFixture) pickBranch(branch string) { f.runGit("cherry-pick", branch) }

func TestImportKeepsARevertThatAMergeDropped(t *testing.T) {
	for name, test := range map[string]struct {
		merge               func(*gitFixture, string)
		branch, exportFlags string
	}{
		"merge of a new branch":              {(*gitFixture).mergeBranch, "second", ""},
		"merge of a commit for every change": {(*gitFixture).mergeBranch, "second", " --every 1"},
		"squash of the same branch":          {(*gitFixture).squashBranch, "first", ""},
		"cherry-pick of a new branch":        {(*gitFixture).pickBranch, "second", ""},
	} {
		t.Run(name, func(t *testing.T) {
			f, expected := startUndoFixture(t, test.merge)
			f.runCommand(0, "export . --branch "+test.branch+test.exportFlags)
			test.merge(f, test.branch)
			f.requireDroppedReverts("import .", revertedPaths...)
			f.requireDroppedReverts("import . --replace", revertedPaths...)
			f.commitEdits(tree{"created": absent, "deleted": "1", "shared": expected["shared"]})
			f.requireDroppedReverts("import . --replace", "edited", "script")
			f.commitEdits(tree{"edited": expected["edited"], "script": "1"})
			f.requireTreeAfterReplace(expected)
		})
	}
}

func TestAdvisedExportAndFlagsDiscardADroppedRevert(t *testing.T) {
	f, _ := startUndoFixture(t, (*gitFixture).mergeBranch)
	refusal := f.requireDroppedReverts("import .", revertedPaths...)
	require.Contains(t, f.runCommand(1, "import . --replace --discard-reverts"), "in no export")
	f.runAdvisedExports(refusal)
	f.requireDroppedReverts("import . --replace", revertedPaths...)
	f.runCommand(0, "import . "+advisedFlagsPattern.FindStringSubmatch(refusal)[1])
	require.Equal(t, gittest.ReadTree(t, f.repository), gittest.ReadTree(t, f.CreateCheckout()))
	f.commitEdits(tree{"edited": "upstream"})
	f.requireTreeAfterReplace(gittest.ReadTree(t, f.repository))
}

func TestRefusedPlainImportNamesTheDroppedRevertOfAFileThatItWouldKeep(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1", "restored": "1"})
	f.SaveFiles("agent", tree{"restored": absent})
	f.runCommand(0, "export . --branch first")
	f.runGit("merge", "--squash", "first")
	f.runGit("commit", "--amend", "--reuse-message=first") // the source no longer descends from the imported commit
	f.SaveFiles("agent", tree{"restored": "1"})
	f.requireDroppedReverts("import .", "restored")
}

func TestImportAcceptsARevertThatAnUnmergedBranchCarries(t *testing.T) {
	f, expected := startUndoFixture(t, (*gitFixture).mergeBranch)
	f.runCommand(0, "export . --branch first")
	f.requireTreeAfterReplace(gittest.ReadTree(t, f.repository))
	f.mergeBranch("first")
	f.requireTreeAfterReplace(expected)
}

func TestImportKeepsADroppedRevertAfterUpstreamEdits(t *testing.T) {
	text := generateLines("line", 20)
	for name, test := range map[string]struct {
		exported      string
		upstreamEdits tree
	}{
		"adjacent line": {text + "bad\n", tree{"a": text + "bad\nupstream\n"}},
		"rename":        {text + "bad\n", tree{"a": absent, "renamed": text + "bad\n"}},
		"binary file":   {"\x00bad", tree{"other": "1"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startGitFixture(t, tree{"a": text})
			f.SaveFiles("agent", tree{"a": test.exported})
			f.runCommand(0, "export . --branch first")
			f.squashBranch("first")
			f.commitEdits(test.upstreamEdits)
			f.SaveFiles("agent", tree{"a": text, "b": "1"})
			f.runCommand(0, "export . --branch second")
			f.squashBranch("second")
			f.requireDroppedReverts("import . --replace", "a")
		})
	}
}

func TestImportKeepsARevertOfAnExportThatIsMergedAfterAnImport(t *testing.T) {
	f, _ := startUndoFixture(t, func(*gitFixture, string) {})
	f.runCommand(0, "export . --branch second")
	f.mergeBranch("second")
	f.runCommand(0, "import . --replace")
	f.mergeBranch("first")
	f.requireDroppedReverts("import . --replace", revertedPaths...)
}

func TestImportRestoresMergedWorkThatAnImportRemoved(t *testing.T) {
	text := generateLines("line", 20)
	f := startGitFixture(t, tree{"edited": text, "deleted": "1"})
	f.SaveFiles("agent", tree{"edited": text + "work\n", "created": "1", "deleted": absent})
	f.runCommand(0, "export . --branch night")
	f.runCommand(0, "import . --replace")
	f.mergeBranch("night")
	f.requireTreeAfterReplace(tree{"edited": text + "work\n", "created": "1"})
}

func TestImportAcceptsAConflictThatUpstreamResolvedForTheFirstExport(t *testing.T) {
	f := startGitFixture(t, tree{"a": "base\n"})
	for _, branch := range []string{"first", "second"} {
		f.SaveFiles("agent", tree{"a": branch + "\n"})
		f.runCommand(0, "export . --branch "+branch)
		f.runGit("merge", "--no-edit", "-X", "ours", branch)
	}
	f.requireTreeAfterReplace(tree{"a": "first\n"})
}

// startTwoEditFixture exports two edits of the file a as two commits of the branch night, and returns the base text.
func startTwoEditFixture(t *testing.T) (*gitFixture, string) {
	text := generateLines("line", 20)
	f := startGitFixture(t, tree{"a": text})
	for _, content := range []string{"first\n" + text, "first\n" + text + "second\n"} {
		f.SaveFiles("agent", tree{"a": content})
		f.runCommand(0, "export . --branch night")
	}
	return f, text
}

func TestImportKeepsAnEditThatACherryPickOmitted(t *testing.T) {
	f, _ := startTwoEditFixture(t)
	f.pickBranch("night")
	f.runGit("branch", "-D", "night")
	f.requireRefusedImport("import . --replace", "a: saved at position 3")
}

func TestImportAcceptsThatUpstreamRevertedOneOfTwoCherryPicks(t *testing.T) {
	f, text := startTwoEditFixture(t)
	f.pickBranch("night^")
	f.runGit("revert", "--no-edit", "HEAD")
	f.pickBranch("night")
	f.runGit("branch", "-D", "night")
	f.requireTreeAfterReplace(tree{"a": text + "second\n"})
}

func TestImportAcceptsAnInsertionNextToAMergedLine(t *testing.T) {
	f := startGitFixture(t, tree{"a": "setup\n\nwork\n"})
	f.SaveFiles("agent", tree{"a": "setup\nvalidate\n\nwork\n"})
	f.runCommand(0, "export . --branch first")
	f.mergeBranch("first")
	f.SaveFiles("agent", tree{"a": "setup\n\nvalidate\n\nwork\n"})
	f.runCommand(0, "export . --branch second")
	f.requireTreeAfterReplace(tree{"a": "setup\nvalidate\n\nwork\n"})
}

func TestImportKeepsADroppedRevertDespiteAStashAndAnUnmergedBranch(t *testing.T) {
	f, _ := startUndoFixture(t, (*gitFixture).mergeBranch)
	f.runGit("checkout", "-b", "experiment")
	f.commitEdits(tree{"created": absent})
	f.runGit("checkout", "main")
	campaigntest.EditFiles(t, f.repository, tree{"edited": "experiment"})
	f.runGit("stash")
	f.runCommand(0, "export . --branch second")
	f.mergeBranch("second")
	f.requireDroppedReverts("import . --replace", revertedPaths...)
}

func TestImportKeepsARevertThatFollowsAnInterruptedImport(t *testing.T) {
	f, _ := startUndoFixture(t, func(f *gitFixture, branch string) {
		f.mergeBranch(branch)
		f.commitEdits(campaigntest.GenerateManyFiles(300, ""))
		require.Error(t, f.interruptImport(gitbridge.ImportOptions{Source: f.repository, Replace: true}))
	})
	f.runCommand(0, "export . --branch second --skip-unfinished-import")
	f.mergeBranch("second")
	f.requireDroppedReverts("import . --replace", revertedPaths...)
}

func TestImportRestoresMergedWorkThatAnInterruptedImportRemoved(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", tree{"created": "1"})
	f.runCommand(0, "export . --branch night")
	f.commitEdits(tree{"upstream": "1"})
	require.Error(t, f.interruptImport(gitbridge.ImportOptions{Source: f.repository, Replace: true}))
	require.NotContains(t, f.readStore(), "created")
	f.mergeBranch("night")
	f.requireTreeAfterReplace(tree{"a": "1", "created": "1", "upstream": "1"})
}
