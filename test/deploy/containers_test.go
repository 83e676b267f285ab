package deploy

import (
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// invoke is run for a command that may fail.
func (d *deployment) invoke(standardInput string, arguments ...string) testcluster.Result {
	return testcluster.Invoke(d.t,
		testcluster.Invocation{Arguments: arguments, Directory: d.directory, Environment: d.environment, Stdin: standardInput})
}

// serveAndBootstrap runs only `serve` on the hosts, and then one bootstrap.
func (d *deployment) serveAndBootstrap(flags ...string) {
	for _, host := range d.hosts {
		d.startHost(host)
	}
	require.Contains(d.t, d.bootstrapRunningHost(d.hosts[0], flags...).Stdout, "bootstrapped the cluster")
	d.waitUntilHealthy()
}

func (d *deployment) bootstrapRunningHost(host string, flags ...string) testcluster.Result {
	testcluster.WaitUntil(d.t, func() error {
		if node.FindLockHolder(filepath.Join(d.directory, host)) == 0 {
			return errors.New("`cutlog serve` has not locked the data directory")
		}
		return nil
	})
	return d.invoke("", append(append([]string{"cluster", "bootstrap"}, d.getHostFlags(host)...), flags...)...)
}

func TestServeWaitsForOneBootstrapAndRefusesAnother(t *testing.T) {
	t.Parallel()
	d := planDeployment(t)
	d.serveAndBootstrap()
	require.Zero(t, d.bootstrapRunningHost(d.hosts[1]).ExitCode, "a script may repeat it on each host")
	require.Zero(t, d.invoke("content", "put", "file").ExitCode)
	require.Equal(t, 1, d.bootstrapRunningHost(d.hosts[1]).ExitCode)

	// Two emptied voters must copy the third's state, and not form a new history.
	for _, host := range d.hosts[1:] {
		d.stopHost(host)
		for _, member := range d.loadFile().Nodes {
			if member.Host == host && member.Role == "sequencer" {
				require.NoError(t, os.RemoveAll(filepath.Join(d.directory, host, member.Name)))
			}
		}
		d.startHost(host)
	}
	result := d.bootstrapRunningHost(d.hosts[1])
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "a cluster is bootstrapped once")
}

func TestBootstrapOfRunningNodesRestoresAnArchive(t *testing.T) {
	t.Parallel()
	source := "file://" + t.TempDir()
	original := planDeployment(t, "--archive", source)
	original.serveAndBootstrap()
	require.Zero(t, original.invoke("content", "put", "file").ExitCode)
	original.run("backup")
	for _, host := range original.hosts {
		original.stopHost(host)
	}
	restored := planDeployment(t)
	restored.serveAndBootstrap("--restore", source, "--archive", "file://"+t.TempDir())
	require.Equal(t, "content", restored.run("cat", "file"))
}

func TestCertificatesNameALoadBalancer(t *testing.T) {
	t.Parallel()
	d := planDeployment(t, "--tls-name", "cutlog.example", "--tls-name", "192.0.2.1")
	d.run("cluster", "add-host", "config", "added.example")
	for _, host := range append(d.hosts, "added.example") {
		directory := filepath.Join(d.directory, "config", "hosts", host)
		certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, auth.HostFile), filepath.Join(directory, auth.HostKeyFile))
		require.NoError(t, err)
		for _, name := range []string{host, "cutlog.example", "192.0.2.1"} {
			require.NoError(t, certificate.Leaf.VerifyHostname(name))
		}
		require.Error(t, certificate.Leaf.VerifyHostname("other.example"))
	}
	result := d.invoke("", "cluster", "init", "other", "--hosts-file", "hosts.txt", "--tls-name", "cutlog.example:443")
	require.Equal(t, 2, result.ExitCode, result.Stderr)
}

func TestDefaultPlanHasAnIndexerInEachOfThreeZones(t *testing.T) {
	t.Parallel()
	d := &deployment{t: t, directory: t.TempDir()}
	d.run("cluster", "init", "config", "--host", "a.example zone=1", "--host", "b.example zone=2", "--host", "c.example zone=3")
	view := d.loadFile().GetView()
	require.Len(t, view.Groups, 1)
	require.Len(t, view.ListZones(view.Groups[0].Members), 3)
}
