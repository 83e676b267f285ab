package syncs

import (
	"bufio"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestCommandsObeyTheirFlagsAndSignals(t *testing.T) {
	f := startFixture(t)
	for range 9 {
		f.Run("put", "file", "--force")
	}
	t.Run("flag values", func(t *testing.T) {
		for line, expectedExitCode := range map[string]int{
			"put file --base-version 009": 0, "put new --base-version 0x0": 2, "put new --mode=": 2, "archive --mtime=": 2,
			"put new --mode file --mode executable": 2, "archive --mtime 1 --mtime 2": 2, "ls --depth 0 --depth 1": 2,
		} {
			result := f.Invoke(testcluster.Invocation{Arguments: strings.Fields(line)})
			assert.Equal(t, expectedExitCode, result.ExitCode, "%s: %s", line, result.Stderr)
		}
	})

	t.Run("a watch that a signal ends before its bound fails", func(t *testing.T) {
		for bound, expectedExitCode := range map[string]int{"--to 99": 1, "--limit 99": 1, "": 0} {
			command := testcluster.NewCommand(t,
				testcluster.Invocation{Arguments: strings.Fields("watch --from 1 " + bound), Environment: f.GetEnvironment()})
			output, err := command.StdoutPipe()
			require.NoError(t, err)
			require.NoError(t, command.Start())
			require.True(t, bufio.NewScanner(output).Scan())
			require.NoError(t, command.Process.Signal(syscall.SIGTERM))
			_ = command.Wait() // the exit code is checked
			assert.Equal(t, expectedExitCode, command.ProcessState.ExitCode(), bound)
		}
	})

	t.Run("a signal ends a put that reads its input", func(t *testing.T) {
		command := testcluster.NewCommand(t, testcluster.Invocation{Arguments: []string{"put", "input"}, Environment: f.GetEnvironment()})
		command.Stdin = nil
		input, err := command.StdinPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		_, err = input.Write(make([]byte, 4<<20)) // this exceeds the pipe's buffer, so the command has begun to read
		require.NoError(t, err)
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		require.EqualError(t, command.Wait(), "exit status 1")
	})

	t.Run("a signal ends a cat whose output is not read", func(t *testing.T) {
		f.SaveFiles("setup", tree{"large": strings.Repeat("x", 4<<20)})
		command := testcluster.NewCommand(t, testcluster.Invocation{Arguments: []string{"cat", "large"}, Environment: f.GetEnvironment()})
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		_, err = output.Read(make([]byte, 1))
		require.NoError(t, err)
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		require.EqualError(t, command.Wait(), "exit status 1")
		f.Run("rm", "large", "--force")
	})

	t.Run("a failed archive keeps the previous output", func(t *testing.T) {
		directory := t.TempDir()
		outputPath := filepath.Join(directory, "tree.tar")
		require.NoError(t, os.WriteFile(outputPath, []byte("old"), 0o600))
		original, err := os.Stat(outputPath)
		require.NoError(t, err)
		f.Run("archive", "-o", outputPath)
		f.SaveStored("broken", testcluster.NewStoredPut("undecodable", 0, []byte("declared"), content.Part{Data: []byte("differs!")}))
		require.Equal(t, 1, f.Invoke(testcluster.Invocation{Arguments: []string{"archive", "-o", outputPath}}).ExitCode)
		info, err := os.Stat(outputPath)
		require.NoError(t, err)
		require.EqualValues(t, 5*512, info.Size(), "a time header of two blocks, one member and the end marker")
		require.True(t, os.SameFile(original, info))
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Len(t, entries, 1)
	})
}

func TestVerifyEndsWithoutIndexers(t *testing.T) {
	f := startFixture(t)
	for _, indexer := range f.ListNodes(cluster.Indexer) {
		indexer.Kill()
	}
	require.Contains(t, f.RunIn("", 1, "verify", "--timeout", "1s").Stderr, "unavailable")
}
