package displaced

import (
	"os"
	"path"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/internal/testutil/mounttest"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

func TestAnotherUsersDisplacedFileIsPreserved(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("only root can give a file to another user")
	}
	f := newFixture(t)
	file := f.displaceAndOpenFile()
	require.NoError(t, file.Chown(1, 1))
	displacedPath := f.listDisplacedFiles()[0][len(f.root.Name())+1:]

	// Capabilities belong to a thread, and a locked thread ends with its goroutine.
	runtime.LockOSThread()
	header, capabilities := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	require.NoError(t, unix.Capget(&header, &capabilities[0]))
	capabilities[0].Effective &^= 1 << unix.CAP_LEASE
	require.NoError(t, unix.Capset(&header, &capabilities[0]))
	require.NoError(t, f.sweepDisplacedFile(path.Dir(displacedPath), path.Base(displacedPath), localfs.ListOpenInodes))

	_, err := file.WriteString(" late")
	require.NoError(t, err)
	f.requirePreserved("old late")
}

func TestMappedFileOnOverlayFSIsKeptUntilItIsUnmapped(t *testing.T) {
	t.Setenv("GOTMPDIR", mounttest.MountOverlay(t, t.TempDir())) // the parent of the subtest's TempDir
	t.Run("sweep", func(t *testing.T) {
		f := newFixture(t)
		mapping := f.displaceAndMapFile()
		f.sweepAfter(time.Hour)
		copy(mapping, "own")
		require.NoError(t, syscall.Munmap(mapping))
		f.sweepAfter(time.Hour)
		f.requirePreserved("own")
	})
}

// The sweep's own workers have displaced files open for reading.
func TestOpenInodesOmitAReadOnlyDescriptor(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.displaceAndOpenFile().Close())
	file, err := os.Open(f.listDisplacedFiles()[0])
	require.NoError(t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(t, err)
	inodes, err := localfs.ListOpenInodes()
	require.NoError(t, err)
	require.NotContains(t, inodes, localfs.GetInode(info))
}
