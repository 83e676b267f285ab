package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// replaceHostInOneCommand starts the new host once the command has written its credentials.
func (d *deployment) replaceHostInOneCommand(oldHost string) (newHost string) {
	newHost = testcluster.PickLoopbackHost()
	var output strings.Builder
	command := testcluster.NewCommand(d.t, testcluster.Invocation{
		Arguments: []string{"cluster", "replace-host", "config", oldHost, newHost}, Directory: d.directory, Environment: d.environment,
	})
	command.Stdout, command.Stderr = &output, &output
	require.NoError(d.t, command.Start())
	testcluster.WaitUntil(d.t, func() error {
		_, err := os.Stat(filepath.Join(d.directory, "config", "hosts", newHost, clusterfile.Name))
		return err
	})
	d.startHost(newHost)
	err := command.Wait()
	require.NoError(d.t, err, output.String())
	d.environment[0] = strings.ReplaceAll(d.environment[0], oldHost+":", newHost+":")
	return newHost
}

func (d *deployment) waitUntilNodesRun(host string) {
	for _, member := range d.loadFile().Nodes {
		testcluster.WaitUntil(d.t, func() error {
			if member.Host == host && node.FindLockHolder(filepath.Join(d.directory, host, member.Name)) == 0 {
				return fmt.Errorf("%s does not run", member.Name)
			}
			return nil
		})
	}
}

func listDuties(status cluster.Status, host string) (duties []string) {
	for _, node := range status.Nodes {
		if node.Host == host && !node.Spare {
			duties = append(duties, string(node.Role))
		}
	}
	return slices.Sorted(slices.Values(duties))
}

func TestEachHostIsReplacedByOneCommand(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	require.Zero(t, d.invoke("content", "put", "file").ExitCode)
	hosts := slices.Clone(d.hosts)
	originalFile := d.loadFile()
	for index := range len(d.hosts) + 1 {
		oldHost, isDead := hosts[index], index%2 == 0
		duties := listDuties(d.waitUntilHealthy(), oldHost)
		if isDead {
			d.stopHost(oldHost)
		}
		hosts = append(hosts, d.replaceHostInOneCommand(oldHost))
		if !isDead {
			d.stopHost(oldHost)
		}
		require.NoError(t, os.RemoveAll(filepath.Join(d.directory, oldHost)))
		status := d.waitUntilHealthy()
		require.Equal(t, duties, listDuties(status, hosts[len(hosts)-1]))
		require.False(t, slices.ContainsFunc(status.Nodes, func(node cluster.NodeStatus) bool { return node.Host == oldHost }))
	}
	require.Equal(t, "content", d.run("cat", "file"))
	d.hosts = hosts[len(hosts)-len(d.hosts):]
	for _, host := range d.hosts {
		file, err := clusterfile.Load(filepath.Join(d.directory, "config", "hosts", host, clusterfile.Name))
		require.NoError(t, err)
		require.Equal(t, d.loadFile(), file)
		require.ElementsMatch(t, d.hosts, file.GetView().ListHosts(file.GetView().ListVoters()))
	}

	// A host that has kept an earlier cluster file, none of whose nodes remain, loses its data.
	host := d.hosts[0]
	d.stopHost(host)
	require.NoError(t, originalFile.Save(filepath.Join(d.directory, "config", "hosts", host, clusterfile.Name)))
	d.startHost(host)
	d.waitUntilNodesRun(host)
	d.stopHost(host)
	require.NoError(t, os.RemoveAll(filepath.Join(d.directory, host)))
	d.startHost(host)
	d.waitUntilNodesRun(host)
	d.waitUntilHealthy()
	require.Contains(t, d.run("cluster", "replace-host", "config", hosts[0], hosts[3]), "has no nodes left")
	require.Equal(t, 1, d.invoke("", "cluster", "replace-host", "config", "unknown.example", "new.example").ExitCode)
}

func TestInterruptedReplacementOfAHostResumes(t *testing.T) {
	t.Parallel()
	d, newHost := startDeployment(t), testcluster.PickLoopbackHost()
	nodeCount := len(d.waitUntilHealthy().Nodes)
	result := d.invoke("", "cluster", "replace-host", "config", d.hosts[2], newHost, "--start-timeout", "1ms")
	require.Contains(t, result.Stderr, "Run this command again")
	d.startHost(newHost)
	d.run("cluster", "replace-host", "config", d.hosts[2], newHost)
	require.Len(t, d.waitUntilHealthy().Nodes, nodeCount)
}

func TestHostInServiceIsRefusedAsAReplacement(t *testing.T) {
	t.Parallel()
	d, newHost := startDeployment(t), testcluster.PickLoopbackHost()
	// A removed node of the old host is no evidence of an interrupted command.
	d.run("node", "add", "removed", "--role", "gateway", "--address", d.hosts[0]+":7700")
	d.removeNode("removed")
	before := d.waitUntilHealthy()
	result := d.invoke("", "cluster", "replace-host", "config", d.hosts[0], d.hosts[1], "--progress-timeout", "1s")
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, d.hosts[1]+" already runs")
	require.Len(t, d.waitUntilHealthy().Nodes, len(before.Nodes))

	// A successor that has taken over a duty does not prevent the command from resuming.
	d.invoke("", "cluster", "replace-host", "config", d.hosts[0], newHost, "--start-timeout", "1ms")
	d.startHost(newHost)
	d.waitUntilHealthy()
	index := slices.IndexFunc(before.Nodes, func(node cluster.NodeStatus) bool {
		return node.Host == d.hosts[0] && node.Role == cluster.LogServer
	})
	d.run("node", "remove", before.Nodes[index].Name)
	d.run("cluster", "replace-host", "config", d.hosts[0], newHost)
	require.Equal(t, listDuties(before, d.hosts[0]), listDuties(d.waitUntilHealthy(), newHost))
}
