package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// startNewHistory empties every data directory except keptDirectory.
func (d *deployment) startNewHistory(keptDirectory string) {
	for _, host := range d.hosts {
		d.stopHost(host)
	}
	for _, host := range d.hosts {
		paths, err := filepath.Glob(filepath.Join(d.directory, host, "*"))
		require.NoError(d.t, err)
		for _, path := range paths {
			if path != keptDirectory {
				require.NoError(d.t, os.RemoveAll(path))
			}
		}
		d.run(append([]string{"cluster", "bootstrap"}, d.getHostFlags(host)...)...)
		d.startHost(host)
	}
}

func (d *deployment) removeNode(name string) {
	testcluster.WaitUntil(d.t, func() error {
		result := d.invokeCommand("node", "remove", name, "--progress-timeout", testcluster.Timeout.String())
		if result.ExitCode != 0 {
			return fmt.Errorf("remove %s: %s", name, result.Stderr)
		}
		return nil
	})
}

func (d *deployment) invokeCommand(arguments ...string) testcluster.Result {
	return testcluster.Invoke(d.t, testcluster.Invocation{Arguments: arguments, Directory: d.directory, Environment: d.environment})
}

func TestNewHistoryFormsAfterAHostWasReplaced(t *testing.T) {
	t.Parallel()
	d, newHost := startDeployment(t), testcluster.PickLoopbackHost()
	d.run("cluster", "add-host", "config", newHost)
	d.startHost(newHost)
	nodes, oldHost := d.waitUntilHealthy().Nodes, d.hosts[2]
	for index, member := range nodes {
		if member.Host == oldHost {
			d.run("node", "add", "new-"+member.Name, "--role", string(member.Role), "--address", fmt.Sprint(newHost, ":", 7420+index))
			d.waitUntilHealthy()
			d.removeNode(member.Name)
		}
	}
	d.stopHost(oldHost)
	d.hosts[2] = newHost
	for _, host := range d.hosts {
		testcluster.WaitUntil(t, func() error {
			paths, _ := filepath.Glob(filepath.Join(d.directory, "config", "hosts", host, "membership-*.toml"))
			for _, path := range paths {
				file, err := clusterfile.Load(path)
				if err == nil && !slices.ContainsFunc(file.Nodes, func(member clusterfile.Node) bool { return member.Host == oldHost }) {
					return nil
				}
			}
			return fmt.Errorf("%s has not recorded the removal of %s", host, oldHost)
		})
	}
	for range 2 {
		d.startNewHistory("")
		require.Len(t, d.waitUntilHealthy().Nodes, len(nodes))
		d.run("put", "file")
	}
}

func TestRemovedNodesDirectoryDoesNotKeepItsHostInTheOldHistory(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	removed := d.waitUntilHealthy().Nodes[0]
	directory := filepath.Join(d.directory, removed.Host, removed.Name)
	d.removeNode(removed.Name)
	testcluster.WaitUntil(t, func() error {
		if pid := node.FindLockHolder(directory); pid != 0 {
			return fmt.Errorf("%s still runs as process %d", removed.Name, pid)
		}
		return nil
	})
	d.startNewHistory(directory)
	waitForStatusText := func(pattern string) {
		testcluster.WaitUntil(t, func() error {
			if result := d.invokeCommand("status"); !regexp.MustCompile(pattern).MatchString(result.Stdout) {
				return fmt.Errorf("status returned %+v, expected %q", result, pattern)
			}
			return nil
		})
	}
	waitForStatusText(removed.Name + " is down: .* empty that directory")
	d.run("node", "add", "added", "--role", "gateway", "--address", removed.Host+":7700")
	waitForStatusText(`added +gateway +\S+ +yes`)

	d.stopHost(removed.Host)
	require.NoError(t, os.RemoveAll(directory))
	d.startHost(removed.Host)
	d.waitUntilHealthy()
}
