package merges

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/importtest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/git/gitimport"
)

// displaceExports records so many later exports that a collection keeps none of the earlier ones. The tree stays as it is.
func displaceExports(f *gitFixture) {
	commit := strings.Repeat("f", 40)
	for index := range protocol.RetainedExportCount {
		f.SaveFiles("filler", tree{"filler": []string{"filler", absent}[index%2]})
		f.PutImportTag(protocol.ExportRecord{Commit: commit, Position: f.GetHead()}.FormatTagName(), 0)
	}
}

func TestLateSquashOfASettledExportUndoesNoRevertAfterACollection(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	f := campaigntest.StartGitFixture(t, tree{"a": text, "b": "1"})
	position := f.SaveFiles("agent", tree{"a": text + "bad\n", "created": "bad\n"})
	f.RunCommand(0, "export . --branch first")
	f.Run("revert", position)
	for _, night := range []string{"second", "third"} {
		f.SaveFiles("agent", tree{"b": night})
		f.RunCommand(0, "export . --branch "+night)
		f.SquashWithoutTrailers(night)
		f.SaveFiles("agent", tree{"c": night})
		f.CollectHistory()
		f.RequireTreeAfterImport("", tree{"a": text, "b": night, "c": night})
	}
	f.SquashWithoutTrailers("first")
	f.CommitEdits(tree{"a": "upstream\n" + text + "bad\n"})
	f.CollectHistory()
	f.RequireTreeAfterUndoConflict("store", tree{"a": "upstream\n" + text, "b": "third", "c": "third"})
}

func TestImportTakesACollectedExportFromItsCommit(t *testing.T) {
	text, other := campaigntest.GenerateLines("line", 20), campaigntest.GenerateLines("other", 20)
	f := campaigntest.StartGitFixture(t, tree{"a": text, "old": other})
	f.SaveFiles("agent", tree{"b": "1"})
	f.CommitEdits(tree{"c": "1"})
	f.RunCommand(0, "import .")
	position := f.SaveFiles("agent", tree{"a": text + "bad\n", "created": "bad\n"})
	f.RunCommand(0, "export . --branch night")
	f.SquashBranch("night")
	f.Run("revert", position)
	f.SaveFiles("agent", tree{"old": absent, "new": other})
	displaceExports(f)
	f.CollectHistory()
	f.CommitEdits(tree{"a": "upstream\n" + text + "bad\n", "old": "upstream\n" + other})
	expected := tree{"a": "upstream\n" + text, "new": "upstream\n" + other, "b": "1", "c": "1"}
	f.RequireTreeAfterUndoConflict("store", expected)

	f.RunCommand(0, "export . --branch night")
	f.MergeBranch("night")
	require.Equal(t, expected, gittest.ReadTree(t, f.Repository))
}

func TestImportRefusesToUndoEditsAfterAnExportThatIsGone(t *testing.T) {
	text, other := campaigntest.GenerateLines("line", 20), campaigntest.GenerateLines("other", 20)
	f := campaigntest.StartGitFixture(t, tree{"a": text, "old": other, "b": "1"})
	position := f.SaveFiles("agent", tree{"a": text + "bad\n", "created": "bad\n"})
	f.RunCommand(0, "export . --branch first")
	f.Run("revert", position)
	f.CommitEdits(tree{"b": "2"})
	f.RunCommand(0, "import .")
	displaceExports(f)
	f.CollectHistory()
	f.SquashWithoutTrailers("first")
	f.CommitEdits(tree{"old": absent, "new": other})
	require.Contains(t, f.RequireConflicts("a", "created"), "export of position 2, which was collected")
	expected := tree{"a": text, "new": other, "b": "2"}
	f.RequireTreeAfterImport("--on-conflict store", expected)

	// Neither that export nor one whose squash was imported matters after the next collection.
	f.SaveFiles("agent", tree{"b": "3"})
	f.RunCommand(0, "export . --branch second")
	f.SquashWithoutTrailers("second")
	f.RunCommand(0, "import .")
	f.CommitEdits(tree{"b": "4"})
	f.RunCommand(0, "import .")
	f.SaveFiles("agent", tree{"a": text + "agent\n"})
	displaceExports(f)
	f.CollectHistory()
	f.CommitEdits(tree{"a": "upstream\n" + text, "c": "1"})
	f.Repository = f.CreateClone("--depth=2")
	f.RequireTreeAfterImport("", tree{"a": "upstream\n" + text + "agent\n", "new": other, "b": "4", "c": "1"})
}

func TestExportContinuesABranchWhosePositionsWereCollected(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1", "b": "1"})
	f.SaveFiles("agent", tree{"a": "2", "c": "1"})
	f.RunCommand(0, "export . --branch night")
	tip := f.RunGit("rev-parse", "night")
	f.Run("tag", "kept", f.SaveFiles("agent", tree{"a": "1", "c": absent}))
	f.SaveFiles("agent", tree{"b": "2"})
	f.SaveFiles("agent", tree{"d": "1"})
	displaceExports(f)
	f.CollectHistory()
	f.RunCommand(0, "export . --branch night --per-tag")
	require.Equal(t, tip, f.RunGit("rev-parse", "night~2"))
	require.Equal(t, campaigntest.GetTreeID(t, f.Repository, "main"), campaigntest.GetTreeID(t, f.Repository, "night~1"))
	f.MergeBranch("night")
	require.Equal(t, tree{"a": "1", "b": "2", "d": "1"}, gittest.ReadTree(t, f.Repository))

	oldest := fmt.Sprint(f.GetHead())
	require.Contains(t, f.RunCommand(0, "export . --branch every --every 1"), "--every made no commits before position "+oldest)
	refusal := f.RunCommand(1, "export . --branch other --at 2")
	f.RunCommand(0, "export . --branch other "+campaigntest.AdvisedFlagsPattern.FindStringSubmatch(refusal)[1])
	f.RequireRefusal(1, "revert 4", "only a change after position "+oldest)
	f.SaveFiles("agent", tree{"e": "1"})
	f.RunAdvisedCommands(f.RequireRefusal(1, "revert --agent agent --since import", "--since "+oldest))
	require.Equal(t, tree{"a": "1", "b": "2", "d": "1"}, f.ReadStore())
}

func TestReplaceAfterACollectionKeepsTheWorkOnABranch(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1", "b": "1", "c": "1"})
	f.SaveFiles("agent", tree{"a": "2", "b": absent})
	f.SaveFiles("agent", tree{"d": "1"})
	f.CollectHistory()
	f.CommitEdits(tree{"c": "2", "e": "1"})
	require.Regexp(t, `on 3 files .*\n  a: .*collected\n  b: .*collected\n  d: `, f.RequireRefusal(1, "import . --replace", "nothing"))
	f.RequireRefusedImport("import . --replace", "nothing")
	require.Equal(t, gittest.ReadTree(t, f.Repository), f.ReadStore())
}

func TestDirectoryImportAfterACollectionRestoresNoDeletedFile(t *testing.T) {
	f, directory := campaigntest.StartFixture(t).WithRepository(gittest.InitRepository(t)), t.TempDir()
	campaigntest.EditFiles(t, directory, tree{"a": "1", "b": "1"})
	f.Run("import", directory)
	f.SaveFiles("agent", tree{"b": absent})
	f.SaveFiles("agent", tree{"c": "1"})
	f.CollectHistory()
	campaigntest.EditFiles(t, directory, tree{"new": "1"})
	require.Regexp(t, `in 1 files.*\n  b: .*collected`, f.RunIn("", 1, "import", directory).Stderr)
	campaigntest.EditFiles(t, directory, tree{"b": absent})
	f.Run("import", directory)
	require.Equal(t, tree{"a": "1", "c": "1", "new": "1"}, f.ReadStore())
}

// A collection can pass the position of an import only before its start is recorded, which then needs a tagged tree.
func TestImportWhoseStartWasCollectedIsReplaced(t *testing.T) {
	for name, replaces := range map[string]bool{"merge": false, "replacement": true} {
		t.Run(name, func(t *testing.T) {
			f := campaigntest.StartGitFixture(t, tree{"a": "1", "b": "deleted"})
			commit := f.CommitEdits(tree{"a": "2", "b": absent})
			f.Run("tag", "start", f.SaveFiles("agent", tree{"d": "1"}))
			f.SaveFiles("agent", tree{"d": "2"})
			f.SaveFiles("agent", tree{"c": "1"})
			f.CollectHistory()
			record := protocol.ImportRecord{Commit: commit, State: protocol.ImportStarted, Writer: strings.Repeat("0", 16), IsReplace: replaces}
			f.PutImportTag(record.FormatTagName(), 2)
			require.Contains(t, f.RunCommand(1, "export . --branch night"), "run that import again")
			f.RequireRefusedImport("import .", "its changes were collected")
			require.Equal(t, "1", f.RunGit("show", "cutlog-4:c"))
			f.SaveFiles("agent", tree{"c": "1"})
			f.RequireTreeAfterImport("", tree{"a": "2", "c": "1"})
			f.RunCommand(0, "export . --branch night")
			require.Equal(t, "c", f.RunGit("diff", "--name-only", "main", "night"))
		})
	}
}

func TestRedactedVersionsAreOmittedAndNotRestored(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	f := campaigntest.StartGitFixture(t, tree{"a": text, "b": "1"})
	f.SaveFiles("agent", tree{"a": text + "secret\n", "key": "secret\n", "b": "2"})
	f.SaveFiles("cleaner", tree{"a": text + "clean\n", "key": "clean\n"})
	for _, path := range []string{"a", "key"} {
		f.Run("redact", path, "--from", "2", "--to", "2", "--force")
	}
	require.Contains(t, f.RunCommand(1, "export . --branch night --at 2"), "would lack the stored versions of 2 files")
	warnings := f.RunCommand(0, "export . --branch night --at 2 --skip-unexportable")
	require.Equal(t, 2, strings.Count(warnings, "as its parent has it, or lacks it"))
	require.Equal(t, "b", f.RunGit("diff", "--name-only", "main", "night"))
	require.Contains(t, f.RunIn("", exitConflict, "revert", "3").Stdout, "redacted")
	f.RunCommand(0, "export . --branch all --every 1")
	require.NotContains(t, f.RunGit("log", "--patch", "all"), "secret")

	f.SquashBranch("night")
	f.CommitEdits(tree{"a": "upstream\n" + text})
	f.RunGit("branch", "-D", "all")
	expected := tree{"a": "upstream\n" + text + "clean\n", "key": "clean\n", "b": "2"}
	f.RequireTreeAfterUndoConflict("source", expected)
	f.RunCommand(0, "export . --branch night")
	f.MergeBranch("night")
	require.Equal(t, expected, gittest.ReadTree(t, f.Repository))
}

// The store still serves the head of the last collected position, but not its files.
func TestExportAfterAnExactImportAtTheLastCollectedPosition(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	position := f.SaveFiles("agent", tree{"b": "1"})
	f.CommitEdits(tree{"a": "2"})
	f.RunCommand(0, "import .")
	f.Run("gc", "--before", position, "--force")
	f.RunCommand(0, "export . --branch night")
	f.MergeBranch("night")
	require.Equal(t, tree{"a": "2", "b": "1"}, gittest.ReadTree(t, f.Repository))
}

// finishImportAndCollect requires that gc refuses, and succeeds after the import that it advises.
func finishImportAndCollect(f *gitFixture) {
	refusal := f.RunCommand(1, fmt.Sprintf("gc --before %d --force", f.GetHead()))
	f.RunAdvisedCommands(strings.Replace(refusal, "REPOSITORY", ".", 1))
	f.CollectHistory()
}

func TestCollectionKeepsTheHistoryOfAnUnfinishedImport(t *testing.T) {
	for name, replaces := range map[string]bool{"merge": false, "replacement": true} {
		t.Run(name, func(t *testing.T) {
			f := campaigntest.StartGitFixture(t, tree{"a": "1"})
			f.SaveFiles("agent", tree{"scratch": "0"})
			start := f.SaveFiles("agent", tree{"scratch": absent})
			f.CommitEdits(tree{"a": "2", "b": "added", "c": "added"})
			require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository, Replace: replaces}))
			f.SaveFiles("agent", tree{"a": "1", "b": absent})
			f.Run("gc", "--before", start, "--force")
			finishImportAndCollect(f)
			require.Equal(t, tree{"a": "1", "c": "added"}, f.ReadStore())
		})
	}
}

func TestCollectionPassesAnImportOfWhichNothingRemains(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", tree{"a": "2"})
	require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository, Replace: true, Force: true}))
	f.SaveFiles("agent", tree{"a": "2"})
	finishImportAndCollect(f)
	require.Equal(t, tree{"a": "2"}, f.ReadStore())
}

func TestRetentionWaitsForAnUnfinishedImport(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", tree{"c": "1"})
	f.SaveFiles("agent", tree{"c": "2"})
	start := f.GetHead()
	f.CommitEdits(tree{"a": "2", "b": "added"})
	require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository}))
	f.SaveFiles("agent", tree{"b": absent})
	f.Run("retention", "set", "1s")
	waitForOldest := func(expected uint64) {
		testcluster.WaitUntil(t, func() error {
			retention, err := f.Store.GetRetention(testcluster.NewContext(t))
			if err == nil && retention.Oldest != expected {
				err = fmt.Errorf("the oldest position is %d, expected %d", retention.Oldest, expected)
			}
			return err
		})
	}
	waitForOldest(start)
	f.RequireTreeAfterImport("", tree{"a": "2", "c": "2"})
	waitForOldest(f.GetHead())
}
