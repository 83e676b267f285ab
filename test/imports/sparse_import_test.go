package imports

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/importtest"
	"github.com/civet-labs/cutlog/internal/tools/git/gitimport"
)

func TestReplaceKeepsFilesOutsideASparseCheckout(t *testing.T) {
	for _, flags := range []string{"", " --force", " --gitignore=false"} {
		t.Run("--replace"+flags, func(t *testing.T) {
			f := campaigntest.StartGitFixture(t,
				tree{"app/edited": "1", "app/deleted": "1", "apple/a": "1", "README": "1", "directory/a": "1", "file": "1"})
			directory := filepath.Join(t.TempDir(), "sparse")
			f.Run("checkout", directory, "--prefix", "app")
			campaigntest.EditFiles(t, directory, tree{"app/edited": "2", "app/deleted": absent, "directory": "2", "file/a": "2"})
			require.Contains(t, f.RunCommand(0, "import "+directory+" --replace"+flags), "one of its prefixes:\n  app\n")
			require.Equal(t, tree{"app/edited": "2", "apple/a": "1", "README": "1", "directory": "2", "file/a": "2"}, f.ReadStore())
		})
	}
}

func TestReplaceDeletesFilesThatAWholeDirectoryOfACheckoutLacks(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"app/a": "1", "lib/b": "1"})
	directory := filepath.Join(t.TempDir(), "sparse")
	f.Run("checkout", directory, "--prefix", "app")
	require.NotContains(t, f.RunCommand(0, "import "+filepath.Join(directory, "app")+" --replace"), "prefixes")
	require.Equal(t, tree{"a": "1"}, f.ReadStore())
}

func TestReplaceKeepsFilesOutsideANestedSparseCheckout(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"app/a": "1", "nested/app/deleted": "1", "nested/lib/kept": "1"})
	directory := t.TempDir()
	f.Run("checkout", filepath.Join(directory, "nested"), "--prefix", "app")
	f.RunCommand(0, "import "+directory+" --replace")
	require.Equal(t, tree{"nested/app/a": "1", "nested/lib/kept": "1"}, f.ReadStore())
}

func TestReplaceFromASparseCheckoutEndsNoInterruptedImport(t *testing.T) {
	for name, asDirectory := range map[string]bool{"commit": false, "directory": true} {
		t.Run(name, func(t *testing.T) {
			f := campaigntest.StartGitFixture(t, tree{"app/a": "1"})
			directory := f.CreateCheckout("--prefix", "app")
			f.CommitEdits(campaigntest.GenerateManyFiles(300, ""))
			require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository, AsDirectory: asDirectory, Replace: true}))
			campaigntest.EditFiles(t, directory, tree{"app/a": "2"})
			f.RunCommand(0, "import "+directory+" --replace")
			requireRefusedPartialExport(f)
			require.Equal(t, "app/a", f.RunGit("diff", "--name-only", "main~", "night"))
		})
	}
}

func TestImportOfACheckoutOmitsAnIgnoredFileAtThePathOfATrackedDirectory(t *testing.T) {
	f := campaigntest.StartFixture(t)
	f.SaveFiles("setup", tree{".gitignore": "/vendor\n", "vendor/a": "1"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"vendor": "secret"})
	f.Run("import", directory, "--replace", "--force")
	require.Equal(t, tree{".gitignore": "/vendor\n"}, f.ReadStore())
}
