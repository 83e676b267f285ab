// Package deploy tests installation and the procedures of docs/operations.md.
package deploy

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/bench/loadgen"
	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// deployment is a cluster whose hosts are loopback addresses.
type deployment struct {
	t           *testing.T
	directory   string
	hosts       []string
	environment []string
	supervisors map[string]*exec.Cmd
}

func (d *deployment) run(arguments ...string) string {
	result := testcluster.Invoke(d.t, testcluster.Invocation{Arguments: arguments, Directory: d.directory, Environment: d.environment})
	require.Zero(d.t, result.ExitCode, "%q: %s", arguments, result.Stderr)
	return result.Stdout
}

func (d *deployment) loadFile() *clusterfile.File {
	file, err := clusterfile.Load(filepath.Join(d.directory, "config", clusterfile.Name))
	require.NoError(d.t, err)
	return file
}

func (d *deployment) getHostFlags(host string) []string {
	return []string{"--cluster", filepath.Join("config", "hosts", host, clusterfile.Name), "--data-dir", host}
}

func (d *deployment) startHost(host string) {
	command := exec.Command(testcluster.GetBinary(d.t), append([]string{"serve"}, d.getHostFlags(host)...)...)
	testcluster.KillOnExit(command)
	command.Dir = d.directory
	require.NoError(d.t, command.Start())
	d.supervisors[host] = command
}

func (d *deployment) stopHost(host string) {
	require.NoError(d.t, d.supervisors[host].Process.Signal(syscall.SIGTERM))
	require.NoError(d.t, d.supervisors[host].Wait())
	delete(d.supervisors, host)
}

func (d *deployment) waitUntilHealthy() (status cluster.Status) {
	testcluster.WaitUntil(d.t, func() error {
		result := testcluster.Invoke(d.t,
			testcluster.Invocation{Arguments: []string{"status", "--json"}, Directory: d.directory, Environment: d.environment})
		if json.Unmarshal([]byte(result.Stdout), &status) != nil || len(status.Problems) > 0 {
			return fmt.Errorf("status: %s%s", result.Stdout, result.Stderr)
		}
		return nil
	})
	return status
}

// planDeployment starts no host. initFlags are further flags of `cluster init`.
func planDeployment(t *testing.T, initFlags ...string) *deployment {
	testcluster.SkipUnlessSmokeTest(t)
	d := &deployment{t: t, directory: t.TempDir(), supervisors: map[string]*exec.Cmd{}}
	d.hosts = []string{testcluster.PickLoopbackHost(), testcluster.PickLoopbackHost(), testcluster.PickLoopbackHost()}
	require.NoError(t, os.WriteFile(filepath.Join(d.directory, "hosts.txt"), []byte(strings.Join(d.hosts, "\n")), 0o600))
	d.run(append([]string{"cluster", "init", "config", "--hosts-file", "hosts.txt", "--log-servers", "6"}, initFlags...)...)
	token := strings.TrimSpace(d.run("token", "create", "--role", "admin", "--cluster-dir", "config"))
	d.environment = []string{
		"CUTLOG_SERVER=" + strings.Join(d.loadFile().ListGatewayURLs(), ","), "CUTLOG_CA_FILE=config/ca.pem", "CUTLOG_TOKEN=" + token,
	}
	t.Cleanup(func() {
		for host := range d.supervisors {
			d.stopHost(host)
		}
	})
	return d
}

func startDeployment(t *testing.T) *deployment {
	d := planDeployment(t)
	for _, host := range d.hosts {
		d.run(append([]string{"cluster", "bootstrap"}, d.getHostFlags(host)...)...)
		d.startHost(host)
	}
	d.waitUntilHealthy()
	return d
}

func TestRollingRestartUnderLoadLosesAndRefusesNothing(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	var benches []*exec.Cmd
	for _, name := range []string{"go", "http"} {
		bench := testcluster.NewCommand(t, testcluster.Invocation{Directory: d.directory, Environment: d.environment, Arguments: []string{
			"bench", "--interface", name, "--prefix", name, "--agents", "20", "--rate", "100", "--files",
			"500", "--file-size", "300", "--duration", "20s", "--drain-timeout", testcluster.Timeout.String(), "--json",
		}})
		bench.Stdout, bench.Stderr = new(bytes.Buffer), new(bytes.Buffer)
		require.NoError(t, bench.Start())
		benches = append(benches, bench)
	}
	testcluster.WaitUntil(t, func() error {
		if position := d.waitUntilHealthy().Position; position < 200 {
			return fmt.Errorf("the load has only reached position %d", position)
		}
		return nil
	})
	for _, host := range d.hosts {
		d.stopHost(host)
		d.startHost(host)
		d.waitUntilHealthy()
	}
	for _, bench := range benches {
		require.NoError(t, bench.Wait(), "%s", bench.Stderr)
		var report loadgen.Report
		require.NoError(t, json.Unmarshal(bench.Stdout.(*bytes.Buffer).Bytes(), &report))
		require.True(t, report.Verified)
		require.Equal(t, report.Offered, report.Applied+report.Conflicts, "%q: %s", bench.Args, report.FirstError)
		require.Positive(t, report.Applied)
		// A slow machine lengthens the drain, but only a stall leaves an agent without any outcome.
		require.Less(t, report.Agents.MaxStarvation, 30_000.0, "%q: milliseconds without an outcome", bench.Args)
	}
}

func TestSupervisorRestartsDeadNodesAndStartsAddedOnes(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	faultyNode := d.waitUntilHealthy().Nodes[0]
	faultyDirectory := filepath.Join(d.directory, faultyNode.Host, faultyNode.Name)
	oldPID := node.FindLockHolder(faultyDirectory)
	require.NotZero(t, oldPID)
	require.NoError(t, syscall.Kill(oldPID, syscall.SIGKILL))
	testcluster.WaitUntil(t, func() error {
		if pid := node.FindLockHolder(faultyDirectory); pid == 0 || pid == oldPID {
			return fmt.Errorf("%s has not been restarted", faultyNode.Name)
		}
		return nil
	})

	newHost := testcluster.PickLoopbackHost()
	d.run("cluster", "add-host", "config", newHost)
	d.startHost(newHost)
	d.run("node", "add", "indexer-3", "--role", "indexer", "--address", newHost+":7420", "--host", newHost)
	status := d.waitUntilHealthy()
	require.Equal(t, "indexer-3", status.Nodes[len(status.Nodes)-1].Name)
	require.True(t, status.Nodes[len(status.Nodes)-1].Healthy)

	result := testcluster.Invoke(t,
		testcluster.Invocation{Arguments: append([]string{"cluster", "bootstrap"}, d.getHostFlags(d.hosts[0])...), Directory: d.directory})
	require.Contains(t, result.Stderr, "a cluster is bootstrapped once")
}

func TestAlertRulesNameOnlyExportedMetrics(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	dialer := c.Connect("")
	var exported bytes.Buffer
	for _, member := range c.Nodes {
		response, err := dialer.Do(t.Context(), member.GetID(), transport.Request{Method: http.MethodGet, Path: "/metrics"})
		require.NoError(t, err)
		_, err = exported.ReadFrom(response.Body)
		require.NoError(t, err)
		response.Body.Close()
	}
	require.NotRegexp(t, `[{,](agent|path)=`, exported.String())
	for _, path := range []string{"deploy/alerts.yml", "docs/metrics.md"} {
		text, err := os.ReadFile(filepath.Join(testcluster.GetModuleRoot(), path))
		require.NoError(t, err)
		names := regexp.MustCompile(`\bcutlog_\w+`).FindAllString(string(text), -1)
		require.NotEmpty(t, names)
		for _, name := range names {
			require.Regexp(t, `(?m)^(# TYPE )?`+name+`[ {]`, exported.String(), "%s names a metric that no node exports", path)
		}
	}
}
