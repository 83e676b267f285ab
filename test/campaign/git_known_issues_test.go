package campaign

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/git/gitbridge"
)

func TestKnownIssueShallowImportKeepsAFileThatWasMergedAndDeleted(t *testing.T) {
	f, clone := startGitFixture(t, tree{"a": "1"}), t.TempDir()
	f.SaveFiles("agent", tree{"b": "1"})
	f.runCommand(0, "export . --branch night")
	f.runGit("merge", "night")
	f.commitEdits(tree{"b": absent})
	f.runGit("clone", "--quiet", "--depth=1", "file://"+f.repository, clone)
	f.Run("import", clone)
	files := f.readStore()
	knownissue.ExpectFailure(t, files["b"] == "", "b is deleted", files)
}

func TestKnownIssueExportDropsAnEmptyDirectory(t *testing.T) {
	f, destination := startGitFixture(t, tree{"a": "1"}), gittest.InitRepository(t)
	commit := f.commitEmptyDirectory()
	f.runCommand(0, "import . --replace --ref "+commit)
	f.Run("export", destination, "--branch", "night")
	treeID := getTreeID(t, destination, "night")
	knownissue.ExpectFailure(t, treeID == getTreeID(t, f.repository, commit), "the tree id is kept", treeID)
}

func TestKnownIssueShallowCloneOfAnotherRepositoryCompletesAnInterruptedImport(t *testing.T) {
	f := startGitFixture(t, tree{"app/main": "1", "app/old": "1"})
	library := &gitFixture{f.fixture, gittest.InitRepository(t)}
	library.commitEdits(tree{"lib/a": "1"})
	library.runCommand(0, "import .")
	f.commitEdits(tree{"app/old": absent, "app/main": absent, "app/new": "1"})
	require.Error(t, f.interruptImport(gitbridge.ImportOptions{Source: f.repository}))
	library.commitEdits(tree{"lib/b": "1"})
	result := f.Invoke(testcluster.Invocation{Arguments: []string{"import", library.createClone("--depth=1")}})
	knownissue.ExpectFailure(t, result.ExitCode == 1, "the import is refused", result.Stdout)
}

func TestKnownIssueImportRefusesAnotherRepositorysPathThatUpstreamHadBriefly(t *testing.T) {
	f := startTwoRepositoryFixture(t)
	expected := f.readStore()
	f.commitEdits(tree{"lib/old": "unrelated"})
	f.commitEdits(tree{"lib/old": absent})
	result := f.Invoke(testcluster.Invocation{Arguments: []string{"import", f.repository}})
	require.Equal(t, expected, f.readStore())
	knownissue.ExpectFailure(t, result.ExitCode == 0, "the import succeeds", result.Stderr)
}
