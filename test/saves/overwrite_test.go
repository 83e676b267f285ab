package saves

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestReplacingOrDeletingAFileNeedsABaseOrForce(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--sequencers", "1", "--indexers", "1")
	runCommand := func(expectedExitCode int, input string, arguments ...string) string {
		t.Helper()
		result := c.Invoke(testcluster.Invocation{Arguments: arguments, Stdin: input})
		require.Equal(t, expectedExitCode, result.ExitCode, "%q: %+v", arguments, result)
		return result.Stderr
	}
	runCommand(0, "first", "put", "a")
	runCommand(0, "other", "put", "a", "--base-version", "1", "--agent", "other")
	runCommand(0, "source", "put", "b")

	require.Contains(t, runCommand(3, "stale", "put", "a"), "--force")
	require.Contains(t, runCommand(3, "stale", "put", "a", "--wait", "durable"), "--force")
	require.Contains(t, runCommand(3, "", "mv", "b", "a", "--wait", "durable"), "--force")
	require.Contains(t, runCommand(2, "", "rm", "a"), "--force")
	runCommand(2, "stale", "put", "a", "--force", "--base-version", "1")
	require.Equal(t, "3\n", c.Run("head"), "a refused command appends nothing")
	require.Equal(t, "other", c.Run("cat", "a"))

	runCommand(0, "forced", "put", "a", "--force")
	require.Equal(t, "forced", c.Run("cat", "a"))
	runCommand(0, "new", "put", "c", "-f")
	runCommand(0, "", "rm", "a", "--force")
	runCommand(0, "", "rm", "b", "--base-version", "3")
	require.Equal(t, "c\n", c.Run("ls"))
}
