package resources

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/faulttest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// enterMountNamespace reports whether the test may mount file systems. If not, it has run the test in a child process that may.
func enterMountNamespace(t *testing.T) bool {
	testcluster.SkipUnlessSmokeTest(t)
	const variable = "TEST_IN_MOUNT_NAMESPACE"
	if os.Getenv(variable) != "" {
		return true
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), variable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWUSER, Unshareflags: syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	output, err := command.CombinedOutput()
	if _, hasExited := errors.AsType[*exec.ExitError](err); err != nil && !hasExited {
		t.Skipf("needs user and mount namespaces: %v", err)
	}
	require.NoError(t, err, "%s", output)
	return false
}

// restartOnFullDisk moves the directories of members to a file system without a free byte.
func restartOnFullDisk(t *testing.T, members ...*testcluster.Node) (freeSpace func()) {
	const diskBytes = 128 << 20
	mountPoint := t.TempDir()
	require.NoError(t, syscall.Mount("tmpfs", mountPoint, "tmpfs", 0, "size=128m"))
	t.Cleanup(func() {
		for _, member := range members {
			member.Kill()
		}
		require.NoError(t, syscall.Unmount(mountPoint, syscall.MNT_DETACH))
	})
	for _, member := range members {
		member.Kill()
		require.NoError(t, os.MkdirAll(member.DataDirectory, 0o700))
		oldDirectory := member.DataDirectory
		member.DataDirectory = filepath.Join(mountPoint, member.Name)
		member.Command[slices.Index(member.Command, "--data-dir")+1] = member.DataDirectory
		member.RestoreDisk(oldDirectory)
	}
	fillerPath := filepath.Join(mountPoint, "filler")
	require.ErrorIs(t, os.WriteFile(fillerPath, make([]byte, diskBytes+1), 0o600), syscall.ENOSPC)
	for _, member := range members {
		member.Start()
	}
	return func() { require.NoError(t, os.Remove(fillerPath)) }
}

func TestEveryRoleStartsOnAFullDisk(t *testing.T) {
	t.Parallel()
	if !enterMountNamespace(t) {
		return
	}
	c := testcluster.StartWithoutArchive(t)
	logServers := c.ListNodes(cluster.LogServer)
	require.NoError(t, createFile(t, c.Dial(), "indexed"))
	for _, member := range logServers {
		member.Stop()
		member.Start()
		c.WaitUntilHealthy()
	}
	require.NoError(t, createFile(t, c.Dial(), "unindexed"))

	gateway := c.GetNode("gateway-1")
	gateway.Kill()
	gateway.Wipe()
	freeSpace := restartOnFullDisk(t, append(logServers, gateway, c.GetNode("sequencer-1"), c.GetNode("indexer-1"))...)
	for _, name := range []string{"logserver-1", "logserver-2", "logserver-3", "sequencer-1", "indexer-1"} {
		faulttest.WaitForProblem(c, name+" (has a full disk|is not ready: .*disk is full)")
	}
	for _, name := range []string{"indexed", "unindexed"} {
		require.Equal(t, name, c.Run("cat", name))
	}
	freeSpace()
	require.NoError(t, createFile(t, c.Dial(), "later"))
	c.WaitUntilHealthy()

	logServers[0].Kill()
	logServers[0].Wipe()
	freeSpace = restartOnFullDisk(t, logServers[0])
	faulttest.WaitForProblem(c, "logserver-1 has a full disk")
	freeSpace()
	c.WaitUntilHealthy()
}
