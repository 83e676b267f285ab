package campaign

import (
	"strings"
	"testing"

	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// readStoreAfterReplace ignores the import's exit code, because a refusal also keeps the agents' work.
func (f *gitFixture) readStoreAfterReplace() tree {
	f.Invoke(testcluster.Invocation{Arguments: []string{"import", f.repository, "--replace"}})
	return f.readStore()
}

func TestKnownIssueImportUndoesARevertOnANewBranch(t *testing.T) {
	f, _ := startUndoFixture(t, (*gitFixture).mergeBranch)
	f.runCommand(0, "export . --branch second")
	f.mergeBranch("second")
	content := f.readStoreAfterReplace()["created"]
	knownissue.ExpectFailure(t, content == "", "created stays deleted", content)
}

func TestKnownIssueImportUndoesARevertOfASquashedExport(t *testing.T) {
	f, _ := startUndoFixture(t, (*gitFixture).squashBranch)
	f.runCommand(0, "export . --branch first")
	f.squashBranch("first")
	content := f.readStoreAfterReplace()["created"]
	knownissue.ExpectFailure(t, content == "", "created stays deleted", content)
}

func TestKnownIssueImportDiscardsAnEditThatACherryPickOmitted(t *testing.T) {
	text := generateLines("line", 20)
	f := startGitFixture(t, tree{"a": text})
	for _, content := range []string{"first\n" + text, "first\n" + text + "second\n"} {
		f.saveFiles("agent", tree{"a": content})
		f.runCommand(0, "export . --branch night")
	}
	f.runGit("cherry-pick", "night")
	f.runGit("branch", "-D", "night")
	content := f.readStoreAfterReplace()["a"]
	knownissue.ExpectFailure(t, strings.HasPrefix(content, "first\n"), "a keeps the first edit", content)
}
