package faults

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// overwriteStoredText changes the first byte of text in the log files of a running node, once one of them has it.
func overwriteStoredText(t *testing.T, node *testcluster.Node, text string) {
	testcluster.WaitUntil(t, func() error {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "log", "*.log"))
		require.NoError(t, err)
		for _, path := range paths {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			if offset := bytes.Index(data, []byte(text)); offset >= 0 {
				file, err := os.OpenFile(path, os.O_WRONLY, 0)
				require.NoError(t, err)
				_, err = file.WriteAt([]byte{^text[0]}, int64(offset))
				require.NoError(t, err)
				return file.Close()
			}
		}
		return fmt.Errorf("the log files of %s lack %q", node.Name, text)
	})
}

func TestForcedRemovalReadsTheRemainingCopies(t *testing.T) {
	t.Parallel()
	const path = "damaged-path"
	c := testcluster.Start(t, "--spare-log-servers", "1")
	leaving, remaining := c.GetNode("logserver-3"), c.ListNodes(cluster.LogServer)[:2]
	killAndForceRemoval := func() (result testcluster.Result) {
		leaving.Kill()
		testcluster.WaitUntil(t, func() error {
			result = c.Invoke(testcluster.Invocation{Arguments: []string{"node", "remove", leaving.Name, "--force"}})
			if strings.Contains(result.Stderr, "it is running") {
				return fmt.Errorf("%s is not down yet", leaving.Name)
			}
			return nil
		})
		return result
	}
	require.Zero(t, c.Invoke(testcluster.Invocation{Arguments: []string{"put", path}, Stdin: "content"}).ExitCode)
	// After a restart, a healthy server holds every committed record.
	for _, node := range c.ListNodes(cluster.LogServer)[:cluster.ReplicaCount] {
		node.Stop()
		node.Start()
		c.WaitUntilHealthy()
	}
	leaving.Kill()
	for _, node := range remaining {
		overwriteStoredText(t, node, path)
	}
	result := killAndForceRemoval()
	require.Equal(t, 1, result.ExitCode, result.Stdout)
	require.Contains(t, result.Stderr, "no running log server can read record 1 of segment")
	require.Contains(t, result.Stderr, "--accept-data-loss")

	leaving.Start()
	c.WaitUntilHealthy()
	result = killAndForceRemoval()
	require.Equal(t, "removed logserver-3\n", result.Stdout, result.Stderr)
	require.Equal(t, "content", c.Run("cat", path))
}
