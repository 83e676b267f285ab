package syncs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestSyncKeepsTheExecuteBitOfEitherAddition(t *testing.T) {
	f := startFixture(t)
	directory := f.CreateCheckout()
	f.SaveFiles("other", tree{"theirs": "executable:1", "ours": "1"})
	campaigntest.EditFiles(t, directory, tree{"theirs": "1", "ours": "executable:1"})
	f.RunIn(directory, 0, "sync")
	require.Equal(t, tree{"theirs": "executable:1", "ours": "executable:1"}, gittest.ReadTree(t, directory))
}

func TestSubmoduleDoesNotHideUnsavedFiles(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{".gitignore": "*.o\n", "edited/file.o": "1", "built/file": "1"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory,
		tree{"added/a/file": "2", "edited/file.o": "2", "built/file.o": "2", "cloned/.git/HEAD": "", "cloned/file": "2"})
	f.SaveFiles("other", tree{
		"edited/file.o": absent, "built/file": absent, "added": submodule, "edited": submodule, "built": submodule, "cloned": submodule,
	})
	for range 2 {
		stderr := f.RunIn(directory, exitConflict, "sync").Stderr
		require.Regexp(t, "added: not written.*\n  edited: not written", stderr)
		require.Equal(t, 2, strings.Count(stderr, "not written"))
	}
	require.Regexp(t, "^added    added/a/file\nconflict edited/file.o", f.RunIn(directory, 0, "changes").Stdout)
	campaigntest.EditFiles(t, directory, tree{"added": absent, "edited": absent})
	f.RunIn(directory, 0, "sync")
	require.Empty(t, f.RunIn(directory, 0, "changes").Stdout)
}

func TestArrivingIgnoreRuleDoesNotHideUnsavedFiles(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{".gitignore": ".env\n", "plan": "1"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"plan": absent, "build/moved": "1", "build/.env": secret, "cache/a": "2", "cache/b": "2"})
	f.SaveFiles("other", tree{".gitignore": "build/\ncache/\n"})
	require.Regexp(t, "^cutlog: skipped build: .*\ncutlog: skipped cache: .*\n$", f.RunIn(directory, 0, "sync").Stderr)
	f.RunIn(directory, 0, "sync", "--at", "1")
	require.Contains(t, f.RunIn(directory, 0, "changes").Stdout, "build/moved")
	f.RunIn(directory, 0, "sync")

	require.Contains(t, f.RunIn(directory, 1, "save").Stderr, "plan is deleted, and may have moved to build")
	require.Contains(t, f.RunIn(directory, 0, "save", "--allow-deletions", "--include", "build").Stderr, "skipped cache")
	require.Equal(t, ".gitignore\nbuild/moved\n", f.Run("ls"))
	campaigntest.EditFiles(t, directory, tree{".cutlog/exclude": "cache\n"})
	require.Empty(t, f.RunIn(directory, 0, "changes").Stderr)
}

func TestUnsavedDeletionSurvivesAPositionBeforeItsFile(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"a/kept": "1", "changed": "1", "recreated": "1"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"a": absent, "changed": absent, "recreated": absent})
	f.SaveFiles("other", tree{"changed": "2", "recreated": absent})
	f.RunIn(directory, 0, "sync", "--at", "0")
	require.Empty(t, f.RunIn(directory, 0, "changes").Stdout)
	require.Contains(t, f.RunIn(directory, exitConflict, "sync").Stderr, "changed: deleted here but changed in the store")
	f.SaveFiles("other", tree{"recreated": "1"})
	f.RunIn(directory, 0, "sync")
	require.Regexp(t, "^deleted  a/kept\nconflict changed .*\n$", f.RunIn(directory, 0, "changes").Stdout)
}

func TestSyncAndRestoreKeepPermissions(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"merged": "a\nb\nc\n", "replaced": "1", "script": "1", "restored": "1"})
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, tree{"merged": "A\nb\nc\n", "restored": "2"})
	runShell(t, directory, "chmod 600 *; chmod 640 script")
	f.SaveFiles("other", tree{"merged": "a\nb\nC\n", "replaced": "2", "script": "executable:1"})
	f.RunIn(directory, 0, "sync")
	f.RunIn(directory, 0, "restore", "restored")
	for path, expected := range map[string]fs.FileMode{"merged": 0o600, "replaced": 0o600, "script": 0o750, "restored": 0o600} {
		info, err := os.Stat(filepath.Join(directory, path))
		require.NoError(t, err)
		require.Equal(t, expected, info.Mode(), path)
	}
}

func TestSyncByRootLeavesEveryFileToTheOwnerOfTheCheckout(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("only root can give a file to another user")
	}
	f := startFixture(t)
	f.SaveFiles("setup", tree{"replaced": "1"})
	directory := f.CreateCheckout()
	runShell(t, directory, "chown -R 1:1 .")
	f.SaveFiles("other", tree{"replaced": "2", "new/file": "1", "link": "symlink:new"})
	f.RunIn(directory, 0, "sync")
	runShell(t, directory, "! find . -user 0 | grep .")
}

func TestSparseSyncNamesAFileAboveItsPrefix(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"lib/net/a": "1"})
	directory := f.CreateCheckout("--prefix", "lib/net")
	campaigntest.EditFiles(t, directory, tree{"lib/net/new": "1"})
	f.SaveFiles("other", tree{"lib/net/a": absent, "lib": "symlink:src"})
	for range 2 {
		require.Contains(t, f.RunIn(directory, exitConflict, "sync").Stderr, "lib: not written")
	}
	campaigntest.EditFiles(t, directory, tree{"lib/net/new": absent})
	f.RunIn(directory, 0, "sync")
}

func TestSyncKeepsTheWorkingDirectory(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"renamed/old": "1", "emptied/file": "1"})
	directory := f.CreateCheckout()
	opened, err := os.OpenRoot(filepath.Join(directory, "renamed"))
	require.NoError(t, err)
	defer opened.Close()
	f.SaveFiles("other", tree{"renamed/old": absent, "renamed/new": "1", "emptied/file": absent})
	f.RunIn(filepath.Join(directory, "emptied"), 0, "sync")
	require.Equal(t, tree{"renamed/new": "1", "emptied": "directory:"}, gittest.ReadTree(t, directory))
	_, err = opened.Stat("new")
	require.NoError(t, err)
}

func TestSaveRunsWhileTheOutputOfChangesIsUnread(t *testing.T) {
	f := startFixture(t)
	directory := f.CreateCheckout()
	campaigntest.EditFiles(t, directory, campaigntest.PrependDirectory(strings.Repeat("x", 250), campaigntest.GenerateManyFiles(600, "")))
	changes := testcluster.NewCommand(t, testcluster.Invocation{Arguments: []string{"changes"}, Directory: directory})
	stdout, err := changes.StdoutPipe()
	require.NoError(t, errors.Join(err, changes.Start()))
	_, err = stdout.Read(make([]byte, 1))
	require.NoError(t, err)
	f.RunIn(directory, 0, "save")
	_, err = io.Copy(io.Discard, stdout)
	require.NoError(t, errors.Join(err, changes.Wait()))
}

func TestOlderOrForeignStateFileIsRefused(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"file": "1"})
	directory, other := f.CreateCheckout(), f.CreateCheckout()
	readState := func(directory string) string { return gittest.ReadTree(t, directory+"/.cutlog")["state.db"] }
	states := map[string]string{"it ends at transaction": readState(directory), "another checkout": readState(other)}
	f.RunIn(directory, 0, "sync", "--at", "0")
	for expected, state := range states {
		campaigntest.EditFiles(t, directory, tree{".cutlog/state.db": state})
		require.Contains(t, f.RunIn(directory, 1, "save").Stderr, expected)
	}
	campaigntest.EditFiles(t, directory, tree{"file": "1", ".cutlog/generation": absent})
	require.Equal(t, "nothing to save\n", f.RunIn(directory, 0, "save").Stdout)
}

func TestReplacedStateDirectoryIsNotSavedAsEdits(t *testing.T) {
	if err := unix.Setxattr(t.TempDir(), "user.test", []byte("1"), 0); err != nil {
		t.Skipf("the file system has no extended attributes: %v", err)
	}
	f, backup := startFixture(t), t.TempDir()
	f.SaveFiles("setup", tree{"file": "1"})
	directory := f.CreateCheckout()
	runShell(t, directory, "cp -R .cutlog "+backup)
	for _, source := range []string{backup, f.CreateCheckout()} {
		f.RunIn(directory, 0, "sync", "--at", "0")
		runShell(t, directory, "rm -r .cutlog; cp -R "+source+"/.cutlog .")
		for range 8 {
			require.Contains(t, f.RunIn(directory, 1, "save").Stderr, ".cutlog was replaced")
			f.SaveFiles("other", tree{"other": "1"})
			f.RunIn(directory, 0, "sync")
		}
		f.RunIn(directory, 0, "restore", "file")
		require.Equal(t, "nothing to save\n", f.RunIn(directory, 0, "save").Stdout)
	}
	runShell(t, directory, "rm -r .cutlog other; cp -R "+backup+"/.cutlog .; echo edit >file")
	f.RunIn(directory, 1, "save")
	campaigntest.EditFiles(t, directory, tree{".cutlog/generation": absent})
	f.RunIn(directory, 0, "save")
}

func TestRestoreDiscardsADeferredDeletion(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"a/file": "1", "b": "2", "deleted": "3"})
	directory := f.CreateCheckout()
	runShell(t, directory, "rm -r a b deleted")
	f.RunIn(directory, 0, "sync", "--at", "0")
	require.Contains(t, f.RunIn(directory, 0, "changes").Stderr, "skipped b: its unsaved deletion")
	f.RunIn(directory, 0, "restore", "a", "b")
	f.RunIn(directory, 0, "sync")
	require.Equal(t, tree{"a/file": "1", "b": "2"}, gittest.ReadTree(t, directory))
}

func TestNewFileInheritsTheGroupOfASetgidDirectory(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("only root can give a directory to any group")
	}
	f := startFixture(t)
	f.SaveFiles("setup", tree{"shared/restored": "1"})
	directory := f.CreateCheckout()
	runShell(t, directory, "chgrp 1234 shared; chmod g+s shared; rm shared/restored")
	f.SaveFiles("other", tree{"shared/new": "2", "shared/deep/new": "3"})
	f.RunIn(directory, 0, "sync")
	f.RunIn(directory, 0, "restore", ".")
	runShell(t, directory, "! find shared ! -group 1234 | grep .")
}
