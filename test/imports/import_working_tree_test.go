package imports

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestDirectoryImportKeepsWhatGitAddKeeps(t *testing.T) {
	f := campaigntest.StartFixture(t).WithRepository(gittest.InitRepository(t))
	populated := filepath.Join(f.Repository, "populated")
	f.RunGit("init", "--quiet", populated)
	campaigntest.CommitFiles(t, populated, tree{"inner": "1"})
	gittest.RunGit(t, populated, "checkout", "--", ".")
	campaigntest.CommitFiles(t, f.Repository,
		tree{"inside/a": "1", "outside/a": "1", "module": submodule, "module.txt": "1", "populated": submodule})
	f.RunGit("checkout", "--", ".")
	f.RunCommand(0, "import .")
	f.RunGit("update-index", "--skip-worktree", "outside/a")
	campaigntest.EditFiles(t, f.Repository, tree{"outside": absent})
	expected := f.ReadStore()
	expected["populated"] = gittest.RunGit(t, populated, "rev-parse", "HEAD")
	for variable, flag := range map[string]string{"GIT_LITERAL_PATHSPECS=1": "--gitignore", "GIT_ICASE_PATHSPECS=1": "--gitignore=false"} {
		result := f.Invoke(testcluster.Invocation{
			Arguments: []string{"import", f.Repository, "--directory", "--replace", flag}, Environment: []string{variable},
		})
		require.Zero(t, result.ExitCode, result.Stderr)
		require.Equal(t, expected, f.ReadStore())
	}
}

func TestDirectoryImportRefusesAWorkingTreeWhoseRepositoryMoved(t *testing.T) {
	f, linked, moved := campaigntest.StartGitFixture(t, tree{"a": "1"}), t.TempDir(), filepath.Join(t.TempDir(), "moved")
	f.RunGit("worktree", "add", "--detach", linked)
	campaigntest.EditFiles(t, f.Repository, tree{".git/info/exclude": "private\n"})
	campaigntest.EditFiles(t, linked, tree{"private": "secret"})
	require.NoError(t, os.Rename(f.Repository, moved))
	require.Contains(t, f.RunIn(linked, 1, "import", ".", "--directory").Stderr, "git worktree repair")
	gittest.RunGit(t, moved, "worktree", "repair")
	f.RunIn(linked, 0, "import", ".", "--directory")
	require.Equal(t, tree{"a": "1"}, f.ReadStore())
}

func TestDirectoryImportSavesNothingIfAPathIsUnreadable(t *testing.T) {
	const unprivilegedUserID = 65534
	f, home := campaigntest.StartFixture(t), t.TempDir()
	source, binary := filepath.Join(home, "source"), filepath.Join(home, "cutlog")
	gittest.RunGit(t, home, "init", "--quiet", source)
	campaigntest.EditFiles(t, source, tree{".git/info/exclude": "private\n", "private": "secret", "directory/a": "1", "file": "1"})
	f.SaveFiles("agent", tree{"stored": "1"})
	program, err := os.ReadFile(testcluster.GetBinary(t))
	require.NoError(t, err)
	// A child that is forked while the copy is open for writing would make it fail to start with ETXTBSY.
	syscall.ForkLock.RLock()
	err = os.WriteFile(binary, program, 0o755)
	syscall.ForkLock.RUnlock()
	require.NoError(t, err)
	var credential *syscall.Credential
	if os.Geteuid() == 0 { // root reads everything
		credential = &syscall.Credential{Uid: unprivilegedUserID, Gid: unprivilegedUserID}
		require.NoError(t, os.Chmod(filepath.Dir(home), 0o755))
		changeOwner := func(path string, _ os.DirEntry, _ error) error {
			return os.Lchown(path, unprivilegedUserID, unprivilegedUserID)
		}
		if err := filepath.WalkDir(home, changeOwner); err != nil {
			t.Skipf("user %d cannot own files: %v", unprivilegedUserID, err)
		}
	}
	runImport := func() (string, error) {
		command := testcluster.NewCommand(t, testcluster.Invocation{
			Arguments: strings.Fields("import source --directory --replace --force"), Directory: home,
			Environment: append(f.GetEnvironment(), "HOME="+home, "XDG_CONFIG_HOME="+home),
		})
		command.Path, command.SysProcAttr = binary, &syscall.SysProcAttr{Credential: credential}
		output, err := command.CombinedOutput()
		return string(output), err
	}
	for _, path := range []string{".git", ".git/info/exclude", "directory", "file"} {
		require.NoError(t, os.Chmod(filepath.Join(source, path), 0))
		output, err := runImport()
		require.NoError(t, os.Chmod(filepath.Join(source, path), 0o755))
		if credential != nil && os.IsPermission(err) {
			t.Skipf("user %d cannot run a program in %s: %v", unprivilegedUserID, home, err)
		}
		require.Contains(t, output, "nothing was imported", path)
		require.EqualValues(t, 1, f.GetHead(), path)
	}
	output, err := runImport()
	require.NoError(t, err, output)
	require.Equal(t, tree{"directory/a": "1", "file": "1"}, f.ReadStore())
}

func TestDirectoryImportAcceptsADotGitThatIsNoRepository(t *testing.T) {
	f, parent := campaigntest.StartFixture(t), t.TempDir()
	campaigntest.EditFiles(t, parent, tree{".git/hooks/pre-commit": "", "source/.git/description": ""})
	expected := tree{".gitignore": "*.o\n", "fixture/a": "1", "copy/a": "1", "text/a": "1"}
	for _, source := range []string{gittest.InitRepository(t), t.TempDir(), filepath.Join(parent, "source")} {
		campaigntest.EditFiles(t, source, expected)
		campaigntest.EditFiles(t, source, tree{"fixture/.git/HEAD": "text", "fixture/a.o": "1", "copy/.git/index": "", "text/.git": "text"})
		f.Run("import", source, "--directory", "--replace")
		require.Equal(t, expected, f.ReadStore())
	}
}

func TestDirectoryImportRefusesItsOwnDamagedRepository(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	campaigntest.EditFiles(t, f.Repository, tree{".git/info/exclude": "private\n", "private": "secret", ".git/HEAD": absent})
	require.Contains(t, f.RunCommand(1, "import . --directory"), "git cannot list the working tree")
}

func TestDirectoryImportTakesTheIndexVersionOfFlaggedFiles(t *testing.T) {
	for _, flag := range []string{"--skip-worktree", "--assume-unchanged"} {
		t.Run(flag, func(t *testing.T) {
			f := campaigntest.StartFixture(t).WithRepository(gittest.InitRepository(t))
			f.CommitEdits(tree{"app/config": "CHANGEME"})
			f.CommitEdits(tree{"app/link": "symlink:config", "app/plain": "1", "app/same": "executable:1"})
			f.RunGit("update-index", flag, "app/config", "app/link", "app/same")
			campaigntest.EditFiles(t, f.Repository, tree{"app/link": absent})
			campaigntest.EditFiles(t, f.Repository, tree{"app/config": "local password", "app/link": "local", "app/plain": "2"})
			expected := tree{"config": "CHANGEME", "link": "symlink:config", "plain": "2", "same": "executable:1"}
			require.Contains(t, f.RunCommand(0, "import app"), "config")
			require.Equal(t, expected, gittest.ReadTree(t, f.CreateCheckout()))
			campaigntest.EditFiles(t, f.Repository, tree{"app/same": absent})
			f.RunCommand(0, "import app --replace")
			require.Equal(t, expected, gittest.ReadTree(t, f.CreateCheckout()))
		})
	}
}
