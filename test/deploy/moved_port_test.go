package deploy

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestHostAndNodesAreAddedAfterAPortMove(t *testing.T) {
	t.Parallel()
	d, newHost := startDeployment(t), testcluster.PickLoopbackHost()
	paths, err := filepath.Glob(filepath.Join(d.directory, "config", "hosts", "*", clusterfile.Name))
	require.NoError(t, err)
	var original clusterfile.Node
	for _, path := range append(paths, filepath.Join(d.directory, "config", clusterfile.Name)) {
		file, err := clusterfile.Load(path)
		require.NoError(t, err)
		moved := &file.Nodes[len(file.Nodes)-1]
		original, moved.Address = *moved, moved.Host+":7450"
		require.NoError(t, file.Save(path))
	}
	for _, host := range d.hosts {
		d.stopHost(host)
		d.startHost(host)
	}
	d.waitUntilHealthy()
	d.run("cluster", "add-host", "config", newHost)
	d.startHost(newHost)
	d.run("node", "add", "gateway-3", "--role", "gateway", "--address", newHost+":7420")
	d.run("node", "add", "gateway-4", "--role", "gateway", "--address", original.Address)
	d.waitUntilHealthy()
}
