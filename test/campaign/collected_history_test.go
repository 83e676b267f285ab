package campaign

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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
	f.collectHistory()
	f.runCommand(0, "export . --branch night --per-tag")
	require.Equal(t, tip, f.runGit("rev-parse", "night~2"))
	require.Equal(t, getTreeID(t, f.repository, "main"), getTreeID(t, f.repository, "night~1"))
	f.mergeBranch("night")
	require.Equal(t, tree{"a": "1", "b": "2", "d": "1"}, gittest.ReadTree(t, f.repository))

	require.Contains(t, f.runCommand(0, "export . --branch every --every 1"), "--every made no commits before position 5")
	refusal := f.runCommand(1, "export . --branch other --at 2")
	f.runCommand(0, "export . --branch other "+advisedFlagsPattern.FindStringSubmatch(refusal)[1])
	f.requireRefusal(1, "revert 4", "only a change after position 5")
	f.SaveFiles("agent", tree{"e": "1"})
	f.runAdvisedCommands(f.requireRefusal(1, "revert --agent agent --since import", "--since 5"))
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

func TestInterruptedImportEndsAfterACollection(t *testing.T) {
	for name, replaces := range map[string]bool{"merge": false, "replacement": true} {
		t.Run(name, func(t *testing.T) {
			f := startArchivedGitFixture(t, tree{"a": "1", "b": "deleted"})
			f.commitEdits(tree{"a": "2", "b": absent})
			require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository, Replace: replaces}))
			f.SaveFiles("agent", tree{"c": "1"})
			f.collectHistory()
			require.Contains(t, f.runCommand(1, "export . --branch night"), "run that import again")
			if replaces {
				f.requireRefusedImport("import .", "its changes were collected")
				require.Equal(t, "1", f.runGit("show", fmt.Sprintf("cutlog-%d:c", f.GetHead()-2)))
				f.SaveFiles("agent", tree{"c": "1"})
			}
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

func TestResumedImportAfterACollectionUndoesNoEdit(t *testing.T) {
	f := startArchivedGitFixture(t, tree{"a": "1"})
	f.commitEdits(tree{"a": "2", "b": "added"})
	require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository}))
	f.SaveFiles("agent", tree{"a": "1", "b": absent})
	f.collectHistory()
	refusal := f.requireRefusal(exitConflict, "import .", "the interrupted import may have saved it")
	require.Regexp(t, "`cutlog import [^`]* --on-conflict source", refusal, "the store's side would omit the unsaved files")
	f.requireTreeAfterImport("--on-conflict store", tree{"a": "1"})
}
