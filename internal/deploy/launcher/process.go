// Package launcher runs nodes as child processes: a whole loopback cluster, or one host's share.
package launcher

import (
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// ExitRemoved is the exit code of a node that is no longer a member.
const ExitRemoved = 4

const (
	stopTimeout = 10 * time.Second
	// childVariable tells a node that its standard input is a pipe from its launcher.
	childVariable = "CUTLOG_LAUNCHED"
)

// NodeOptions are what all of a launcher's nodes have in common.
type NodeOptions struct {
	ClusterFile string
	// DataDirectory holds one directory for each node, named after it.
	DataDirectory string
	// Arguments are further flags of `cutlog serve`.
	Arguments []string
}

func (o NodeOptions) getNodeDirectory(name string) string {
	return filepath.Join(o.DataDirectory, name)
}

func (o NodeOptions) buildCommand(name string) ([]string, error) {
	executable, err := os.Executable()
	command := []string{executable, "serve", "--cluster", o.ClusterFile, "--node", name, "--data-dir", o.getNodeDirectory(name)}
	return append(command, o.Arguments...), err
}

// startChild starts a node that stops when ctx ends or this process dies.
func startChild(ctx context.Context, command []string, output io.Writer) (*exec.Cmd, error) {
	child := exec.CommandContext(ctx, command[0], command[1:]...)
	child.Env = append(os.Environ(), childVariable+"=1")
	child.Stdout, child.Stderr = output, output
	// Its own process group keeps the terminal's Ctrl-C from racing with the launcher's stop.
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	child.Cancel = func() error { return terminateProcess(child.Process) }
	child.WaitDelay = stopTimeout
	if _, err := child.StdinPipe(); err != nil {
		return nil, err
	}
	return child, startWithTimerSlack(child)
}

// terminateProcess also resumes the process, which cannot handle SIGTERM while it is paused.
func terminateProcess(process *os.Process) error {
	if err := process.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	return process.Signal(syscall.SIGCONT)
}

// WatchLauncher returns a context that also ends when the launcher that started
// this process dies, so that a killed launcher leaves no node behind.
func WatchLauncher(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if os.Getenv(childVariable) != "" {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin) // any end of the pipe means the same
			cancel()
		}()
	}
	return ctx, cancel
}
