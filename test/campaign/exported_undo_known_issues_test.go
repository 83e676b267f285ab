package campaign

import (
	"testing"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// readStoreAfterReplace ignores the import's exit code, because a refusal also keeps the agents' work.
func (f *gitFixture) readStoreAfterReplace() tree {
	f.Invoke(testcluster.Invocation{Arguments: []string{"import", f.repository, "--replace"}})
	return f.readStore()
}

func TestKnownIssueImportUndoesARevertOfASquashWithoutTrailers(t *testing.T) {
	f, _ := startUndoFixture(t, func(f *gitFixture, branch string) {
		f.runGit("merge", "--squash", branch)
		f.runGit("commit", "-m", "Squash")
	})
	f.runCommand(0, "export . --branch first")
	f.squashBranch("first")
	content := f.readStoreAfterReplace()["created"]
	knownissue.ExpectFailure(t, content == "", "created stays deleted", content)
}

func TestKnownIssueImportUndoesARevertOfAChangeThatUpstreamRewrote(t *testing.T) {
	f := startGitFixture(t, tree{"a": "base\n"})
	f.SaveFiles("agent", tree{"a": "base\nbad\ntypo\n"})
	f.runCommand(0, "export . --branch first")
	f.mergeBranch("first")
	f.commitEdits(tree{"a": "base\nbad\ncorrected\n"})
	f.Run("revert", "2")
	f.runCommand(0, "export . --branch second")
	content := f.readStoreAfterReplace()["a"]
	knownissue.ExpectFailure(t, content == "base\n", "a stays reverted", content)
}

func TestKnownIssueImportUndoesARevertToTheMergedVersionOfASquashedBranch(t *testing.T) {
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
	content := f.readStoreAfterReplace()["a"]
	knownissue.ExpectFailure(t, content == "merged\n", "a stays reverted", content)
}

func TestKnownIssueImportUndoesARevertAfterAnotherRepositorysImport(t *testing.T) {
	f, _ := startUndoFixture(t, (*gitFixture).mergeBranch)
	f.runCommand(0, "export . --branch second")
	f.mergeBranch("second")
	library := &gitFixture{f.fixture, gittest.InitRepository(t)}
	library.commitEdits(tree{"library": "1"})
	library.runCommand(0, "import .")
	content := f.readStoreAfterReplace()["created"]
	knownissue.ExpectFailure(t, content == "", "created stays deleted", content)
}
