package campaign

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
