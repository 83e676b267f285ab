package saves

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestWriteCommands(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	for _, step := range []struct {
		arguments      []string
		exitCode       int
		expectedOutput string
	}{
		{[]string{"put", "a", "--mode", "executable"}, 0, "applied at position 1 (agent cli, sequence 1)"},
		{[]string{"put", "a", "--base-version", "0"}, 3, "a: version_mismatch, by agent cli at position 1"},
		{[]string{"put", "a", "--base-sequence", "1", "--json"}, 0, `{"agent":"cli","sequence":3,"status":"applied","position":3}`},
		{[]string{"put", "b", "--agent", "other", "-m", "text"}, 0, "(agent other, sequence 1)"},
		{[]string{"mv", "a", "b"}, 3, "b exists"},
		{[]string{"mv", "a", "b", "--force", "--base-version", "1"}, 3, "a: version_mismatch"},
		{[]string{"mv", "a", "b", "--force"}, 0, "applied"},
		{[]string{"rm", "a"}, 1, "not_found"},
		{[]string{"put", "c"}, 0, "applied"},
		{[]string{"rm", "c", "--force"}, 0, "applied"},
		{[]string{"outcome", "cli", "1"}, 0, "applied at position 1"},
		{[]string{"outcome", "cli", "2"}, 3, "conflict at position 2"},
		{[]string{"outcome", "cli", "99"}, 1, "not_found"},
		{[]string{"outcome", "cli", "x"}, 2, "SEQUENCE"},
		{[]string{"put", "a", "--mode", "socket"}, 2, "mode"},
		{[]string{"put", "../a"}, 1, "invalid_argument"},
	} {
		result := c.Invoke(testcluster.Invocation{Arguments: step.arguments, Stdin: "content"})
		require.Equal(t, step.exitCode, result.ExitCode, "%q: %+v", step.arguments, result)
		require.Contains(t, result.Stdout+result.Stderr, step.expectedOutput, step.arguments)
	}
	file, err := c.Dial().ReadFile(testcluster.NewContext(t), "b")
	require.NoError(t, err)
	require.Equal(t, client.ModeExecutable, file.Mode)
	require.Equal(t, "content", string(file.Content))

	// Commands that share the default agent fence each other, yet each saves once.
	var commands errgroup.Group
	for index := range 16 {
		arguments := []string{"put", fmt.Sprint("parallel/", index), "--base-version", "0"}
		command := testcluster.NewCommand(t, testcluster.Invocation{Arguments: arguments, Environment: c.GetEnvironment()})
		commands.Go(func() error {
			if output, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
			return nil
		})
	}
	require.NoError(t, commands.Wait())
}
