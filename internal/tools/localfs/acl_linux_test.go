package localfs

import (
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// encodeTestACL returns user::rw-, user:54321:namedUser, group::group, mask::r-- and other::other.
func encodeTestACL(namedUser, group, other uint16) []byte {
	const noID = 0xffff
	acl, _ := binary.Append(nil, binary.LittleEndian, []uint16{
		2, 0, 0x01, 6, noID, noID, 0x02, namedUser, 54321, 0, 0x04, group, noID, noID, 0x10, 4, noID, noID, 0x20, other, noID, noID,
	})
	return acl
}

// createACLFiles creates "replaced" with acl, and "staged" with mode 0600.
func createACLFiles(t *testing.T, acl []byte) *os.Root {
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { root.Close() })
	require.NoError(t, errors.Join(root.WriteFile("replaced", nil, 0o600), root.WriteFile("staged", nil, 0o600)))
	if err := unix.Setxattr(root.Name()+"/replaced", accessACLAttribute, acl, 0); err != nil {
		t.Skipf("cannot set %s: %v", accessACLAttribute, err)
	}
	return root
}

func TestCopyACLKeepsTheMaskIfTheGroupChanges(t *testing.T) {
	root := createACLFiles(t, encodeTestACL(4, 4, 0))
	if err := root.Chown("staged", -1, 54322); err != nil {
		t.Skipf("cannot change the group: %v", err)
	}
	CopyACL(root, "replaced", "staged")
	require.Equal(t, encodeTestACL(4, 0, 0), readACL(root, "staged", accessACLAttribute))
}

func TestCopyACLWithAnUnmappedUserKeepsTheCommonPermissions(t *testing.T) {
	const directoryVariable = "TEST_ACL_DIRECTORY"
	if directory := os.Getenv(directoryVariable); directory != "" {
		root, err := os.OpenRoot(directory)
		require.NoError(t, err)
		defer root.Close()
		CopyACL(root, "replaced", "staged")
		return
	}
	for expected, acl := range map[os.FileMode][]byte{
		0o644: encodeTestACL(4, 4, 4), 0o604: encodeTestACL(4, 0, 4), 0o600: encodeTestACL(0, 4, 4),
	} {
		root := createACLFiles(t, acl)
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), directoryVariable+"="+root.Name())
		command.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
		}
		if err := command.Start(); err != nil {
			t.Skipf("cannot create a user namespace: %v", err)
		}
		require.NoError(t, command.Wait())
		info, err := root.Lstat("staged")
		require.NoError(t, err)
		require.Equal(t, expected, info.Mode())
	}
}
