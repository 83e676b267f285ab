package mounts

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/testutil/mounttest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/checkout/mountlock"
	"github.com/civet-labs/cutlog/internal/tools/checkout/statedb"
)

func TestEditedFilesNeedNoClusterAfterASyncOrAMount(t *testing.T) {
	f := startFixture(t, tree{"a/b/edited": "1\n", "a/b/lazy": "1\n"})
	mounted := f.startMount()
	mounted.runScript("sed -i s/1/2/ a/b/edited")
	f.SaveFiles("other", tree{"other": "1"})
	for index, reload := range []func(){func() { mounted.runCommand(0, "sync") }, func() { mounted.stop(); mounted.start() }} {
		reload()
		resume := f.pauseCluster()
		require.Equal(t, fmt.Sprintln(index+3), mounted.runScript(fmt.Sprintf("sed -i s/%d/%d/ a/b/edited; cat a/b/edited", index+2, index+3)))
		resume()
	}
}

// The mount can list nothing after the sync, because the cluster refuses its token and not that of the command.
func TestFailedListingsKeepLocalFiles(t *testing.T) {
	mounted, _, revokeToken := startMountWithTokenFile(t, tree{"a/b/edited": "1\n", "a/b/lazy": "1\n", "a/lazy": "1\n"})
	mounted.runScript("echo 2 >>a/b/edited; cat a/lazy a/b/lazy")
	mounted.SaveFiles("other", tree{"a/b/lazy": "2\n"})
	revokeToken()
	require.Equal(t, "1\n2\n3\n4\n5\n",
		mounted.runScript("cd a/b; exec 3>>edited; cutlog sync >/dev/null; exec 4>>edited; echo 3 >&3; echo 4 >&4; echo 5 >&3; cat edited"))
	_, err := os.Stat(mounted.getPath("a/b/lazy"))
	require.ErrorIs(t, err, syscall.EIO)
}

func TestRedactedRuleFileGivesIOErrors(t *testing.T) {
	t.Parallel()
	requireFUSE(t)
	f := newFixture(t, testcluster.Start(t, "--sequencers", "1", "--indexers", "1"))
	f.SaveFiles("setup", tree{".gitignore": "*.env\n# secret\n", "file": "1"})
	f.SaveFiles("other", tree{".gitignore": "*.env\n"})
	f.Run("redact", ".gitignore", "--from", "1", "--to", "1", "--force")
	mounted := f.startMount("--at", "1")
	_, err := os.ReadFile(mounted.getPath(".gitignore"))
	require.ErrorIs(t, err, syscall.EIO)
	require.ErrorIs(t, os.WriteFile(mounted.getPath("local.env"), nil, 0o666), syscall.EIO)
	require.Equal(t, "*.env\n", mounted.runScript("cutlog sync >/dev/null; touch local.env; cutlog changes; cat .gitignore"))
}

func TestLazyFilesGiveIOErrorsUntilTheStateOpensAfterAStep(t *testing.T) {
	mounted := startFixture(t, tree{"lazy": "1", "edited": "1"}).startMount()
	mounted.writeFile("edited", "2")
	mounted.readTree()
	lock, err := mountlock.Acquire(mounted.directory, mountlock.WriteLockPath)
	require.NoError(t, err)
	defer func() { require.NoError(t, lock.Release()) }()
	statePath := filepath.Join(lock.GetBackingDirectory(), statedb.Path)
	require.NoError(t, lock.SetAccess(mountlock.AccessTree))
	require.NoError(t, os.Rename(statePath, statePath+".away"))
	require.Error(t, lock.SetAccess(mountlock.AccessNone))
	_, err = os.ReadFile(mounted.getPath("lazy"))
	require.ErrorIs(t, err, syscall.EIO)
	require.Equal(t, "2", mounted.readFile("edited"))
	require.NoError(t, os.Rename(statePath+".away", statePath))
	require.Equal(t, "1", mounted.readFile("lazy"))
}

// Each operation runs with one more free inode than the last, until it succeeds.
func TestFullDiskChangesNothing(t *testing.T) {
	stored := tree{"deep/er/removed": "1", "deep/er/kept": "1", "log": ""}
	for index := range 20 {
		stored[fmt.Sprintf("old/%d/file", index)] = "1"
	}
	f := startFixture(t, stored)
	disk := mounttest.MountFileSystem(t, "tmpfs", "size=4m,nr_inodes=200")
	mounted := f.newMount(filepath.Join(disk, "work"))
	mounted.start()
	mounted.runScript("echo -n >>log")
	var fillers []string
	freeInode := func() { require.NoError(t, os.Remove(fillers[0])); fillers = fillers[1:] }
	for _, operation := range []func() error{
		func() error { return os.Remove(mounted.getPath("deep/er/removed")) },
		func() error { return os.Rename(mounted.getPath("old"), mounted.getPath("new")) },
	} {
		for path := filepath.Join(disk, fmt.Sprint(len(fillers), "-", f.GetHead())); os.WriteFile(path, nil, 0o666) == nil; {
			fillers = append(fillers, path)
			path = filepath.Join(disk, fmt.Sprint(len(fillers), "-", f.GetHead()))
		}
		before := mounted.readTree()
		for err := operation(); err != nil; err = operation() {
			require.ErrorIs(t, err, syscall.ENOSPC)
			require.Equal(t, before, mounted.readTree())
			require.Empty(t, mounted.runCommand(0, "changes"))
			freeInode()
		}
		for len(fillers) > 0 {
			freeInode()
		}
		mounted.runCommand(0, "save")
		require.Equal(t, f.startMount().readTree(), mounted.readTree())
	}

	log, err := os.OpenFile(mounted.getPath("log"), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	defer log.Close()
	writtenBytes := 0
	for err == nil {
		var count int
		count, err = log.Write(make([]byte, 15<<12))
		writtenBytes += count
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.NoError(t, log.Close())
	mounted.kill()
	require.NoError(t, unix.Unmount(mounted.directory, unix.MNT_DETACH))
	info, err := os.Stat(mounted.getPath(".cutlog/backing/log"))
	require.NoError(t, err)
	require.EqualValues(t, writtenBytes, info.Size())
}

// An immutable backing directory fails the claim after its commit, as a full disk does when the directory has to grow.
func TestRepeatedRenameOfADirectoryMovesEveryFile(t *testing.T) {
	const immutableFlag = 0x10
	f := startFixture(t, tree{"old/a/file": "1", "old/b/file": "2"})
	mounted := f.newMount(t.TempDir())
	mountPoint, err := os.OpenRoot(mounted.directory)
	require.NoError(t, err)
	defer mountPoint.Close()
	mounted.start()
	mounted.runScript("touch old/b")
	directory, err := mountPoint.Open(mountlock.BackingPath + "/old/b")
	require.NoError(t, err)
	defer directory.Close()
	flags, err := unix.IoctlGetUint32(int(directory.Fd()), unix.FS_IOC_GETFLAGS)
	setFlags := func(flags uint32) error {
		return unix.IoctlSetPointerInt(int(directory.Fd()), unix.FS_IOC_SETFLAGS, int(flags))
	}
	if err != nil || setFlags(flags|immutableFlag) != nil {
		t.Skip("cannot make a directory immutable")
	}
	err = os.Rename(mounted.getPath("old"), mounted.getPath("new"))
	require.NoError(t, setFlags(flags))
	require.Error(t, err)
	require.Equal(t, tree{"old/a/file": "1", "old/b/file": "2"}, mounted.readTree())
	mounted.runScript("mv old new; cutlog save")
	require.Equal(t, tree{"new/a/file": "1", "new/b/file": "2"}, f.startMount().readTree())
}

func TestSyncRemovesASavedFileWithoutANetDifference(t *testing.T) {
	mounted := startFixture(t, tree{"a/b/lazy": "1"}).startMount()
	mounted.runScript("echo 1 >a/b/new; cutlog save; test -f a/b/new; cutlog sync --at 1")
	require.NoFileExists(t, mounted.getPath("a/b/new"))
}

func TestDeletionAdvancesTheDirectorysTime(t *testing.T) {
	mounted := startFixture(t, tree{"d/first": "1", "d/second": "1", "d/third": "1"}).startMount()
	mounted.runScript("rm d/first; touch built")
	testcluster.WaitUntil(t, func() error {
		return mounted.newScriptCommand(mounted.directory, "touch later; test later -nt built").Run()
	})
	mounted.runScript("rm d/second; test d -nt built")
}

func TestSaveOfAnUneditedFileKeepsItsInode(t *testing.T) {
	mounted := startFixture(t, tree{"d/log": "first\n"}).startMount()
	require.Equal(t, "first\nsecond\n", mounted.runScript("exec 3<d/log; cutlog save d/log >/dev/null; echo second >>d/log; cat <&3"))
}

func TestInodeNumbersSurviveEviction(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root may remount")
	}
	mounted := startFixture(t, tree{"d/lazy": "1", "d/claimed": "1", "e/moved": "1"}).startMount()
	mounted.runScript("echo 2 >>d/claimed; echo 1 >d/new; mv e f")
	const listNumbers = "find . -printf '%p %i\\n'"
	expected := mounted.runScript(listNumbers)
	mounted.evictInodes()
	require.Equal(t, expected, mounted.runScript(listNumbers))
}

// As in `sed -i`, one thread creates the new file while it has the old one open, and closes both before the rename.
func TestEvictionKeepsTheBaseOfATemporaryFile(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root may remount")
	}
	f := startFixture(t, tree{"d/file": fiveLines})
	mounted := f.startMount()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	directory, err := os.Open(mounted.getPath("d"))
	require.NoError(t, err)
	defer directory.Close()
	file, err := os.Open(mounted.getPath("d/file"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(mounted.getPath("d/new"), []byte("own\n"+fiveLines), 0o666))
	require.NoError(t, file.Close())
	f.SaveFiles("other", tree{"d/file": fiveLines + "other\n"})
	mounted.runCommand(0, "changes")
	mounted.evictInodes()
	mounted.runCommand(0, "sync")
	require.NoError(t, os.Rename(mounted.getPath("d/new"), mounted.getPath("d/file")))
	mounted.runCommand(0, "save", "--rebase")
	require.Equal(t, "own\n"+fiveLines+"other\n", f.Run("cat", "d/file"))
}

// evictInodes needs root. A remount evicts the unused inodes.
func (m *mountProcess) evictInodes() {
	require.NoError(m.T, unix.Mount("", m.directory, "", unix.MS_REMOUNT|unix.MS_NOSUID|unix.MS_NODEV, ""))
}

func TestCopyOfACheckoutKeepsTheMountsState(t *testing.T) {
	f := startFixture(t, tree{"stored": "1"})
	mounted := f.startMount()
	mounted.writeFile("unsaved", "1")
	output, err := exec.Command("cp", "-a", f.CreateCheckout()+"/.", mounted.directory).CombinedOutput()
	require.Error(t, err, "%s", output)
	mounted.runScript("echo '*.o' >.cutlog/exclude; sed -i s/o/a/ .cutlog/exclude")
	mounted.stop()
	mounted.start()
	require.Equal(t, "added    unsaved\n", mounted.runCommand(0, "changes"))
}

func TestSaveOmitsANestedMount(t *testing.T) {
	f := startFixture(t, tree{"stored": "1"})
	outer := f.CreateCheckout()
	f.newMount(filepath.Join(outer, "inner")).start()
	result := f.RunIn(outer, 0, "save")
	require.Equal(t, "nothing to save\n", result.Stdout)
	require.Contains(t, result.Stderr, "nested")
}

// startMountWithTokenFile also makes the test parallel. Commands have a token of their own.
func startMountWithTokenFile(t *testing.T, files tree) (_ *mountProcess, replaceToken, revokeToken func()) {
	t.Parallel()
	requireFUSE(t)
	f := newFixture(t, testcluster.StartWithoutArchive(t, "--tls", "--sequencers", "1", "--indexers", "1"))
	f.SaveFiles("setup", files)
	tokenFile, token := filepath.Join(t.TempDir(), "token"), ""
	replaceToken = func() {
		token = strings.TrimSpace(f.Run("token", "create", "--role", "reader"))
		require.NoError(t, os.WriteFile(tokenFile, []byte(token), 0o600))
	}
	replaceToken()
	return f.startMount("--token-file", tokenFile), replaceToken, func() {
		principal, err := auth.ParseToken(token)
		require.NoError(t, err)
		f.Run("token", "revoke", principal.TokenID)
	}
}

func TestMountReadsItsTokenFileAgain(t *testing.T) {
	mounted, replaceToken, revokeToken := startMountWithTokenFile(t, tree{"first/file": "1", "second/file": "2"})
	require.Equal(t, "1", mounted.readFile("first/file"))
	revokeToken()
	_, err := os.ReadFile(mounted.getPath("second/file"))
	require.ErrorIs(t, err, syscall.EIO)
	replaceToken()
	require.Equal(t, "2", mounted.readFile("second/file"))
}
