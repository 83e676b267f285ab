// Package mounts tests `cutlog mount`, on real clusters.
package mounts

import (
	"bufio"
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

type tree = campaigntest.Tree

const (
	exitConflict = campaigntest.ExitConflict
	absent       = campaigntest.Absent
)

// fixture lets this package add methods.
type fixture struct{ *campaigntest.Fixture }

// requireFUSE skips the test if the kernel refuses FUSE.
func requireFUSE(t *testing.T) {
	testcluster.FindProgram(t, "fusermount3")
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		t.Skip(err)
	}
	device.Close()
}

// startFixture also makes the test parallel, and saves files.
func startFixture(t *testing.T, files tree) *fixture {
	t.Parallel()
	f := startCluster(t)
	f.SaveFiles("setup", files)
	return f
}

func startCluster(t *testing.T) *fixture {
	requireFUSE(t)
	return newFixture(t, testcluster.StartWithoutArchive(t, "--sequencers", "1", "--indexers", "1"))
}

func newFixture(t *testing.T, cluster *testcluster.Cluster) *fixture {
	return &fixture{&campaigntest.Fixture{Cluster: cluster, T: t, Store: cluster.Dial()}}
}

// pauseCluster stops the nodes until resume is called.
func (f *fixture) pauseCluster() (resume func()) {
	for _, node := range f.Nodes {
		node.Pause()
	}
	resume = sync.OnceFunc(func() {
		for _, node := range f.Nodes {
			node.Resume()
		}
	})
	f.T.Cleanup(resume)
	return resume
}

// mountProcess is a `cutlog mount`. It is killed after testcluster.Timeout, which ends every access that hangs.
type mountProcess struct {
	*fixture
	directory string
	// prepareCommand, if set, adjusts the process before each start.
	prepareCommand func(*exec.Cmd)
	command        *exec.Cmd
	waitForExit    func() error
	// stderr may be read once the process has ended.
	stderr bytes.Buffer
}

// newMount returns a mount that is not started. The end of the test detaches it.
func (f *fixture) newMount(directory string) *mountProcess {
	// MNT_FORCE also ends the requests of a process that cannot be killed, because it waits for its own mount.
	detach := func() {
		if unix.Unmount(directory, unix.MNT_FORCE|unix.MNT_DETACH) != nil {
			_ = exec.Command("fusermount3", "-u", "-z", directory).Run() // it may not be mounted
		}
	}
	context.AfterFunc(testcluster.NewContext(f.T), detach)
	f.T.Cleanup(detach)
	return &mountProcess{fixture: f, directory: directory}
}

func (f *fixture) startMount(arguments ...string) *mountProcess {
	mounted := f.newMount(f.T.TempDir())
	mounted.start(arguments...)
	return mounted
}

// start returns the first line of the output.
func (m *mountProcess) start(arguments ...string) string {
	m.T.Helper()
	invocation := testcluster.Invocation{Arguments: append([]string{"mount", m.directory}, arguments...), Environment: m.GetEnvironment()}
	command := testcluster.NewCommand(m.T, invocation)
	if m.prepareCommand != nil {
		m.prepareCommand(command)
	}
	stdout, err := command.StdoutPipe()
	require.NoError(m.T, err)
	command.Stderr = &m.stderr
	require.NoError(m.T, command.Start())
	waitForExit := sync.OnceValue(command.Wait)
	m.command, m.waitForExit = command, waitForExit
	m.T.Cleanup(func() {
		_ = command.Process.Kill() // it may have ended
		_ = waitForExit()
		require.NotRegexp(m.T, "DATA RACE|panic", m.stderr.String())
	})
	line, err := bufio.NewReader(stdout).ReadString('\n')
	if err != nil {
		require.NoError(m.T, waitForExit(), "%s", &m.stderr)
	}
	require.True(m.T, strings.HasPrefix(line, "ready"), line)
	return line
}

// kill leaves a stale mount point.
func (m *mountProcess) kill() {
	require.NoError(m.T, m.command.Process.Kill())
	require.Error(m.T, m.waitForExit())
}

func (m *mountProcess) stop() {
	require.NoError(m.T, m.command.Process.Signal(syscall.SIGTERM))
	require.NoError(m.T, m.waitForExit(), "%s", &m.stderr)
}

func (m *mountProcess) getPath(path string) string { return filepath.Join(m.directory, path) }

func (m *mountProcess) readFile(path string) string {
	m.T.Helper()
	content, err := os.ReadFile(m.getPath(path))
	require.NoError(m.T, err)
	return string(content)
}

func (m *mountProcess) writeFile(path, content string) {
	m.T.Helper()
	gittest.WriteFile(m.T, m.directory, path, content)
}

func (m *mountProcess) readTree() tree { return gittest.ReadTree(m.T, m.directory) }

// runCommand runs the CLI in the mount, requires the exit code, and returns the standard output.
func (m *mountProcess) runCommand(expectedExitCode int, arguments ...string) string {
	m.T.Helper()
	return m.RunIn(m.directory, expectedExitCode, arguments...).Stdout
}

// newScriptCommand returns a shell in which `cutlog` is the command under test.
func (f *fixture) newScriptCommand(directory, script string) *exec.Cmd {
	command := testcluster.NewCommand(f.T, testcluster.Invocation{Directory: directory, Environment: f.GetEnvironment()})
	command.Path, command.Args = "/bin/sh", []string{"sh", "-ec", `cutlog() { "$0" "$@"; }; ` + script, command.Path}
	return command
}

func (m *mountProcess) runScript(script string) string {
	m.T.Helper()
	output, err := m.newScriptCommand(m.directory, script).CombinedOutput()
	require.NoError(m.T, err, "%s", output)
	return string(output)
}
