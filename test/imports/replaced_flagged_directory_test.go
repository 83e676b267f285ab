package imports

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func TestDirectoryImportDeletesAFlaggedFileWhoseDirectoryBecameAFile(t *testing.T) {
	for flag, replacement := range map[string]string{"--assume-unchanged": "symlink:deploy", "--skip-worktree": "file"} {
		t.Run(flag, func(t *testing.T) {
			f := campaigntest.StartGitFixture(t, tree{"config/local/a": "1", "config/b": "1", "config2/absent": "1"})
			f.RunGit("update-index", flag, "config/local/a", "config2/absent")
			require.NoError(t, os.RemoveAll(filepath.Join(f.Repository, "config")))
			campaigntest.EditFiles(t, f.Repository, tree{"config": replacement, "config2/absent": absent})
			head := f.GetHead()
			require.Regexp(t, "config/local/a: .*collides", f.RunCommand(1, "import . --directory"))
			require.Equal(t, head, f.GetHead())
			f.RunCommand(0, "import . --directory --replace")
			require.Equal(t, tree{"config": replacement, "config2/absent": "1"}, gittest.ReadTree(t, f.CreateCheckout()))
		})
	}
}

func TestDirectoryImportOmitsAnIgnoredFileAtThePathOfATrackedDirectory(t *testing.T) {
	for flag, expected := range map[string]tree{
		"--skip-worktree":    {"main": "1", "vendor/a": "1"},
		"--assume-unchanged": {"main": "1", "vendor/a": "1"},
		"--no-skip-worktree": {"main": "1"},
	} {
		t.Run(flag, func(t *testing.T) {
			f := campaigntest.StartGitFixture(t, tree{"main": "1", "vendor/a": "1"})
			f.RunGit("update-index", flag, "vendor/a")
			campaigntest.EditFiles(t, f.Repository, tree{"vendor": "secret", ".git/info/exclude": "/vendor\n"})
			f.RunCommand(0, "import . --directory --replace")
			require.Equal(t, expected, f.ReadStore())
		})
	}
}
