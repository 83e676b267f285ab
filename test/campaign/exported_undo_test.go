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
	f.saveFiles("reverted", tree{
		"edited": text + "bad\n", "shared": text + "bad\n", "created": "bad", "deleted": absent, "script": "executable:1",
	})
	f.runCommand(0, "export . --branch first -m Reviewed")
	merge(f, "first")
	f.Run("revert", "2")
	f.saveFiles("other", tree{"shared": "other\n" + text})
	return f, gittest.ReadTree(t, f.createCheckout())
}

func (f *gitFixture) mergeBranch(branch string) { f.runGit("merge", "--no-ff", "--no-edit", branch) }

func (f *gitFixture) squashBranch(branch string) {
	f.runGit("merge", "--squash", branch)
	f.runGit("commit", "--no-edit")
}

// runAdvisedExports runs each command that refusal names, and returns the branch of the last one.
func (f *gitFixture) runAdvisedExports(refusal string) (branch string) {
	f.t.Helper()
	require.Regexp(f.t, advisedCommandPattern, refusal)
	for _, match := range advisedCommandPattern.FindAllStringSubmatch(refusal, -1) {
		f.runCommand(0, match[1])
		_, flags, _ := strings.Cut(match[1], "--branch ")
		branch = strings.Fields(flags)[0]
	}
	return branch
}

func (f *gitFixture) requireTreeAfterReplace(expected tree) {
	f.t.Helper()
	f.runCommand(0, "import . --replace")
	require.Equal(f.t, expected, gittest.ReadTree(f.t, f.createCheckout()))
}

func TestNewBranchCarriesTheRevertOfAMergedExport(t *testing.T) {
	f, expected := startUndoFixture(t, (*gitFixture).mergeBranch)
	f.runGit("branch", "--delete", "first")
	f.runCommand(0, "export . --branch second")
	f.mergeBranch("second")
	f.requireTreeAfterReplace(expected)
}

func TestImportRefusesToUndoARevertThatAMergeDropped(t *testing.T) {
	for name, testCase := range map[string]struct {
		mergeFirst, mergeSecond func(*gitFixture, string)
		branch                  string
	}{
		"two-squashes":        {(*gitFixture).squashBranch, (*gitFixture).squashBranch, "first"},
		"squash-then-merge":   {(*gitFixture).squashBranch, (*gitFixture).mergeBranch, "first"},
		"squash-then-nothing": {(*gitFixture).squashBranch, func(*gitFixture, string) {}, "second"},
		"squash-without-trailers": {func(f *gitFixture, branch string) {
			f.squashBranch(branch)
			f.runGit("commit", "--amend", "-m", "Squash")
			f.runGit("branch", "-D", branch)
			f.runGit("reflog", "expire", "--expire=now", "--all")
			f.runGit("gc", "--quiet", "--prune=now")
		}, (*gitFixture).mergeBranch, "second"},
		"merge-then-nothing": {(*gitFixture).mergeBranch, nil, ""},
		"merged-after-both-exports": {func(*gitFixture, string) {}, func(f *gitFixture, branch string) {
			f.mergeBranch("first")
			f.mergeBranch(branch)
		}, "second"},
	} {
		t.Run(name, func(t *testing.T) {
			f, expected := startUndoFixture(t, testCase.mergeFirst)
			if testCase.branch != "" {
				f.runCommand(0, "export . --branch "+testCase.branch)
				testCase.mergeSecond(f, testCase.branch)
			}
			plainRefusal, refusal := f.runCommand(1, "import ."), f.runCommand(1, "import . --replace")
			require.Equal(t, advisedCommandPattern.FindAllString(refusal, -1), advisedCommandPattern.FindAllString(plainRefusal, -1))
			for _, path := range []string{"created", "deleted", "edited", "script", "shared"} {
				require.Regexp(t, "\n  "+path+": .* undoes an exported change", refusal)
			}
			f.runGit("cherry-pick", f.runAdvisedExports(refusal))
			f.requireTreeAfterReplace(expected)
		})
	}
}

func TestPlainImportDoesNotRestoreARevertedFile(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1"})
	f.saveFiles("reverted", tree{"created": "bad"})
	f.runCommand(0, "export . --branch first")
	f.squashBranch("first")
	f.Run("revert", "2")
	f.saveFiles("other", tree{"new": "1"})
	f.runCommand(0, "export . --branch second")
	f.mergeBranch("second")
	f.runGit("cherry-pick", f.runAdvisedExports(f.runCommand(1, "import .")))
	f.runCommand(0, "import .")
	require.Equal(t, tree{"a": "1", "new": "1"}, f.readStore())
}

func TestImportAcceptsThatUpstreamRevertedARevert(t *testing.T) {
	for _, command := range []string{"merge", "cherry-pick"} {
		t.Run(command, func(t *testing.T) {
			f, _ := startUndoFixture(t, (*gitFixture).mergeBranch)
			f.runCommand(0, "export . --branch first")
			f.runGit(command, "--no-edit", "first")
			f.runGit("revert", "--no-edit", "first")
			f.requireTreeAfterReplace(gittest.ReadTree(t, f.repository))
		})
	}
}

func TestRevertOfARejectedExportChangesNoBranchAndBlocksNoImport(t *testing.T) {
	f, expected := startUndoFixture(t, func(*gitFixture, string) {})
	f.runCommand(0, "export . --branch second")
	require.Equal(t, f.runGit("rev-parse", "main"), f.runGit("rev-parse", "second^"))
	f.mergeBranch("second")
	f.requireTreeAfterReplace(expected)
}

func TestImportKeepsAnEditThatACherryPickOmitted(t *testing.T) {
	text := generateLines("line", 20)
	f := startGitFixture(t, tree{"a": text})
	for _, content := range []string{"first\n" + text, "first\n" + text + "second\n"} {
		f.saveFiles("agent", tree{"a": content})
		f.runCommand(0, "export . --branch night")
	}
	f.runGit("cherry-pick", "night")
	f.runGit("branch", "-D", "night")
	f.requireRefusedImport("import . --replace", "a: saved at position 3")
}

func TestImportKeepsARevertThatIsOlderThanTheLastImport(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1"})
	f.saveFiles("reverted", tree{"created": "bad"})
	f.runCommand(0, "export . --branch first")
	f.Run("revert", "2")
	f.saveFiles("other", tree{"new": "1"})
	f.commitEdits(tree{"upstream": "1"})
	f.runCommand(0, "import .")
	f.mergeBranch("first")
	f.runGit("cherry-pick", f.runAdvisedExports(f.runCommand(1, "import .")))
	f.requireTreeAfterReplace(tree{"a": "1", "new": "1", "upstream": "1"})
}
