package mounttest

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// MountFileSystem returns the mount point. It skips t if the mount fails, as it does without root.
func MountFileSystem(t *testing.T, fileSystemType, options string) string {
	mountPoint := t.TempDir()
	if err := unix.Mount(fileSystemType, mountPoint, fileSystemType, 0, options); err != nil {
		t.Skipf("cannot mount %s: %v", fileSystemType, err)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
	return mountPoint
}

// MountOverlay returns the mount point of an overlayfs whose upper layer is in upperParent.
func MountOverlay(t *testing.T, upperParent string) string {
	require.NoError(t, errors.Join(os.Mkdir(upperParent+"/upper", 0o777), os.Mkdir(upperParent+"/work", 0o777)))
	return MountFileSystem(t, "overlay", fmt.Sprintf("lowerdir=%s,upperdir=%s/upper,workdir=%[2]s/work", t.TempDir(), upperParent))
}
