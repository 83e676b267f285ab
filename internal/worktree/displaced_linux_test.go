package worktree

import (
	"os"
	"path"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/internal/localfs"
)

func TestAnotherUsersDisplacedFileIsPreserved(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("only root can give a file to another user")
	}
	f := newRaceFixture(t)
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
	f.requireContents("new", "old late")
}
