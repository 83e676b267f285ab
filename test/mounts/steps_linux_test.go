package mounts

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/checkout/mountlock"
)

// stallingProxy forwards a client's connections to the gateway. From one write on, it forwards nothing until resume is called.
type stallingProxy struct {
	environment []string
	isStalled   chan struct{}
	resume      func()
}

func (f *fixture) startStallingProxy(stalledWriteIndex int64) *stallingProxy {
	listener, err := net.Listen("tcp", net.JoinHostPort(f.Host, "0"))
	require.NoError(f.T, err)
	isResumed := make(chan struct{})
	proxy := &stallingProxy{
		environment: append(f.GetEnvironment(), "CUTLOG_SERVER=http://"+listener.Addr().String(), "CUTLOG_TUNNEL=1", "CUTLOG_CACHE_BYTES=0"),
		isStalled:   make(chan struct{}), resume: sync.OnceFunc(func() { close(isResumed) }),
	}
	f.T.Cleanup(func() { proxy.resume(); listener.Close() })
	var writeCount atomic.Int64
	forward := func(source net.Conn) {
		defer source.Close()
		target, err := net.Dial("tcp", strings.TrimPrefix(f.Servers[0], "http://"))
		if err != nil {
			return
		}
		defer target.Close()
		go func() { _, _ = io.Copy(source, target); source.Close() }()
		for buffer := make([]byte, 1<<16); err == nil; {
			var count int
			if count, err = source.Read(buffer); err != nil {
				return
			}
			if index := writeCount.Add(1) - 1; index >= stalledWriteIndex {
				if index == stalledWriteIndex {
					close(proxy.isStalled)
				}
				<-isResumed
			}
			_, err = target.Write(buffer[:count])
		}
	}
	go func() {
		for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
			go forward(source)
		}
	}()
	return proxy
}

// startCommand returns a channel that receives the error of the process, with its output.
func startCommand(t *testing.T, command *exec.Cmd) <-chan error {
	var output strings.Builder
	command.Stdout, command.Stderr = &output, &output
	require.NoError(t, command.Start())
	exit := make(chan error, 1)
	go func() {
		err := command.Wait()
		if err != nil {
			err = fmt.Errorf("%w: %s", err, &output)
		}
		exit <- err
	}()
	return exit
}

func (m *mountProcess) startCutlog(environment []string, arguments ...string) <-chan error {
	invocation := testcluster.Invocation{Arguments: arguments, Directory: m.directory, Environment: environment}
	return startCommand(m.T, testcluster.NewCommand(m.T, invocation))
}

// The cluster stops answering each request of a command in turn. Programs then read, create, rename and edit files.
func TestProgramsWorkWhileACommandWaitsForTheCluster(t *testing.T) {
	t.Parallel()
	for name, arguments := range map[string][]string{
		"sync": {"sync"}, "rebase": {"save", "--rebase", "--assert", "lazy"}, "restore": {"restore", "d/merged", "lazy/file"},
	} {
		t.Run(name, func(t *testing.T) {
			const slotCount = 600
			f := startFixture(t, tree{"d/merged": formatSlots("free", slotCount), "d/moved0": fiveLines, "lazy/file": "1"})
			mounted := f.startMount()
			for index := 0; ; index++ {
				mounted.runScript(fmt.Sprintf(`sed -i 's/^free %d$/done %[1]d/' d/merged; echo %d >>d/moved%[2]d`, 3*index, index))
				f.SaveFiles("other", tree{
					"d/merged":                     fillSlot(f.Run("cat", "d/merged"), 3*index+1),
					fmt.Sprint("d/moved", index):   absent,
					fmt.Sprint("d/moved", index+1): f.Run("cat", fmt.Sprint("d/moved", index)),
				})
				proxy := f.startStallingProxy(int64(index))
				exit := mounted.startCutlog(proxy.environment, append(arguments, "--timeout", "10m")...)
				select {
				case err := <-exit:
					require.NoError(t, err)
					require.Greater(t, index, 2)
					return
				case <-proxy.isStalled:
				}
				mounted.runScript(fmt.Sprintf(`ls d; cat lazy/file; touch d/new; rm d/new; sed -i 's/^free %d$/done %[1]d/' d/merged`, 3*index+2))
				proxy.resume()
				require.NoError(t, <-exit)
				mounted.runCommand(0, "sync")
				mounted.runCommand(0, "save")
				if name != "restore" {
					require.True(t, strings.HasPrefix(f.Run("cat", "d/merged"), formatSlots("done", 3*index+3)))
				}
			}
		})
	}
}

func TestProgramsWorkWhileAClaimWaitsForTheCluster(t *testing.T) {
	f := startFixture(t, tree{"edited/file": "1\n", "lazy/file": "1\n"})
	mounted := f.newMount(t.TempDir())
	mounted.start("--timeout", "10m")
	mounted.runScript("echo 2 >>edited/file; ls lazy")
	resume := f.pauseCluster()
	claim := f.newScriptCommand(mounted.directory, "echo 2 >>lazy/file")
	exit := startCommand(t, claim)
	waitUntilBlocked(t, claim)
	require.Equal(t, "modified edited/file\n", mounted.runScript("sed -i s/2/3/ edited/file; cutlog changes"))
	resume()
	require.NoError(t, <-exit)
	require.Equal(t, "1\n2\n", mounted.readFile("lazy/file"))
}

// waitUntilBlocked waits until a shell that runs only builtins sleeps, which it does in a request to the mount.
func waitUntilBlocked(t *testing.T, command *exec.Cmd) {
	sleepingCount := 0
	testcluster.WaitUntil(t, func() error {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", command.Process.Pid))
		require.NoError(t, err)
		require.NotContains(t, string(status), "zombie")
		if sleepingCount++; !strings.Contains(string(status), "sleep") {
			sleepingCount = 0
		}
		if sleepingCount < 3 {
			return fmt.Errorf("the process has slept at %d checks, expected 3", sleepingCount)
		}
		return nil
	})
}

func TestReadsAndChangesWaitForAStepUnlessKilled(t *testing.T) {
	mounted := startFixture(t, tree{"d/file": "1\n", "e/file": "1\n"}).startMount()
	mounted.readTree()
	lock, err := mountlock.Acquire(mounted.directory, mountlock.WriteLockPath)
	require.NoError(t, err)
	defer func() { require.NoError(t, lock.Release()) }()
	require.NoError(t, lock.SetAccess(mountlock.AccessTree))
	var exits []<-chan error
	for _, script := range []string{"exec <d/file", "exec >e/new"} {
		for _, isKilled := range []bool{true, false} {
			command := mounted.newScriptCommand(mounted.directory, script)
			exit := startCommand(t, command)
			if waitUntilBlocked(t, command); isKilled {
				require.NoError(t, command.Process.Kill())
				require.ErrorContains(t, <-exit, "killed")
			} else {
				exits = append(exits, exit)
			}
		}
	}
	require.Empty(t, exits[0])
	require.Empty(t, exits[1])
	require.NoError(t, lock.SetAccess(mountlock.AccessNone))
	require.NoError(t, <-exits[0])
	require.NoError(t, <-exits[1])
}

func TestWriteThatBeganBeforeASyncIsMerged(t *testing.T) {
	t.Parallel()
	// Each script reads the file, and writes it after a line from its standard input.
	for name, write := range map[string]string{
		"rename":     `echo "$content" >new; mv new file`,
		"truncation": `echo "$content" >file`,
		"creation":   `rm file; echo "$content" >file`,
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, tree{"file": fiveLines})
			mounted := f.startMount()
			for round, stored := range []string{"1\n2\n3\n4\nlazy\n", "edit\n2\n3\n4\nlocal\n"} {
				editor := f.newScriptCommand(mounted.directory,
					fmt.Sprintf(`exec 3<file; content=$(sed '1s/.*/edit%s/' <&3); echo read; read line; %s`, strings.Repeat("ed", round), write))
				stdin, stdout := startInteractively(t, editor)
				_, err := stdout.ReadString('\n')
				require.NoError(t, err)
				f.SaveFiles("other", tree{"file": stored})
				mounted.runCommand(0, "sync")
				fmt.Fprintln(stdin)
				require.NoError(t, editor.Wait())
				mounted.runCommand(exitConflict, "save")
				mounted.runCommand(0, "save", "--rebase")
			}
			require.Equal(t, "edited\n2\n3\n4\nlocal\n", f.Run("cat", "file"))

			// A write after the sync that follows a read before it replaces the file, as in a checkout.
			f.SaveFiles("other", tree{"file": "other\n"})
			mounted.runScript("cat file; cutlog changes; cutlog sync; content=own; " + write + "; cutlog save")
			require.Equal(t, "own\n", f.Run("cat", "file"))
		})
	}
}

// The write arrives while a save of the synced content waits for each of its requests in turn.
func TestSaveKeepsTheBaseOfAWriteThatBeganBeforeASync(t *testing.T) {
	f := startFixture(t, tree{"file": formatSlots("free", 300), "asserted": "1"})
	mounted := f.startMount()
	for index, isStalled := 0, true; isStalled; index++ {
		editor := f.newScriptCommand(mounted.directory, fmt.Sprintf(`sed -i 's/^free %d$/done %[1]d/' file
			exec 3<file; content=$(sed 's/^free %d$/done %[2]d/' <&3); echo read; read line; echo "$content" >file`, 3*index, 3*index+1))
		stdin, stdout := startInteractively(t, editor)
		_, err := stdout.ReadString('\n')
		require.NoError(t, err)
		f.SaveFiles("other", tree{"file": fillSlot(f.Run("cat", "file"), 3*index+2)})
		mounted.runCommand(0, "sync")
		proxy := f.startStallingProxy(int64(index))
		exit := mounted.startCutlog(proxy.environment, "save", "--assert", "asserted", "--timeout", "10m")
		select {
		case err := <-exit:
			require.NoError(t, err)
			isStalled = false
		case <-proxy.isStalled:
		}
		fmt.Fprintln(stdin)
		require.NoError(t, editor.Wait())
		if proxy.resume(); isStalled {
			if err := <-exit; err != nil {
				require.ErrorContains(t, err, "version_mismatch")
			}
		}
		mounted.runCommand(0, "save", "--rebase")
		require.True(t, strings.HasPrefix(f.Run("cat", "file"), formatSlots("done", 3*index+3)), "request %d", index)
	}
}

func startInteractively(t *testing.T, command *exec.Cmd) (io.Writer, *bufio.Reader) {
	command.Stdin = nil
	stdin, err := command.StdinPipe()
	require.NoError(t, err)
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	return stdin, bufio.NewReader(stdout)
}

func TestCommandThatOutlivesItsMountChangesNothing(t *testing.T) {
	f := startFixture(t, tree{"file": fiveLines, "read": "1"})
	mounted := f.startMount()
	f.SaveFiles("other", tree{"file": fiveLines + "other\n", "read": "2"})
	proxy := f.startStallingProxy(0)
	exit := mounted.startCutlog(proxy.environment, "sync", "--timeout", "10m")
	<-proxy.isStalled
	mounted.readFile("read")
	mounted.kill()
	mounted.start()
	proxy.resume()
	require.ErrorContains(t, <-exit, "the mount has ended")
	mounted.writeFile("new", "1")
	require.Contains(t, f.RunIn(mounted.directory, exitConflict, "save", "--assert-read").Stderr, "conflict: read:")
	mounted.runScript("sed -i s/1/own/ file; cutlog save --rebase")
	require.Equal(t, "own\n2\n3\n4\n5\nother\n", f.Run("cat", "file"))
}

func TestHangupUnmounts(t *testing.T) {
	mounted := startFixture(t, tree{"file": "1"}).startMount()
	if err := exec.Command("sh", "-c", "kill -HUP $$").Run(); err == nil {
		t.Skip("the test has inherited an ignored SIGHUP")
	}
	require.NoError(t, mounted.command.Process.Signal(syscall.SIGHUP))
	require.NoError(t, mounted.waitForExit())
	require.DirExists(t, mounted.getPath(mountlock.BackingPath))
}
