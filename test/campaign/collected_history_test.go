package campaign

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/git/gitimport"
)

func startArchivedFixture(t *testing.T) *gitFixture {
	t.Parallel()
	cluster := testcluster.Start(t, "--sequencers", "1", "--indexers", "1")
	return &gitFixture{&fixture{campaigntest.NewFixture(t, cluster)}, gittest.InitRepository(t)}
}

// startArchivedGitFixture is startGitFixture on a cluster that can collect its history.
func startArchivedGitFixture(t *testing.T, files tree) *gitFixture {
	f := startArchivedFixture(t)
	f.commitEdits(files)
	f.Run("import", f.repository)
	return f
}

func (f *fixture) collectHistory() { f.Run("gc", "--before", fmt.Sprint(f.GetHead()), "--force") }

// displaceExports records so many later exports that a collection keeps none of the earlier ones. The tree stays as it is.
func (f *gitFixture) displaceExports() {
	commit := strings.Repeat("f", 40)
	for index := range protocol.RetainedExportCount {
		f.SaveFiles("filler", tree{"filler": []string{"filler", absent}[index%2]})
		f.putImportTag(protocol.ExportRecord{Commit: commit, Position: f.GetHead()}.FormatTagName(), 0)
	}
}

func (f *fixture) putImportTag(name string, position uint64) {
	require.NoError(f.T, control.NewClient(f.Connect("")).PutImportTag(testcluster.NewContext(f.T), name, position))
}

func TestLateSquashOfASettledExportUndoesNoRevertAfterACollection(t *testing.T) {
	text := generateLines("line", 20)
	f := startArchivedGitFixture(t, tree{"a": text, "b": "1"})
	position := f.SaveFiles("agent", tree{"a": text + "bad\n", "created": "bad\n"})
	f.runCommand(0, "export . --branch first")
	f.Run("revert", position)
	for _, night := range []string{"second", "third"} {
		f.SaveFiles("agent", tree{"b": night})
		f.runCommand(0, "export . --branch "+night)
		f.squashWithoutTrailers(night)
		f.SaveFiles("agent", tree{"c": night})
		f.collectHistory()
		f.requireTreeAfterImport("", tree{"a": text, "b": night, "c": night})
	}
	f.squashWithoutTrailers("first")
	f.commitEdits(tree{"a": "upstream\n" + text + "bad\n"})
	f.collectHistory()
	f.requireTreeAfterImport("", tree{"a": "upstream\n" + text, "b": "third", "c": "third"})
}

func TestImportTakesACollectedExportFromItsCommit(t *testing.T) {
	text, other := generateLines("line", 20), generateLines("other", 20)
	f := startArchivedGitFixture(t, tree{"a": text, "old": other})
	f.SaveFiles("agent", tree{"b": "1"})
	f.commitEdits(tree{"c": "1"})
	f.runCommand(0, "import .")
	position := f.SaveFiles("agent", tree{"a": text + "bad\n", "created": "bad\n"})
	f.runCommand(0, "export . --branch night")
	f.squashBranch("night")
	f.Run("revert", position)
	f.SaveFiles("agent", tree{"old": absent, "new": other})
	f.displaceExports()
	f.collectHistory()
	f.commitEdits(tree{"a": "upstream\n" + text + "bad\n", "old": "upstream\n" + other})
	expected := tree{"a": "upstream\n" + text, "new": "upstream\n" + other, "b": "1", "c": "1"}
	f.requireTreeAfterImport("", expected)

	f.runCommand(0, "export . --branch night")
	f.mergeBranch("night")
	require.Equal(t, expected, gittest.ReadTree(t, f.repository))
}

func TestImportRefusesToUndoEditsAfterAnExportThatIsGone(t *testing.T) {
	text, other := generateLines("line", 20), generateLines("other", 20)
	f := startArchivedGitFixture(t, tree{"a": text, "old": other, "b": "1"})
	position := f.SaveFiles("agent", tree{"a": text + "bad\n", "created": "bad\n"})
	f.runCommand(0, "export . --branch first")
	f.Run("revert", position)
	f.commitEdits(tree{"b": "2"})
	f.runCommand(0, "import .")
	f.displaceExports()
	f.collectHistory()
	f.squashWithoutTrailers("first")
	f.commitEdits(tree{"old": absent, "new": other})
	require.Contains(t, f.requireConflicts("a", "created", "new", "old"), "export of position 2, which was collected")
	expected := tree{"a": text, "old": other, "b": "2"}
	f.requireTreeAfterImport("--on-conflict store", expected)

	// Neither that export nor one whose squash was imported matters after the next collection.
	f.SaveFiles("agent", tree{"b": "3"})
	f.runCommand(0, "export . --branch second")
	f.squashWithoutTrailers("second")
	f.runCommand(0, "import .")
	f.commitEdits(tree{"b": "4"})
	f.runCommand(0, "import .")
	f.SaveFiles("agent", tree{"a": text + "agent\n"})
	f.displaceExports()
	f.collectHistory()
	f.commitEdits(tree{"a": "upstream\n" + text, "c": "1"})
	f.repository = f.createClone("--depth=2")
	f.requireTreeAfterImport("", tree{"a": "upstream\n" + text + "agent\n", "old": other, "b": "4", "c": "1"})
}

func TestExportContinuesABranchWhosePositionsWereCollected(t *testing.T) {
	f := startArchivedGitFixture(t, tree{"a": "1", "b": "1"})
	f.SaveFiles("agent", tree{"a": "2", "c": "1"})
	f.runCommand(0, "export . --branch night")
	tip := f.runGit("rev-parse", "night")
	f.Run("tag", "kept", f.SaveFiles("agent", tree{"a": "1", "c": absent}))
	f.SaveFiles("agent", tree{"b": "2"})
	f.SaveFiles("agent", tree{"d": "1"})
	f.displaceExports()
	f.collectHistory()
	f.runCommand(0, "export . --branch night --per-tag")
	require.Equal(t, tip, f.runGit("rev-parse", "night~2"))
	require.Equal(t, getTreeID(t, f.repository, "main"), getTreeID(t, f.repository, "night~1"))
	f.mergeBranch("night")
	require.Equal(t, tree{"a": "1", "b": "2", "d": "1"}, gittest.ReadTree(t, f.repository))

	oldest := fmt.Sprint(f.GetHead())
	require.Contains(t, f.runCommand(0, "export . --branch every --every 1"), "--every made no commits before position "+oldest)
	refusal := f.runCommand(1, "export . --branch other --at 2")
	f.runCommand(0, "export . --branch other "+advisedFlagsPattern.FindStringSubmatch(refusal)[1])
	f.requireRefusal(1, "revert 4", "only a change after position "+oldest)
	f.SaveFiles("agent", tree{"e": "1"})
	f.runAdvisedCommands(f.requireRefusal(1, "revert --agent agent --since import", "--since "+oldest))
	require.Equal(t, tree{"a": "1", "b": "2", "d": "1"}, f.readStore())
}

func TestReplaceAfterACollectionKeepsTheWorkOnABranch(t *testing.T) {
	f := startArchivedGitFixture(t, tree{"a": "1", "b": "1", "c": "1"})
	f.SaveFiles("agent", tree{"a": "2", "b": absent})
	f.SaveFiles("agent", tree{"d": "1"})
	f.collectHistory()
	f.commitEdits(tree{"c": "2", "e": "1"})
	require.Regexp(t, `on 3 files .*\n  a: .*collected\n  b: .*collected\n  d: `, f.requireRefusal(1, "import . --replace", "nothing"))
	f.requireRefusedImport("import . --replace", "nothing")
	require.Equal(t, gittest.ReadTree(t, f.repository), f.readStore())
}

func TestDirectoryImportAfterACollectionRestoresNoDeletedFile(t *testing.T) {
	f, directory := startArchivedFixture(t), t.TempDir()
	campaigntest.EditFiles(t, directory, tree{"a": "1", "b": "1"})
	f.Run("import", directory)
	f.SaveFiles("agent", tree{"b": absent})
	f.SaveFiles("agent", tree{"c": "1"})
	f.collectHistory()
	campaigntest.EditFiles(t, directory, tree{"new": "1"})
	require.Regexp(t, `in 1 files.*\n  b: .*collected`, f.RunIn("", 1, "import", directory).Stderr)
	campaigntest.EditFiles(t, directory, tree{"b": absent})
	f.Run("import", directory)
	require.Equal(t, tree{"a": "1", "c": "1", "new": "1"}, f.readStore())
}

// A collection can pass the position of an import only before its start is recorded, which then needs a tagged tree.
func TestImportWhoseStartWasCollectedIsReplaced(t *testing.T) {
	for name, replaces := range map[string]bool{"merge": false, "replacement": true} {
		t.Run(name, func(t *testing.T) {
			f := startArchivedGitFixture(t, tree{"a": "1", "b": "deleted"})
			commit := f.commitEdits(tree{"a": "2", "b": absent})
			f.Run("tag", "start", f.SaveFiles("agent", tree{"d": "1"}))
			f.SaveFiles("agent", tree{"d": "2"})
			f.SaveFiles("agent", tree{"c": "1"})
			f.collectHistory()
			record := protocol.ImportRecord{Commit: commit, State: protocol.ImportStarted, Writer: strings.Repeat("0", 16), IsReplace: replaces}
			f.putImportTag(record.FormatTagName(), 2)
			require.Contains(t, f.runCommand(1, "export . --branch night"), "run that import again")
			f.requireRefusedImport("import .", "its changes were collected")
			require.Equal(t, "1", f.runGit("show", "cutlog-4:c"))
			f.SaveFiles("agent", tree{"c": "1"})
			f.requireTreeAfterImport("", tree{"a": "2", "c": "1"})
			f.runCommand(0, "export . --branch night")
			require.Equal(t, "c", f.runGit("diff", "--name-only", "main", "night"))
		})
	}
}

func TestRedactedVersionsAreOmittedAndNotRestored(t *testing.T) {
	text := generateLines("line", 20)
	f := startArchivedGitFixture(t, tree{"a": text, "b": "1"})
	f.SaveFiles("agent", tree{"a": text + "secret\n", "key": "secret\n", "b": "2"})
	f.SaveFiles("cleaner", tree{"a": text + "clean\n", "key": "clean\n"})
	for _, path := range []string{"a", "key"} {
		f.Run("redact", path, "--from", "2", "--to", "2", "--force")
	}
	require.Equal(t, 2, strings.Count(f.runCommand(0, "export . --branch night --at 2"), "as its parent has it, or lacks it"))
	require.Equal(t, "b", f.runGit("diff", "--name-only", "main", "night"))
	require.Contains(t, f.RunIn("", exitConflict, "revert", "3").Stdout, "redacted")
	f.runCommand(0, "export . --branch all --every 1")
	require.NotContains(t, f.runGit("log", "--patch", "all"), "secret")

	f.squashBranch("night")
	f.commitEdits(tree{"a": "upstream\n" + text})
	f.runGit("branch", "-D", "all")
	expected := tree{"a": "upstream\n" + text + "clean\n", "key": "clean\n", "b": "2"}
	f.requireTreeAfterImport("", expected)
	f.runCommand(0, "export . --branch night")
	f.mergeBranch("night")
	require.Equal(t, expected, gittest.ReadTree(t, f.repository))
}

// The store still serves the head of the last collected position, but not its files.
func TestExportAfterAnExactImportAtTheLastCollectedPosition(t *testing.T) {
	f := startArchivedGitFixture(t, tree{"a": "1"})
	position := f.SaveFiles("agent", tree{"b": "1"})
	f.commitEdits(tree{"a": "2"})
	f.runCommand(0, "import .")
	f.Run("gc", "--before", position, "--force")
	f.runCommand(0, "export . --branch night")
	f.mergeBranch("night")
	require.Equal(t, tree{"a": "2", "b": "1"}, gittest.ReadTree(t, f.repository))
}

// finishImportAndCollect requires that gc refuses, and succeeds after the import that it advises.
func (f *gitFixture) finishImportAndCollect() {
	refusal := f.runCommand(1, fmt.Sprintf("gc --before %d --force", f.GetHead()))
	f.runAdvisedCommands(strings.Replace(refusal, "REPOSITORY", ".", 1))
	f.collectHistory()
}

func TestCollectionKeepsTheHistoryOfAnUnfinishedImport(t *testing.T) {
	for name, replaces := range map[string]bool{"merge": false, "replacement": true} {
		t.Run(name, func(t *testing.T) {
			f := startArchivedGitFixture(t, tree{"a": "1"})
			f.SaveFiles("agent", tree{"a": "0"})
			start := f.SaveFiles("agent", tree{"a": "1"})
			f.commitEdits(tree{"a": "2", "b": "added", "c": "added"})
			require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository, Replace: replaces}))
			f.SaveFiles("agent", tree{"a": "1", "b": absent})
			f.Run("gc", "--before", start, "--force")
			f.finishImportAndCollect()
			require.Equal(t, tree{"a": "1", "c": "added"}, f.readStore())
		})
	}
}

func TestCollectionPassesAnImportOfWhichNothingRemains(t *testing.T) {
	f := startArchivedGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", tree{"a": "2"})
	require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository, Replace: true, Force: true}))
	f.SaveFiles("agent", tree{"a": "2"})
	f.finishImportAndCollect()
	require.Equal(t, tree{"a": "2"}, f.readStore())
}

func TestRetentionWaitsForAnUnfinishedImport(t *testing.T) {
	f := startArchivedGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", tree{"c": "1"})
	f.SaveFiles("agent", tree{"c": "2"})
	start := f.GetHead()
	f.commitEdits(tree{"a": "2", "b": "added"})
	require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository}))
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
	f.requireTreeAfterImport("", tree{"a": "2", "c": "2"})
	waitForOldest(f.GetHead())
}
