package testcluster

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/server/node"
)

func TestNodesExitWithAKilledTestBinary(t *testing.T) {
	const childVariable = "CUTLOG_TEST_KILLED_BINARY"
	if os.Getenv(childVariable) != "" {
		c := Start(t)
		c.Nodes[0].Kill()
		c.Nodes[0].Start()
		c.Nodes[1].Pause()
		for _, member := range c.Nodes {
			fmt.Println(member.DataDirectory)
		}
		require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGKILL))
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1", "GOTMPDIR="+t.TempDir())
	KillOnExit(child)
	output, err := child.Output()
	require.EqualError(t, err, "signal: killed", "%s", output)
	require.NotEmpty(t, output)
	for line := range strings.Lines(string(output)) {
		directory := strings.TrimSpace(line)
		require.DirExists(t, directory)
		WaitUntil(t, func() error {
			if pid := node.FindLockHolder(directory); pid != 0 {
				return fmt.Errorf("process %d still locks %s", pid, directory)
			}
			return nil
		})
	}
}
