package imports

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func TestDirectoryImportTakesUneditedFlaggedFilesFromDisk(t *testing.T) {
	f := campaigntest.StartFixture(t).WithRepository(gittest.InitRepository(t))
	expected := tree{".gitattributes": "*.bat text eol=crlf\n*.txt filter=upper\n", "touched.bat": "a\r\n", "a.txt": "a", "edited.txt": "b"}
	setModificationTime := func(path string, age time.Duration) {
		require.NoError(t, os.Chtimes(filepath.Join(f.Repository, path), time.Time{}, time.Now().Add(-age)))
	}
	campaigntest.EditFiles(t, f.Repository, expected)
	for path := range expected {
		setModificationTime(path, time.Hour)
	}
	f.RunGit("config", "filter.upper.clean", "tr a-z A-Z")
	f.RunGit("-c", "core.ignoreStat=true", "-c", "core.safecrlf=false", "add", ".")
	setModificationTime("touched.bat", time.Minute)
	campaigntest.EditFiles(t, f.Repository, tree{"edited.txt": "c"})
	expected["edited.txt"] = "B"
	require.Regexp(t, "1 files are marked .*\n  edited.txt\n", f.RunCommand(0, "import . --directory"))
	require.Equal(t, expected, f.ReadStore())
}

func TestDirectoryImportOfIgnoredFilesDeletesAnAssumeUnchangedFile(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"deleted": "1", "present": "1", "sparse": "1"})
	f.RunGit("update-index", "--assume-unchanged", "deleted")
	f.RunGit("update-index", "--skip-worktree", "sparse")
	campaigntest.EditFiles(t, f.Repository, tree{"deleted": absent, "sparse": absent})
	f.RunCommand(0, "import . --directory --replace --gitignore=false")
	require.Equal(t, tree{"present": "1", "sparse": "1"}, f.ReadStore())
}

func TestDirectoryImportTakesAnUneditedFlaggedLFSFileFromDisk(t *testing.T) {
	f := campaigntest.StartFixture(t).WithRepository(gittest.InitRepository(t))
	pointer := fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%x\nsize 5\n", sha256.Sum256([]byte("model")))
	campaigntest.EditFiles(t, f.Repository, tree{"unedited": pointer, "edited": pointer})
	f.RunGit("add", ".")
	f.RunGit("update-index", "--skip-worktree", "unedited", "edited")
	campaigntest.EditFiles(t, f.Repository, tree{"unedited": "model", "edited": "local"})
	require.Regexp(t, "1 files are marked .*\n  edited\n", f.RunCommand(0, "import . --directory"))
	require.Equal(t, tree{"unedited": "model", "edited": pointer}, f.ReadStore())
}

func TestImportStoresTheIndexVersionOfATouchedFlaggedFileWithAFilter(t *testing.T) {
	f := campaigntest.StartFixture(t).WithRepository(gittest.InitRepository(t))
	campaigntest.EditFiles(t, f.Repository, tree{".gitattributes": "file filter=upper\n", "file": "a"})
	f.RunGit("config", "filter.upper.clean", "tr a-z A-Z")
	f.RunGit("add", ".")
	f.RunGit("update-index", "--skip-worktree", "file")
	require.NoError(t, os.Chtimes(filepath.Join(f.Repository, "file"), time.Time{}, time.Now().Add(-time.Hour)))
	require.Contains(t, f.RunCommand(0, "import . --directory"), "have the version of git's index")
	require.Equal(t, "A", f.ReadStore()["file"])
}
