package campaign

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

// createClone returns a clone that lacks the unreachable commits.
func (f *gitFixture) createClone(options ...string) string {
	directory := f.t.TempDir()
	f.runGit(append([]string{"clone", "--quiet", "file://" + f.repository, directory}, options...)...)
	return directory
}

func TestImportDoesNotKeepAFileThatAnAmendRemoved(t *testing.T) {
	for name, options := range map[string][]string{"full": nil, "shallow": {"--depth=1"}} {
		t.Run(name, func(t *testing.T) {
			f := startGitFixture(t, tree{"a": "1"})
			f.saveFiles("agent", tree{"notes": "1"})
			f.commitEdits(tree{"secret": "1"})
			f.Run("import", f.createClone(options...))
			f.runGit("rm", "secret")
			f.runGit("commit", "--amend", "--allow-empty", "--no-edit")
			f.requireRefusedImport("import "+f.createClone(), "secret: imported from another commit")
			require.Equal(t, tree{"a": "1"}, f.readStore())
		})
	}
}

func TestImportKeepsAnotherRepositoryFromAShallowClone(t *testing.T) {
	f := startGitFixture(t, tree{"app/main": "1", "app/old": "1"})
	library := &gitFixture{f.fixture, gittest.InitRepository(t)}
	library.commitEdits(tree{"lib/main": "1"})
	library.commitEdits(tree{"lib/main": "2"})
	f.Run("import", library.createClone("--depth=1"))
	f.commitEdits(tree{"app/old": absent})
	f.runCommand(0, "import .")
	require.Equal(t, tree{"app/main": "1", "lib/main": "2"}, f.readStore())
}
