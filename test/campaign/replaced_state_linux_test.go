package campaign

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestReplacedStateIsRefusedWithoutExtendedAttributes(t *testing.T) {
	mountPoint := t.TempDir()
	if err := unix.Mount("ramfs", mountPoint, "ramfs", 0, ""); err != nil {
		t.Skipf("cannot mount ramfs: %v", err)
	}
	defer func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) }()
	f, directory := startFixture(t), mountPoint+"/checkout"
	f.saveFiles("setup", tree{"file": "1"})
	f.Run("checkout", directory)
	runShell(t, mountPoint, "cp -Rp checkout backup")
	f.runIn(directory, 0, "sync", "--at", "0")
	runShell(t, mountPoint, "cp -Rp backup/.cutlog checkout")
	for range 8 {
		require.Contains(t, f.runIn(directory, 1, "save").Stderr, ".cutlog was replaced")
		f.runIn(directory, 0, "sync")
	}
	require.Equal(t, "file\n", f.Run("ls"))

	runShell(t, mountPoint, "rm -r checkout; mv backup checkout; echo edit >checkout/file")
	f.runIn(directory, 0, "save")
}

func TestKnownIssueReplacedStateIsTrustedAfterItsAttributeIsRemoved(t *testing.T) {
	f, backup := startFixture(t), t.TempDir()
	f.saveFiles("setup", tree{"file": "1"})
	directory := f.createCheckout()
	runShell(t, directory, "cp -R .cutlog "+backup)
	f.runIn(directory, 0, "sync", "--at", "0")
	runShell(t, directory, "rm -r .cutlog; cp -R "+backup+"/.cutlog .")
	if err := unix.Removexattr(directory, "user.cutlog.generation"); err != nil {
		t.Skipf("cannot remove the attribute: %v", err)
	}
	result := f.Invoke(testcluster.Invocation{Arguments: []string{"save"}, Directory: directory})
	knownissue.ExpectFailure(t, f.Run("ls") == "file\n", "no false deletion is saved", result)
}
