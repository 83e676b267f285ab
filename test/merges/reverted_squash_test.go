package merges

import (
	"fmt"
	"testing"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
)

func TestImportTakesARevertOfASquashDespiteAnExportOfAnotherPrefix(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"first/a": "base\n", "second/b": "base\n"})
	f.SaveFiles("agent", tree{"first/a": "agent\n"})
	f.RunCommand(0, "export . --branch night")
	f.SaveFiles("agent", tree{"second/b": "agent\n"})
	f.RunCommand(0, "export . --branch second --prefix second")
	f.SquashWithoutTrailers("night")
	f.RunGit("revert", "--no-edit", "HEAD")
	f.RequireTreeAfterImport("", tree{"first/a": "base\n", "second/b": "agent\n"})
}

// In each case, an earlier export also matches a commit of upstream, and agents have reverted that export.
func TestRevertOfASquashConflictsIfAnEarlierExportIsTheMergeBase(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	for name, test := range map[string]struct {
		exported, upstream []string
		side, expected     string
	}{
		"in order": {
			[]string{"a\n" + text, text + "b\n"}, []string{"a\n" + text, "a\n" + text + "b\n", "a\n" + text}, "source", "a\n" + text,
		},
		"in reverse order":   {[]string{"a\n" + text, text + "b\n"}, []string{text + "b\n", text, "a\n" + text}, "store", text},
		"of a repeated edit": {[]string{"a\n" + text, text, "a\n" + text}, []string{"a\n" + text, text}, "source", text},
	} {
		t.Run(name, func(t *testing.T) {
			f := campaigntest.StartGitFixture(t, tree{"file": text})
			for _, content := range test.exported {
				f.SaveFiles("agent", tree{"file": content})
				f.RunCommand(0, "export . --branch night")
			}
			for _, content := range test.upstream {
				f.CommitEdits(tree{"file": content})
			}
			f.RequireConflicts("file")
			f.RequireTreeAfterImport("--on-conflict "+test.side, tree{"file": test.expected})
		})
	}
}

func TestUpstreamsRevertUndoesAnExportOnlyIfUpstreamHadAllOfIt(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	base, edited := tree{"config": text}, tree{"config": text + "enabled\n"}
	for name, other := range map[string]tree{
		"another file": {"config": text, "feature": "1\n"}, "another hunk": {"config": "feature\n" + text},
	} {
		for _, isCommitPresent := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " ", isCommitPresent), func(t *testing.T) {
				f := campaigntest.StartGitFixture(t, base)
				f.SaveFiles("agent", other)
				f.CommitEdits(tree{"upstream": "1\n"})
				f.RunCommand(0, "import .")
				f.SaveFiles("agent", tree{"config": other["config"] + "enabled\n"})
				f.RunCommand(0, "export . --branch night")
				expected := f.ReadStore()
				f.CommitEdits(edited)
				f.CommitEdits(base)
				importer := f
				if !isCommitPresent {
					importer = f.WithRepository(f.CreateClone("--single-branch"))
				}
				importer.RequireTreeAfterUndoConflict("store", expected)

				f.RunGit("merge", "--squash", "night")
				f.CommitEdits(tree{"changelog": "1\n"})
				f.RunGit("revert", "--no-edit", "HEAD")
				if !isCommitPresent {
					importer.RunGit("pull", "--quiet")
				}
				importer.RequireTreeAfterImport("", tree{"config": text, "upstream": "1\n"})
			})
		}
	}
}
