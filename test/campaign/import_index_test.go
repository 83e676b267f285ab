package campaign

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
	f := &gitFixture{startFixture(t), gittest.InitRepository(t)}
	expected := tree{".gitattributes": "*.bat text eol=crlf\n*.txt filter=upper\n", "touched.bat": "a\r\n", "a.txt": "a", "edited.txt": "b"}
	setModificationTime := func(path string, age time.Duration) {
		require.NoError(t, os.Chtimes(filepath.Join(f.repository, path), time.Time{}, time.Now().Add(-age)))
	}
	campaigntest.EditFiles(t, f.repository, expected)
	for path := range expected {
		setModificationTime(path, time.Hour)
	}
	f.runGit("config", "filter.upper.clean", "tr a-z A-Z")
	f.runGit("-c", "core.ignoreStat=true", "-c", "core.safecrlf=false", "add", ".")
	setModificationTime("touched.bat", time.Minute)
	campaigntest.EditFiles(t, f.repository, tree{"edited.txt": "c"})
	expected["edited.txt"] = "B"
	require.Regexp(t, "1 files are marked .*\n  edited.txt\n", f.runCommand(0, "import . --directory"))
	require.Equal(t, expected, f.readStore())
}

func TestDirectoryImportOfIgnoredFilesDeletesAnAssumeUnchangedFile(t *testing.T) {
	f := startGitFixture(t, tree{"deleted": "1", "present": "1", "sparse": "1"})
	f.runGit("update-index", "--assume-unchanged", "deleted")
	f.runGit("update-index", "--skip-worktree", "sparse")
	campaigntest.EditFiles(t, f.repository, tree{"deleted": absent, "sparse": absent})
	f.runCommand(0, "import . --directory --replace --gitignore=false")
	require.Equal(t, tree{"present": "1", "sparse": "1"}, f.readStore())
}

func TestDirectoryImportTakesAnUneditedFlaggedLFSFileFromDisk(t *testing.T) {
	f := &gitFixture{startFixture(t), gittest.InitRepository(t)}
	pointer := fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%x\nsize 5\n", sha256.Sum256([]byte("model")))
	campaigntest.EditFiles(t, f.repository, tree{"unedited": pointer, "edited": pointer})
	f.runGit("add", ".")
	f.runGit("update-index", "--skip-worktree", "unedited", "edited")
	campaigntest.EditFiles(t, f.repository, tree{"unedited": "model", "edited": "local"})
	require.Regexp(t, "1 files are marked .*\n  edited\n", f.runCommand(0, "import . --directory"))
	require.Equal(t, tree{"unedited": "model", "edited": pointer}, f.readStore())
}

func TestImportStoresTheIndexVersionOfATouchedFlaggedFileWithAFilter(t *testing.T) {
	f := &gitFixture{startFixture(t), gittest.InitRepository(t)}
	campaigntest.EditFiles(t, f.repository, tree{".gitattributes": "file filter=upper\n", "file": "a"})
	f.runGit("config", "filter.upper.clean", "tr a-z A-Z")
	f.runGit("add", ".")
	f.runGit("update-index", "--skip-worktree", "file")
	require.NoError(t, os.Chtimes(filepath.Join(f.repository, "file"), time.Time{}, time.Now().Add(-time.Hour)))
	require.Contains(t, f.runCommand(0, "import . --directory"), "have the version of git's index")
	require.Equal(t, "A", f.readStore()["file"])
}
