package deploy

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestHostsRestoreWithTheSameClusterFile(t *testing.T) {
	t.Parallel()
	archiveDirectory := t.TempDir()
	getURL := func(number int) string { return fmt.Sprint("file://", archiveDirectory, "/", number) }
	d := startDeployment(t)
	d.run("put", "0", "hosts.txt")
	d.run("cluster", "set-archive", getURL(0))
	// The hosts first bootstrap at once, and then each after the previous one has started.
	for round, batchSize := range []int{len(d.hosts), 1} {
		position, expected := strings.TrimSpace(d.run("backup")), d.run("log", "--json")
		var positionFlags []string
		if round == 1 {
			d.run("put", "dropped", "hosts.txt")
			d.run("backup")
			positionFlags = []string{"--restore-position", position}
		}
		for _, host := range d.hosts {
			d.stopHost(host)
			require.NoError(t, os.RemoveAll(filepath.Join(d.directory, host)))
		}
		for hosts := range slices.Chunk(d.hosts, batchSize) {
			var commands []*exec.Cmd
			for _, host := range hosts {
				arguments := slices.Concat([]string{"cluster", "bootstrap", "--restore", getURL(round), "--archive", getURL(round + 1)},
					positionFlags, d.getHostFlags(host))
				command := testcluster.NewCommand(t, testcluster.Invocation{Arguments: arguments, Directory: d.directory})
				command.Stderr, commands = new(strings.Builder), append(commands, command)
				require.NoError(t, command.Start())
			}
			for index, host := range hosts {
				require.NoError(t, commands[index].Wait(), "%s", commands[index].Stderr)
				d.startHost(host)
			}
		}
		d.waitUntilHealthy()
		require.Equal(t, expected, d.run("log", "--json"))
		require.Equal(t, strings.Join(d.hosts, "\n"), d.run("cat", fmt.Sprint(round)))
		d.run("put", fmt.Sprint(round+1), "hosts.txt")
	}
}
