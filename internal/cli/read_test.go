package cli_test

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestReadCommands(t *testing.T) {
	testcluster.MarkAsSmokeTest(t)
	cluster := testcluster.Start(t)
	ctx := testcluster.NewContext(t)
	agent, err := cluster.Dial().OpenAgent(ctx, "alice")
	require.NoError(t, err)
	saveChange := func(message string, operations ...client.Operation) {
		_, err := agent.Save(ctx, client.Change{Message: message, Files: operations})
		require.NoError(t, err)
	}
	require.Empty(t, cluster.Run("log"))
	saveChange("first", client.Put("src/a", []byte("one"), client.Base{}).WithMode(client.ModeExecutable),
		client.Put("src/link", []byte("a"), client.Base{}).WithMode(client.ModeSymlink), client.Put("two\nlines", []byte("\xff"), client.Base{}))
	saveChange("second", client.Put("src/a", []byte("two"), client.BaseVersion(1)))
	saveChange("clear \x1b[2J\n\nbody", client.Put("src/a", []byte("lost"), client.BaseVersion(1)))

	t.Run("output", func(t *testing.T) {
		timePattern := regexp.MustCompile(`\d{4}-\S+Z`)
		for _, step := range [][2]string{
			{"head", "3\n"}, {"cat src/a", "two"}, {"cat src/a --change 3", "lost"},
			{"tag first 1", "first 1\n"}, {"tag last", "last 3\n"}, {"tag -d last", ""}, {"tag --json", `{"name":"first","position":1}` + "\n"},
			{"cat src/a --at first", "one"}, {"head --at first", "1\n"},
			{"ls", "src/a\nsrc/link\n\"two\\nlines\"\n"}, {"ls --at 0", ""},
			{"ls src -l", "executable          2          3 src/a\nsymlink             1          1 src/link\n"},
			{"log --from 2 --to 2", "2 applied alice #2 TIME\n    second\n  put src/a\n"}, {"log --agent bob", ""},
			{"watch --from 2 --to 2", "2 applied alice #2 TIME\n    second\n  put src/a\n"},
			{"log -r -n 1 --path src/a", "3 conflict alice #3 TIME\n    \"clear \\x1b[2J\"\n    \n    body\n  put src/a\n" +
				"  conflict src/a: version_mismatch, by agent alice at position 2\n"},
		} {
			require.Equal(t, step[1], timePattern.ReplaceAllString(cluster.Run(strings.Fields(step[0])...), "TIME"), step[0])
		}
		require.Contains(t, cluster.Run("head", "--json"), `{"position":3,"history_hash":"`)
		require.Contains(t, cluster.Run("cat", "two\nlines", "--json"), `"content_base64":"/w=="`)
		require.Contains(t, cluster.Run("ls", "--json"), `{"path":"src/a","version":2,"mode":"executable","size":3,`)
		require.Equal(t, 3, strings.Count(cluster.Run("log", "--json"), "\n"))
	})

	t.Run("exit codes", func(t *testing.T) {
		for line, expected := range map[string]int{
			"cat absent": 1, "cat src/a --at 9 --timeout 0s": 1, "ls --at unknown": 1, "ls ../x": 1, "tag -d unknown": 1,
			"cat": 2, "cat src/a --at 1 --change 1": 2, "tag -d": 2, "head extra": 2, "head --timeout -1s": 2,
			"put a --timeout 0s": 2, "outcome alice 1 --timeout 0s": 2, "put a --mode submodule": 1,
			"revert --agent alice --since 9 --timeout 1s": 1,
		} {
			result := cluster.Invoke(testcluster.Invocation{Arguments: strings.Fields(line)})
			require.Equal(t, expected, result.ExitCode, line)
			require.Empty(t, result.Stdout, line)
		}
	})

	t.Run("an empty argument never means the head", func(t *testing.T) {
		for _, arguments := range [][]string{
			{"revert", ""}, {"revert", "--agent", "alice", "--since", ""}, {"revert", "--agent", "", "--since", "1"},
			{"revert", "2", "--agent", "", "--since", "1"}, {"show", ""}, {"diff", ""}, {"tag", "name", ""},
		} {
			require.Equal(t, 2, cluster.Invoke(testcluster.Invocation{Arguments: arguments}).ExitCode, "%q", arguments)
		}
	})

	t.Run("tar extracts an archive", func(t *testing.T) {
		directory := t.TempDir()
		archivePath := filepath.Join(directory, "src.tar")
		cluster.Run("archive", "src", "--at", "1", "-o", archivePath)
		output, err := exec.Command("tar", "-xf", archivePath, "-C", directory).CombinedOutput()
		require.NoError(t, err)
		require.Empty(t, output)
		data, err := os.ReadFile(filepath.Join(directory, "src/link"))
		require.NoError(t, err)
		require.Equal(t, "one", string(data))
		info, err := os.Stat(filepath.Join(directory, "src/a"))
		require.NoError(t, err)
		require.NotZero(t, info.Mode()&0o100)
	})

	t.Run("watch prints each change at once and stops on a signal", func(t *testing.T) {
		watch := testcluster.NewCommand(t,
			testcluster.Invocation{Arguments: []string{"watch", "--from", "3", "--json"}, Environment: cluster.GetEnvironment()})
		stdout, err := watch.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, watch.Start())
		lines := bufio.NewScanner(stdout)
		require.True(t, lines.Scan())
		saveChange("fourth", client.Delete("src/a", client.BaseVersion(2)))
		require.True(t, lines.Scan())
		require.Contains(t, lines.Text(), `"message":"fourth"`)
		require.NoError(t, watch.Process.Signal(os.Interrupt))
		require.NoError(t, watch.Wait())
	})
}
