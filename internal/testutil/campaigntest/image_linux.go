package campaigntest

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// MountImage mounts a file system image until the test ends, and returns the mount point.
func MountImage(t *testing.T, imagePath string) (string, error) {
	mountPoint := t.TempDir()
	err := exec.Command("mount", "-o", "loop,noauto_da_alloc", imagePath, mountPoint).Run()
	if err == nil {
		t.Cleanup(func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
	}
	return mountPoint, err
}
