package testcluster

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/deploy/launcher"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/node"
)

// Node is one process of a Cluster.
type Node struct {
	launcher.NodeProcess
	cluster *Cluster
	// process is nil while the node is known to be stopped. On Linux, it never signals a process that has reused PID.
	process *os.Process
}

// StartAddedNode starts a node that `cutlog node add` has made a member.
func (c *Cluster) StartAddedNode(name string, role cluster.Role) *Node {
	c.t.Helper()
	directory := filepath.Join(c.Directory, name)
	command := slices.Clone(c.Nodes[0].Command)
	command[slices.Index(command, "--node")+1] = name
	command[slices.Index(command, "--data-dir")+1] = directory
	description := launcher.NodeProcess{Name: name, Role: role, DataDirectory: directory, Command: command, LogFile: directory + ".log"}
	added := &Node{NodeProcess: description, cluster: c}
	c.Nodes = append(c.Nodes, added)
	added.Start()
	return added
}

// sendSignal does not depend on the directory's lock, which a node releases while it restarts itself after a restore.
func (n *Node) sendSignal(signal syscall.Signal) {
	if n.process != nil {
		_ = n.process.Signal(signal) // it may have exited
	}
}

func (n *Node) waitForExit() {
	WaitUntil(n.cluster.t, func() error {
		if pid := node.FindLockHolder(n.DataDirectory); pid != 0 {
			return fmt.Errorf("%s is still running as process %d", n.Name, pid)
		}
		return nil
	})
	n.PID, n.process = 0, nil
}

// Kill ends the process with SIGKILL and waits for it.
func (n *Node) Kill() { n.endProcess(syscall.SIGKILL) }

// Stop ends the process gracefully and waits for it.
func (n *Node) Stop() { n.endProcess(syscall.SIGTERM) }

// endProcess waits until the process is reaped, because an exiting process
// releases its lock before its port.
func (n *Node) endProcess(signal syscall.Signal) {
	process := n.process
	n.sendSignal(signal)
	n.waitForExit()
	WaitUntil(n.cluster.t, func() error {
		if process != nil && process.Signal(syscall.Signal(0)) == nil {
			return fmt.Errorf("process %d of %s has not been reaped", process.Pid, n.Name)
		}
		return nil
	})
}

// Pause freezes the process.
func (n *Node) Pause() {
	n.sendSignal(syscall.SIGSTOP)
	// Threads stop asynchronously, and one could still serve the test's next request. Only Linux shows their states.
	WaitUntil(n.cluster.t, func() error {
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", n.PID))
		for _, path := range paths {
			if stat, _ := os.ReadFile(path); bytes.Contains(stat, []byte(") R ")) || bytes.Contains(stat, []byte(") S ")) {
				return fmt.Errorf("%s has a thread that has not stopped", n.Name)
			}
		}
		return err
	})
}

// Resume continues a paused process.
func (n *Node) Resume() { n.sendSignal(syscall.SIGCONT) }

// Start runs the node's command, and returns once the process has locked its directory or exited.
func (n *Node) Start() {
	t := n.cluster.t
	t.Helper()
	logFile := n.cluster.openLog(n.LogFile)
	defer logFile.Close()
	command := exec.Command(n.Command[0], n.Command[1:]...)
	KillOnExit(command)
	command.Stdout, command.Stderr = logFile, logFile
	require.NoError(t, command.Start())
	n.PID, n.process = command.Process.Pid, command.Process
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	WaitUntil(t, func() error {
		if len(exited) == 0 && node.FindLockHolder(n.DataDirectory) != n.PID {
			return fmt.Errorf("%s has not started", n.Name)
		}
		return nil
	})
}

// Wipe empties the data directory of a node that is not running.
func (n *Node) Wipe() { require.NoError(n.cluster.t, os.RemoveAll(n.DataDirectory)) }

// CopyDisk copies the data directory of a node that is not running, and returns the copy's path.
func (n *Node) CopyDisk() string {
	path := n.cluster.t.TempDir()
	require.NoError(n.cluster.t, os.CopyFS(path, os.DirFS(n.DataDirectory)))
	return path
}

// RestoreDisk replaces the data directory of a node that is not running with a result of CopyDisk.
func (n *Node) RestoreDisk(path string) {
	n.Wipe()
	require.NoError(n.cluster.t, os.CopyFS(n.DataDirectory, os.DirFS(path)))
}

// GetID returns the node's ID.
func (n *Node) GetID() cluster.NodeID {
	member, found := n.cluster.dialer.Views.Get().FindNodeByName(n.Name)
	require.True(n.cluster.t, found, "%s is not in the view", n.Name)
	return member.ID
}

// SetFlushLatency makes each later flush of the running node take at least latency.
func (n *Node) SetFlushLatency(latency time.Duration) {
	request := transport.Request{Method: http.MethodPut, Path: "/debug/flush-latency?value=" + latency.String()}
	response, err := n.cluster.dialer.Do(NewContext(n.cluster.t), n.GetID(), request)
	require.NoError(n.cluster.t, err)
	response.Body.Close()
}
