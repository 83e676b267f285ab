package syncs

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReplacedStateIsRefusedWithoutExtendedAttributes(t *testing.T) {
	mountPoint := t.TempDir()
	if err := unix.Mount("ramfs", mountPoint, "ramfs", 0, ""); err != nil {
		t.Skipf("cannot mount ramfs: %v", err)
	}
	defer func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) }()
	f, directory := startFixture(t), mountPoint+"/checkout"
	f.SaveFiles("setup", tree{"file": "1"})
	f.Run("checkout", directory)
	runShell(t, mountPoint, "cp -Rp checkout backup")
	f.RunIn(directory, 0, "sync", "--at", "0")
	runShell(t, mountPoint, "cp -Rp backup/.cutlog checkout")
	for range 8 {
		require.Contains(t, f.RunIn(directory, 1, "save").Stderr, ".cutlog was replaced")
		f.RunIn(directory, 0, "sync")
	}
	require.Equal(t, "file\n", f.Run("ls"))

	runShell(t, mountPoint, "rm -r checkout; mv backup checkout; echo edit >checkout/file")
	f.RunIn(directory, 0, "save")
}

func removeGenerationAttribute(t *testing.T, directory string) {
	if err := unix.Removexattr(directory, "user.cutlog.generation"); err != nil {
		t.Skipf("cannot remove the attribute: %v", err)
	}
}

func TestReplacedStateIsRefusedAfterItsAttributeIsRemoved(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"file": "1"})
	for _, script := range []string{`rm -r .cutlog; cp -R "$backup/.cutlog" .`, `cp -Rp "$backup/.cutlog" .`} {
		directory, backup := f.CreateCheckout("--at", "1"), t.TempDir()
		runShell(t, directory, "cp -Rp .cutlog "+backup)
		f.RunIn(directory, 0, "sync", "--at", "0")
		runShell(t, directory, "backup="+backup+"; "+script)
		for range 2 {
			removeGenerationAttribute(t, directory)
			require.Contains(t, f.RunIn(directory, 1, "save").Stderr, ".cutlog was replaced")
			f.RunIn(directory, 0, "sync", "--at", "1")
			f.RunIn(directory, 0, "restore", "file")
			runShell(t, directory, "rm file")
		}
		require.Contains(t, f.Run("ls"), "file\n")
		removeGenerationAttribute(t, directory)
		runShell(t, directory, "echo -n 1 >file; mktemp newXXXXXX; rm .cutlog/generation")
		f.RunIn(directory, 0, "save")
	}
}

func TestOwnStateIsTrustedWithoutItsAttribute(t *testing.T) {
	f, parent := startFixture(t), t.TempDir()
	directory := parent + "/checkout"
	f.Run("checkout", directory)
	for _, script := range []string{"true", "cp -R checkout copy; rm -r checkout; cp -R copy checkout", "mv checkout new; mv new checkout"} {
		removeGenerationAttribute(t, directory)
		runShell(t, parent, script+"; echo edit >>checkout/file")
		require.NotContains(t, f.RunIn(directory, 0, "save").Stdout, "nothing to save")
	}
	runShell(t, directory, "chmod -R g+w .; echo edit >>file")
	f.RunIn(directory, 0, "save")
}
