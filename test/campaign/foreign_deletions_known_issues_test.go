package campaign

import (
	"testing"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

func TestKnownIssueShallowImportOfMergedRepositoriesRestoresADeletedFile(t *testing.T) {
	f := startGitFixture(t, tree{"app/main": "1", "app/obsolete": "1"})
	library := &gitFixture{f.fixture, gittest.InitRepository(t)}
	library.commitEdits(tree{"lib/main": "1"})
	library.runCommand(0, "import .")
	f.SaveFiles("agent", tree{"app/obsolete": absent})
	library.commitEdits(tree{"lib/new": "1"})
	f.Run("import", library.createClone("--depth=2"))
	f.runGit("pull", "--no-rebase", "--no-edit", "--allow-unrelated-histories", library.repository, "main")
	f.repository = f.createClone("--depth=2")
	content := f.readStoreAfterReplace()["app/obsolete"]
	knownissue.ExpectFailure(t, content == "", "app/obsolete stays deleted", content)
}
