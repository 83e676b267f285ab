package syncs

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
)

const (
	accessACLAttribute, defaultACLAttribute = "system.posix_acl_access", "system.posix_acl_default"
	// exampleACL is version 2, then user::rwx, user:0:r--, group::---, mask::r-x and other::--- as tag, permissions and ID.
	exampleACL = "\x02\x00\x00\x00\x01\x00\x07\x00\xff\xff\xff\xff\x02\x00\x04\x00\x00\x00\x00\x00" +
		"\x04\x00\x00\x00\xff\xff\xff\xff\x10\x00\x05\x00\xff\xff\xff\xff\x20\x00\x00\x00\xff\xff\xff\xff"
)

func setExampleACL(t *testing.T, path, attribute string) {
	if err := unix.Setxattr(path, attribute, []byte(exampleACL), 0); err != nil {
		t.Skipf("cannot set %s: %v", attribute, err)
	}
}

func getAccessACL(t *testing.T, path string) string {
	acl := make([]byte, 1024)
	length, err := unix.Getxattr(path, accessACLAttribute, acl)
	require.Contains(t, []error{nil, unix.ENODATA}, err)
	return string(acl[:max(length, 0)])
}

func TestSyncAndRestoreKeepTheACLOfAReplacedFile(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"file": "executable:1", "plain": "1"})
	directory := f.CreateCheckout()
	setExampleACL(t, directory+"/file", accessACLAttribute)
	setExampleACL(t, directory+"/.cutlog", defaultACLAttribute)
	f.SaveFiles("other", tree{"file": "executable:2", "plain": "2"})
	f.RunIn(directory, 0, "sync")
	runShell(t, directory, "echo edit >>file")
	f.RunIn(directory, 0, "restore", "file")
	require.Equal(t, exampleACL, getAccessACL(t, directory+"/file"))
	require.Empty(t, getAccessACL(t, directory+"/plain"))

	f.SaveFiles("other", tree{"file": "3"})
	f.RunIn(directory, 0, "sync")
	require.Len(t, getAccessACL(t, directory+"/file"), len(exampleACL))
	require.Empty(t, f.RunIn(directory, 0, "changes").Stdout)
}

func TestNewFileInheritsTheDefaultACLOfItsDirectory(t *testing.T) {
	f := startFixture(t)
	f.SaveFiles("setup", tree{"shared/restored": "1"})
	directory := f.CreateCheckout()
	setExampleACL(t, directory+"/shared", defaultACLAttribute)
	campaigntest.EditFiles(t, directory, tree{"shared/restored": absent})
	f.SaveFiles("other", tree{"shared/new": "2", "shared/deep/script": "executable:3", "shared/link": "symlink:new"})
	f.RunIn(directory, 0, "sync")
	f.RunIn(directory, 0, "restore", ".")
	require.Empty(t, f.RunIn(directory, 0, "changes").Stdout)
	for name, permissions := range map[string]os.FileMode{"restored": 0o666, "new": 0o666, "deep/script": 0o777} {
		path := directory + "/shared/" + name
		require.NoError(t, os.WriteFile(path+".expected", nil, permissions))
		require.Equal(t, getAccessACL(t, path+".expected"), getAccessACL(t, path), name)
	}
}
