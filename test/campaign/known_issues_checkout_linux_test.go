package campaign

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestKnownIssueSyncDropsTheACLOfAReplacedFile(t *testing.T) {
	const attribute = "system.posix_acl_access"
	// Version 2, then user::rw-, user:0:r--, group::---, mask::r-- and other::--- as tag, permissions and ID.
	const acl = "\x02\x00\x00\x00\x01\x00\x06\x00\xff\xff\xff\xff\x02\x00\x04\x00\x00\x00\x00\x00" +
		"\x04\x00\x00\x00\xff\xff\xff\xff\x10\x00\x04\x00\xff\xff\xff\xff\x20\x00\x00\x00\xff\xff\xff\xff"
	f := startFixture(t)
	f.saveFiles("setup", tree{"file": "1"})
	directory := f.createCheckout()
	if err := unix.Setxattr(directory+"/file", attribute, []byte(acl), 0); err != nil {
		t.Skipf("cannot set %s: %v", attribute, err)
	}
	f.saveFiles("other", tree{"file": "2"})
	f.runIn(directory, 0, "sync")
	_, err := unix.Getxattr(directory+"/file", attribute, nil)
	knownissue.ExpectFailure(t, err == nil, "the file keeps its ACL", err)
}

func TestKnownIssueReplacedStateIsTrustedWithoutExtendedAttributes(t *testing.T) {
	f, backup := startFixture(t), t.TempDir()
	f.saveFiles("setup", tree{"file": "1"})
	directory := f.createCheckout()
	runShell(t, directory, "cp -R .cutlog "+backup)
	f.runIn(directory, 0, "sync", "--at", "0")
	runShell(t, directory, "rm -r .cutlog; cp -R "+backup+"/.cutlog .")
	require.Contains(t, []error{nil, unix.ENOTSUP, unix.ENODATA}, unix.Removexattr(directory, "user.cutlog.generation"))
	result := f.Invoke(testcluster.Invocation{Arguments: []string{"save"}, Directory: directory})
	knownissue.ExpectFailure(t, f.Run("ls") == "file\n", "no false deletion is saved", result)
}
