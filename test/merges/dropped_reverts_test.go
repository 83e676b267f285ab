package merges

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/importtest"
	"github.com/civet-labs/cutlog/internal/tools/git/gitimport"
)

// requireKeptReverts requires that --replace refuses to undo the revert of StartUndoFixture, and that a merge keeps it.
// Without an export's commit or trailers, upstream may have written the reverted change itself, so isConflict is set.
func requireKeptReverts(f *gitFixture, isConflict bool, expected tree) {
	f.T.Helper()
	f.RequireRefusal(1, "import . --replace", "created: deleted at position")
	if isConflict {
		f.RequireTreeAfterUndoConflict("store", expected)
	} else {
		f.RequireTreeAfterImport("", expected)
	}
	f.RequireRefusal(1, "import . --replace", "created: deleted at position")
}

func pickBranch(f *gitFixture, branch string) { f.RunGit("cherry-pick", branch) }

func TestImportKeepsARevertThatAMergeDropped(t *testing.T) {
	for name, test := range map[string]struct {
		merge               func(*gitFixture, string)
		branch, exportFlags string
	}{
		"merge of a new branch":              {(*gitFixture).MergeBranch, "second", ""},
		"merge of a commit for every change": {(*gitFixture).MergeBranch, "second", " --every 1"},
		"squash of the same branch":          {(*gitFixture).SquashBranch, "first", ""},
		"squash without trailers":            {(*gitFixture).SquashWithoutTrailers, "second", ""},
		"cherry-pick of a new branch":        {pickBranch, "second", ""},
	} {
		t.Run(name, func(t *testing.T) {
			f, expected := campaigntest.StartUndoFixture(t, test.merge)
			f.RunCommand(0, "export . --branch "+test.branch+test.exportFlags)
			test.merge(f, test.branch)
			requireKeptReverts(f, name == "squash without trailers", expected)
			f.RunCommand(0, "export . --branch third")
			f.MergeBranch("third")
			require.Equal(t, expected, gittest.ReadTree(t, f.Repository), "the next export carries the revert")
		})
	}
}

func TestImportDoesNotRestoreADeletedFileThatASquashRenamed(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", tree{"created": "the agent's text\n"})
	f.RunCommand(0, "export . --branch first")
	f.RunGit("merge", "--squash", "first")
	f.RunGit("mv", "created", "renamed")
	f.RunGit("commit", "-m", "Squash")
	f.SaveFiles("agent", tree{"created": absent})
	f.RequireRefusal(3, "import .", "renamed: the source changes what agents changed or reverted")
	f.RequireTreeAfterImport("--on-conflict store", tree{"a": "1"})
}

func TestImportOfARewrittenHistoryDoesNotUndoARevert(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1", "restored": "1"})
	f.SaveFiles("agent", tree{"restored": absent})
	f.RunCommand(0, "export . --branch first")
	f.RunGit("merge", "--squash", "first")
	f.RunGit("commit", "--amend", "--reuse-message=first") // the source no longer descends from the imported commit
	f.SaveFiles("agent", tree{"restored": "1"})
	f.RequireRefusal(1, "import .", "does not descend")
	f.RequireRefusedImport("import . --replace", "restored: saved at position 3")
}

func TestImportAcceptsARevertThatAnUnmergedBranchCarries(t *testing.T) {
	f, expected := campaigntest.StartUndoFixture(t, (*gitFixture).MergeBranch)
	f.RunCommand(0, "export . --branch first")
	f.RequireTreeAfterImport("--replace", gittest.ReadTree(t, f.Repository))
	f.MergeBranch("first")
	f.RequireTreeAfterImport("", expected)
}

func TestImportKeepsADroppedRevertAfterUpstreamEdits(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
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
			f := campaigntest.StartGitFixture(t, tree{"a": text})
			f.SaveFiles("agent", tree{"a": test.exported})
			f.RunCommand(0, "export . --branch first")
			f.SquashBranch("first")
			f.CommitEdits(test.upstreamEdits)
			f.SaveFiles("agent", tree{"a": text, "b": "1"})
			f.RunCommand(0, "export . --branch second")
			f.SquashBranch("second")
			f.RequireRefusal(1, "import . --replace", "a: saved at position 3")
			if test.expected == nil {
				f.RequireConflicts("a")
			} else {
				f.RequireTreeAfterImport("", test.expected)
			}
		})
	}
}

func TestImportKeepsARevertOfAnExportThatIsMergedAfterAnImport(t *testing.T) {
	f, expected := campaigntest.StartUndoFixture(t, func(*gitFixture, string) {})
	f.RunCommand(0, "export . --branch second")
	f.MergeBranch("second")
	f.RunCommand(0, "import .")
	f.MergeBranch("first")
	f.RequireTreeAfterImport("", expected)
}

func TestImportRestoresMergedWorkThatAnImportRemoved(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	f := campaigntest.StartGitFixture(t, tree{"edited": text, "deleted": "1"})
	f.SaveFiles("agent", tree{"edited": text + "work\n", "created": "1", "deleted": absent})
	f.RunCommand(0, "export . --branch night")
	f.RunCommand(0, "import . --replace")
	f.MergeBranch("night")
	f.RequireTreeAfterImport("", tree{"edited": text + "work\n", "created": "1"})
}

func TestImportAcceptsAConflictThatUpstreamResolvedForTheFirstExport(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "base\n"})
	for _, branch := range []string{"first", "second"} {
		f.SaveFiles("agent", tree{"a": branch + "\n"})
		f.RunCommand(0, "export . --branch "+branch)
		f.RunGit("merge", "--no-edit", "-X", "ours", branch)
	}
	f.RequireTreeAfterUndoConflict("source", tree{"a": "first\n"})
}

// startTwoEditFixture exports two edits of the file a as two commits of the branch night, and returns the base text.
func startTwoEditFixture(t *testing.T) (*gitFixture, string) {
	text := campaigntest.GenerateLines("line", 20)
	f := campaigntest.StartGitFixture(t, tree{"a": text})
	for _, content := range []string{"first\n" + text, "first\n" + text + "second\n"} {
		f.SaveFiles("agent", tree{"a": content})
		f.RunCommand(0, "export . --branch night")
	}
	return f, text
}

func TestImportKeepsAnEditThatACherryPickOmitted(t *testing.T) {
	f, text := startTwoEditFixture(t)
	pickBranch(f, "night")
	f.RunGit("branch", "-D", "night")
	f.RequireTreeAfterImport("", tree{"a": "first\n" + text + "second\n"})
	f.RequireRefusedImport("import . --replace", "a: saved at position 3")
}

func TestImportAcceptsThatUpstreamRevertedOneOfTwoCherryPicks(t *testing.T) {
	f, text := startTwoEditFixture(t)
	pickBranch(f, "night^")
	f.RunGit("revert", "--no-edit", "HEAD")
	pickBranch(f, "night")
	f.RunGit("branch", "-D", "night")
	f.RequireTreeAfterImport("", tree{"a": text + "second\n"})
}

func TestImportAcceptsAnInsertionNextToAMergedLine(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "setup\n\nwork\n"})
	f.SaveFiles("agent", tree{"a": "setup\nvalidate\n\nwork\n"})
	f.RunCommand(0, "export . --branch first")
	f.MergeBranch("first")
	f.SaveFiles("agent", tree{"a": "setup\n\nvalidate\n\nwork\n"})
	f.RunCommand(0, "export . --branch second")
	f.RequireTreeAfterImport("--replace", tree{"a": "setup\nvalidate\n\nwork\n"})
}

func TestImportKeepsADroppedRevertDespiteAStashAndAnUnmergedBranch(t *testing.T) {
	f, expected := campaigntest.StartUndoFixture(t, (*gitFixture).MergeBranch)
	f.RunGit("checkout", "-b", "experiment")
	f.CommitEdits(tree{"created": absent})
	f.RunGit("checkout", "main")
	campaigntest.EditFiles(t, f.Repository, tree{"edited": "experiment"})
	f.RunGit("stash")
	f.RunCommand(0, "export . --branch second")
	f.MergeBranch("second")
	requireKeptReverts(f, false, expected)
}

func TestImportKeepsARevertThatFollowsAnInterruptedImport(t *testing.T) {
	f, _ := campaigntest.StartUndoFixture(t, func(f *gitFixture, branch string) {
		f.MergeBranch(branch)
		f.CommitEdits(campaigntest.GenerateManyFiles(300, ""))
		require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository, Replace: true}))
	})
	f.RunCommand(0, "export . --branch second --skip-unfinished-import")
	f.MergeBranch("second")
	f.RequireRefusal(1, "import . --replace", "created: deleted at position")
}

func TestImportRestoresMergedWorkThatAnInterruptedImportRemoved(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", tree{"created": "1"})
	f.RunCommand(0, "export . --branch night")
	f.CommitEdits(tree{"upstream": "1"})
	require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository, Replace: true}))
	require.NotContains(t, f.ReadStore(), "created")
	f.MergeBranch("night")
	f.RequireRefusedImport("import .", "is unfinished")
	require.Equal(t, tree{"a": "1", "created": "1", "upstream": "1"}, f.ReadStore())
}

func TestAdvisedExportAndFlagsDiscardADroppedRevert(t *testing.T) {
	f, _ := campaigntest.StartUndoFixture(t, (*gitFixture).SquashWithoutTrailers)
	f.RequireRefusedImport("import . --replace", "with --replace --force")
	require.Equal(t, gittest.ReadTree(t, f.Repository), gittest.ReadTree(t, f.CreateCheckout()))
}

func TestImportKeepsARevertOfAChangeThatUpstreamRewrote(t *testing.T) {
	for name, merge := range map[string]func(*gitFixture, string){
		"merge":  (*gitFixture).MergeBranch,
		"squash": (*gitFixture).SquashWithoutTrailers,
		// The rewrite is then the only commit with a part of the export.
		"squash with the rewrite": func(*gitFixture, string) {},
	} {
		t.Run(name, func(t *testing.T) {
			f := campaigntest.StartGitFixture(t, tree{"a": "base\n"})
			f.SaveFiles("agent", tree{"a": "base\nbad\ntypo\n"})
			f.RunCommand(0, "export . --branch first")
			merge(f, "first")
			f.CommitEdits(tree{"a": "base\nbad\ncorrected\n"})
			f.Run("revert", "2")
			f.RunCommand(0, "export . --branch second")
			if name != "squash with the rewrite" {
				f.RequireRefusal(1, "import . --replace", "a: saved at position 3")
			}
			f.RequireConflicts("a")
			f.RequireTreeAfterImport("--on-conflict store", tree{"a": "base\n"})
		})
	}
}

func TestImportKeepsARevertToTheMergedVersionOfASquashedBranch(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "base\n"})
	f.SaveFiles("agent", tree{"a": "merged\n"})
	f.RunCommand(0, "export . --branch night")
	f.MergeBranch("night")
	position := f.SaveFiles("agent", tree{"a": "bad\n"})
	f.RunCommand(0, "export . --branch night")
	f.SquashBranch("night")
	f.Run("revert", position)
	f.SaveFiles("other", tree{"b": "1"})
	f.RunCommand(0, "export . --branch night")
	f.SquashBranch("night")
	f.RequireRefusal(1, "import . --replace", "a: saved at position 4")
	f.RequireTreeAfterImport("", tree{"a": "merged\n", "b": "1"})
}

func TestImportKeepsARevertAfterAnotherRepositorysImport(t *testing.T) {
	f, expected := campaigntest.StartUndoFixture(t, (*gitFixture).MergeBranch)
	f.RunCommand(0, "export . --branch second")
	f.MergeBranch("second")
	library := f.WithRepository(gittest.InitRepository(t))
	library.CommitEdits(tree{"library": "1"})
	library.RunCommand(0, "import .")
	expected["library"] = "1"
	requireKeptReverts(f, false, expected)
}

func TestImportKeepsARevertOfAnOlderExportThatIsSquashedLater(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	f, expected := campaigntest.StartUndoFixture(t, func(*gitFixture, string) {})
	for _, edits := range []tree{{"edited": "upstream\n" + text}, {"edited": absent, "renamed": "upstream\n" + text}} {
		f.CommitEdits(edits)
		f.RunCommand(0, "import .")
	}
	f.SquashWithoutTrailers("first")
	expected["renamed"] = "upstream\n" + text
	delete(expected, "edited")
	requireKeptReverts(f, true, expected)
}

func TestImportRestoresASquashedChangeThatUpstreamRevertedAndAppliedAgain(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "base\n"})
	f.SaveFiles("agent", tree{"a": "feature\n"})
	f.RunCommand(0, "export . --branch night")
	f.SquashWithoutTrailers("night")
	f.RunCommand(0, "import .")
	for _, content := range []string{"base\n", "feature\n"} {
		f.CommitEdits(tree{"a": content})
		f.RequireTreeAfterImport("", tree{"a": content})
	}
}

func TestImportKeepsARevertAmongRepeatedLines(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "on\noff\n1\n2\noff\n3\n4\n}\n}\n}\n"})
	f.SaveFiles("agent", tree{"a": "on\noff\n1\n2\non\n3\n4\n}\n}\n}\n"})
	f.RunCommand(0, "export . --branch night")
	f.SquashWithoutTrailers("night")
	f.CommitEdits(tree{"a": "on\noff\n1\n2\non\n3\n4\n}\n}\n}\n}\n"})
	f.Run("revert", "2")
	f.RequireRefusal(1, "import . --replace", "a: saved at position 3")
	f.RequireTreeAfterUndoConflict("store", tree{"a": "on\noff\n1\n2\noff\n3\n4\n}\n}\n}\n}\n"})
}

// The merge of the branch has no net change, so git keeps what the squash brought.
func TestImportKeepsARevertOfABranchThatWasSquashedAndThenMerged(t *testing.T) {
	f, expected := campaigntest.StartUndoFixture(t, func(f *gitFixture, branch string) {
		f.RunGit("merge", "--squash", branch)
		f.RunGit("commit", "-m", "Squash")
	})
	f.RunCommand(0, "export . --branch first")
	f.MergeBranch("first")
	f.RequireConflicts("created", "deleted", "edited", "script", "shared")
	f.RequireTreeAfterImport("--on-conflict store", expected)
}
