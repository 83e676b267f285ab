package campaign

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/tools/git/gitimport"
)

// requireKeptReverts requires that --replace refuses to undo the revert of startUndoFixture, and that a merge keeps it.
func (f *gitFixture) requireKeptReverts(expected tree) {
	f.T.Helper()
	f.requireRefusal(1, "import . --replace", "created: deleted at position")
	f.requireTreeAfterImport("", expected)
	f.requireRefusal(1, "import . --replace", "created: deleted at position")
}

// squashWithoutTrailers is a squash as git hosts make it, after which the branch and its commits are gone.
func (f *gitFixture) squashWithoutTrailers(branch string) {
	f.runGit("merge", "--squash", branch)
	f.runGit("commit", "-m", "Squash")
	f.runGit("branch", "-D", branch)
	f.runGit("reflog", "expire", "--expire=now", "--all")
	f.runGit("prune")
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
		"squash without trailers":            {(*gitFixture).squashWithoutTrailers, "second", ""},
		"cherry-pick of a new branch":        {(*gitFixture).pickBranch, "second", ""},
	} {
		t.Run(name, func(t *testing.T) {
			f, expected := startUndoFixture(t, test.merge)
			f.runCommand(0, "export . --branch "+test.branch+test.exportFlags)
			test.merge(f, test.branch)
			f.requireKeptReverts(expected)
			f.runCommand(0, "export . --branch third")
			f.mergeBranch("third")
			require.Equal(t, expected, gittest.ReadTree(t, f.repository), "the next export carries the revert")
		})
	}
}

func TestImportDoesNotRestoreADeletedFileThatASquashRenamed(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", tree{"created": "the agent's text\n"})
	f.runCommand(0, "export . --branch first")
	f.runGit("merge", "--squash", "first")
	f.runGit("mv", "created", "renamed")
	f.runGit("commit", "-m", "Squash")
	f.SaveFiles("agent", tree{"created": absent})
	f.requireRefusal(3, "import .", "renamed: the source changes what agents changed or reverted")
	f.requireTreeAfterImport("--on-conflict store", tree{"a": "1"})
}

func TestImportOfARewrittenHistoryDoesNotUndoARevert(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1", "restored": "1"})
	f.SaveFiles("agent", tree{"restored": absent})
	f.runCommand(0, "export . --branch first")
	f.runGit("merge", "--squash", "first")
	f.runGit("commit", "--amend", "--reuse-message=first") // the source no longer descends from the imported commit
	f.SaveFiles("agent", tree{"restored": "1"})
	f.requireRefusal(1, "import .", "does not descend")
	f.requireRefusedImport("import . --replace", "restored: saved at position 3")
}

func TestImportAcceptsARevertThatAnUnmergedBranchCarries(t *testing.T) {
	f, expected := startUndoFixture(t, (*gitFixture).mergeBranch)
	f.runCommand(0, "export . --branch first")
	f.requireTreeAfterImport("--replace", gittest.ReadTree(t, f.repository))
	f.mergeBranch("first")
	f.requireTreeAfterImport("", expected)
}

func TestImportKeepsADroppedRevertAfterUpstreamEdits(t *testing.T) {
	text := generateLines("line", 20)
	for name, test := range map[string]struct {
		exported      string
		upstreamEdits tree
		// expected is nil for a conflict.
		expected tree
	}{
		"adjacent line": {text + "bad\n", tree{"a": text + "bad\nupstream\n"}, nil},
		"rename":        {text + "bad\n", tree{"a": absent, "renamed": text + "bad\n"}, tree{"renamed": text, "b": "1"}},
		"binary file":   {"\x00bad", tree{"other": "1"}, tree{"a": text, "b": "1", "other": "1"}},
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
			f.requireRefusal(1, "import . --replace", "a: saved at position 3")
			if test.expected == nil {
				f.requireConflicts("a")
			} else {
				f.requireTreeAfterImport("", test.expected)
			}
		})
	}
}

func TestImportKeepsARevertOfAnExportThatIsMergedAfterAnImport(t *testing.T) {
	f, expected := startUndoFixture(t, func(*gitFixture, string) {})
	f.runCommand(0, "export . --branch second")
	f.mergeBranch("second")
	f.runCommand(0, "import .")
	f.mergeBranch("first")
	f.requireTreeAfterImport("", expected)
}

func TestImportRestoresMergedWorkThatAnImportRemoved(t *testing.T) {
	text := generateLines("line", 20)
	f := startGitFixture(t, tree{"edited": text, "deleted": "1"})
	f.SaveFiles("agent", tree{"edited": text + "work\n", "created": "1", "deleted": absent})
	f.runCommand(0, "export . --branch night")
	f.runCommand(0, "import . --replace")
	f.mergeBranch("night")
	f.requireTreeAfterImport("", tree{"edited": text + "work\n", "created": "1"})
}

func TestImportAcceptsAConflictThatUpstreamResolvedForTheFirstExport(t *testing.T) {
	f := startGitFixture(t, tree{"a": "base\n"})
	for _, branch := range []string{"first", "second"} {
		f.SaveFiles("agent", tree{"a": branch + "\n"})
		f.runCommand(0, "export . --branch "+branch)
		f.runGit("merge", "--no-edit", "-X", "ours", branch)
	}
	f.requireTreeAfterImport("", tree{"a": "first\n"})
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
	f, text := startTwoEditFixture(t)
	f.pickBranch("night")
	f.runGit("branch", "-D", "night")
	f.requireTreeAfterImport("", tree{"a": "first\n" + text + "second\n"})
	f.requireRefusedImport("import . --replace", "a: saved at position 3")
}

func TestImportAcceptsThatUpstreamRevertedOneOfTwoCherryPicks(t *testing.T) {
	f, text := startTwoEditFixture(t)
	f.pickBranch("night^")
	f.runGit("revert", "--no-edit", "HEAD")
	f.pickBranch("night")
	f.runGit("branch", "-D", "night")
	f.requireTreeAfterImport("", tree{"a": text + "second\n"})
}

func TestImportAcceptsAnInsertionNextToAMergedLine(t *testing.T) {
	f := startGitFixture(t, tree{"a": "setup\n\nwork\n"})
	f.SaveFiles("agent", tree{"a": "setup\nvalidate\n\nwork\n"})
	f.runCommand(0, "export . --branch first")
	f.mergeBranch("first")
	f.SaveFiles("agent", tree{"a": "setup\n\nvalidate\n\nwork\n"})
	f.runCommand(0, "export . --branch second")
	f.requireTreeAfterImport("--replace", tree{"a": "setup\nvalidate\n\nwork\n"})
}

func TestImportKeepsADroppedRevertDespiteAStashAndAnUnmergedBranch(t *testing.T) {
	f, expected := startUndoFixture(t, (*gitFixture).mergeBranch)
	f.runGit("checkout", "-b", "experiment")
	f.commitEdits(tree{"created": absent})
	f.runGit("checkout", "main")
	campaigntest.EditFiles(t, f.repository, tree{"edited": "experiment"})
	f.runGit("stash")
	f.runCommand(0, "export . --branch second")
	f.mergeBranch("second")
	f.requireKeptReverts(expected)
}

func TestImportKeepsARevertThatFollowsAnInterruptedImport(t *testing.T) {
	f, _ := startUndoFixture(t, func(f *gitFixture, branch string) {
		f.mergeBranch(branch)
		f.commitEdits(campaigntest.GenerateManyFiles(300, ""))
		require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository, Replace: true}))
	})
	f.runCommand(0, "export . --branch second --skip-unfinished-import")
	f.mergeBranch("second")
	f.requireRefusal(1, "import . --replace", "created: deleted at position")
}

func TestImportRestoresMergedWorkThatAnInterruptedImportRemoved(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", tree{"created": "1"})
	f.runCommand(0, "export . --branch night")
	f.commitEdits(tree{"upstream": "1"})
	require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository, Replace: true}))
	require.NotContains(t, f.readStore(), "created")
	f.mergeBranch("night")
	f.requireRefusedImport("import .", "is unfinished")
	require.Equal(t, tree{"a": "1", "created": "1", "upstream": "1"}, f.readStore())
}

func TestAdvisedExportAndFlagsDiscardADroppedRevert(t *testing.T) {
	f, _ := startUndoFixture(t, (*gitFixture).squashWithoutTrailers)
	f.requireRefusedImport("import . --replace", "with --replace --force")
	require.Equal(t, gittest.ReadTree(t, f.repository), gittest.ReadTree(t, f.CreateCheckout()))
}

func TestImportKeepsARevertOfAChangeThatUpstreamRewrote(t *testing.T) {
	for name, merge := range map[string]func(*gitFixture, string){
		"merge":  (*gitFixture).mergeBranch,
		"squash": (*gitFixture).squashWithoutTrailers,
		// The rewrite is then the only commit with a part of the export.
		"squash with the rewrite": func(*gitFixture, string) {},
	} {
		t.Run(name, func(t *testing.T) {
			f := startGitFixture(t, tree{"a": "base\n"})
			f.SaveFiles("agent", tree{"a": "base\nbad\ntypo\n"})
			f.runCommand(0, "export . --branch first")
			merge(f, "first")
			f.commitEdits(tree{"a": "base\nbad\ncorrected\n"})
			f.Run("revert", "2")
			f.runCommand(0, "export . --branch second")
			if name != "squash with the rewrite" {
				f.requireRefusal(1, "import . --replace", "a: saved at position 3")
			}
			f.requireConflicts("a")
			f.requireTreeAfterImport("--on-conflict store", tree{"a": "base\n"})
		})
	}
}

func TestImportKeepsARevertToTheMergedVersionOfASquashedBranch(t *testing.T) {
	f := startGitFixture(t, tree{"a": "base\n"})
	f.SaveFiles("agent", tree{"a": "merged\n"})
	f.runCommand(0, "export . --branch night")
	f.mergeBranch("night")
	position := f.SaveFiles("agent", tree{"a": "bad\n"})
	f.runCommand(0, "export . --branch night")
	f.squashBranch("night")
	f.Run("revert", position)
	f.SaveFiles("other", tree{"b": "1"})
	f.runCommand(0, "export . --branch night")
	f.squashBranch("night")
	f.requireRefusal(1, "import . --replace", "a: saved at position 4")
	f.requireTreeAfterImport("", tree{"a": "merged\n", "b": "1"})
}

func TestImportKeepsARevertAfterAnotherRepositorysImport(t *testing.T) {
	f, expected := startUndoFixture(t, (*gitFixture).mergeBranch)
	f.runCommand(0, "export . --branch second")
	f.mergeBranch("second")
	library := &gitFixture{f.fixture, gittest.InitRepository(t)}
	library.commitEdits(tree{"library": "1"})
	library.runCommand(0, "import .")
	expected["library"] = "1"
	f.requireKeptReverts(expected)
}

func TestImportKeepsARevertOfAnOlderExportThatIsSquashedLater(t *testing.T) {
	text := generateLines("line", 20)
	f, expected := startUndoFixture(t, func(*gitFixture, string) {})
	for _, edits := range []tree{{"edited": "upstream\n" + text}, {"edited": absent, "renamed": "upstream\n" + text}} {
		f.commitEdits(edits)
		f.runCommand(0, "import .")
	}
	f.squashWithoutTrailers("first")
	expected["renamed"] = "upstream\n" + text
	delete(expected, "edited")
	f.requireKeptReverts(expected)
}

func TestImportRestoresASquashedChangeThatUpstreamRevertedAndAppliedAgain(t *testing.T) {
	f := startGitFixture(t, tree{"a": "base\n"})
	f.SaveFiles("agent", tree{"a": "feature\n"})
	f.runCommand(0, "export . --branch night")
	f.squashWithoutTrailers("night")
	f.runCommand(0, "import .")
	for _, content := range []string{"base\n", "feature\n"} {
		f.commitEdits(tree{"a": content})
		f.requireTreeAfterImport("", tree{"a": content})
	}
}

func TestImportKeepsARevertAmongRepeatedLines(t *testing.T) {
	f := startGitFixture(t, tree{"a": "on\noff\n1\n2\noff\n3\n4\n}\n}\n}\n"})
	f.SaveFiles("agent", tree{"a": "on\noff\n1\n2\non\n3\n4\n}\n}\n}\n"})
	f.runCommand(0, "export . --branch night")
	f.squashWithoutTrailers("night")
	f.commitEdits(tree{"a": "on\noff\n1\n2\non\n3\n4\n}\n}\n}\n}\n"})
	f.Run("revert", "2")
	f.requireRefusal(1, "import . --replace", "a: saved at position 3")
	f.requireTreeAfterImport("", tree{"a": "on\noff\n1\n2\noff\n3\n4\n}\n}\n}\n}\n"})
}

// The merge of the branch has no net change, so git keeps what the squash brought.
func TestImportKeepsARevertOfABranchThatWasSquashedAndThenMerged(t *testing.T) {
	f, expected := startUndoFixture(t, func(f *gitFixture, branch string) {
		f.runGit("merge", "--squash", branch)
		f.runGit("commit", "-m", "Squash")
	})
	f.runCommand(0, "export . --branch first")
	f.mergeBranch("first")
	f.requireConflicts("created", "deleted", "edited", "script", "shared")
	f.requireTreeAfterImport("--on-conflict store", expected)
}
