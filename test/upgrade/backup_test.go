package upgrade

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

const (
	backupManifestFile = "backup.json"
	configDirectory    = "config"
	// lockPort is below the ports of the nodes.
	lockPort = ":7419"
)

// backupManifest describes a host-by-host backup, whose archive has one directory for each host and their credentials.
type backupManifest struct {
	Hosts                    []string
	HistoryID                string
	ValidToken, RevokedToken string
	// Outputs maps read commands, at the last position before the first host stopped, to their output.
	Outputs map[string]string
}

// deployment is a cluster with TLS on several loopback hosts.
type deployment struct {
	*workspace
	adminToken  string
	supervisors map[string]*exec.Cmd
}

func newDeployment(w *workspace, hosts []string) *deployment {
	token, err := os.ReadFile(filepath.Join(w.directory, configDirectory, "admin.token"))
	require.NoError(w.t, err)
	d := &deployment{workspace: w, adminToken: strings.TrimSpace(string(token)), supervisors: map[string]*exec.Cmd{}}
	w.environment = append(w.environment, "CUTLOG_CA_FILE="+configDirectory+"/ca.pem", "CUTLOG_TOKEN="+d.adminToken,
		"CUTLOG_SERVER=https://"+strings.Join(hosts, ":7420,https://")+":7420")
	w.t.Cleanup(d.stopHosts)
	return d
}

func formatHostCommand(host string, command ...string) []string {
	return append(command, "--cluster", filepath.Join(configDirectory, "hosts", host, "cluster.toml"), "--data-dir", host)
}

func (d *deployment) startHost(host string) {
	command := exec.Command(d.binary, formatHostCommand(host, "serve")...)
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

func (d *deployment) stopHosts() {
	for host := range d.supervisors {
		d.stopHost(host)
	}
}

func (d *deployment) waitUntilHealthy() {
	testcluster.WaitUntil(d.t, func() error {
		result := d.invoke("", "", "status", "--json")
		var status cluster.Status
		if json.Unmarshal([]byte(result.Stdout), &status) != nil || len(testcluster.ListProblems(&status)) > 0 {
			return fmt.Errorf("status: %s%s", result.Stdout, result.Stderr)
		}
		return nil
	})
}

func (d *deployment) getHistoryID(host string) string {
	dialer, err := transport.Connect(testcluster.NewContext(d.t), transport.ClientConfig{
		Servers: []string{"https://" + host + ":7420"}, Token: d.adminToken, CAFile: filepath.Join(d.directory, configDirectory, "ca.pem"),
	})
	require.NoError(d.t, err)
	defer dialer.Close()
	return dialer.Views.Get().HistoryID
}

func (d *deployment) invokeWithToken(token string, arguments ...string) testcluster.Result {
	return testcluster.Invoke(d.t, testcluster.Invocation{
		Binary: d.binary, Arguments: arguments, Directory: d.directory, Environment: append(d.environment, "CUTLOG_TOKEN="+token),
	})
}

// TestRecordBackup stops and copies one host at a time. Agents save meanwhile, so the copies end at different positions.
func TestRecordBackup(t *testing.T) {
	backup, r := newRecorder(t), newRecorder(t)
	manifest := backupManifest{Outputs: map[string]string{}}
	arguments := []string{"cluster", "init", configDirectory, "--log-servers", "6", "--gateways", "3"}
	for range 3 {
		host := testcluster.PickLoopbackHost()
		manifest.Hosts, arguments = append(manifest.Hosts, host), append(arguments, "--host", host)
	}
	r.run(arguments...)
	d := newDeployment(r.workspace, manifest.Hosts)
	for _, host := range manifest.Hosts {
		d.run(formatHostCommand(host, "cluster", "bootstrap")...)
		d.startHost(host)
	}
	d.waitUntilHealthy()
	manifest.HistoryID = d.getHistoryID(manifest.Hosts[0])
	manifest.ValidToken = strings.TrimSpace(d.run("token", "create", "--role", "reader"))
	manifest.RevokedToken = strings.TrimSpace(d.run("token", "create", "--role", "reader"))
	d.run("token", "revoke", strings.Split(manifest.RevokedToken, ":")[1])
	saveCount := 0
	saveFiles := func(count int) {
		for range count {
			saveCount++
			r.putFile(fmt.Sprint("agent-", saveCount%4), fmt.Sprint("file-", saveCount%3), fmt.Sprintln("save", saveCount))
		}
	}
	saveFiles(12)
	require.Equal(t, conflictExitCode, d.invoke("", "stale", "put", "file-0", "--agent", "loser", "--base-version", "3").ExitCode)
	d.run("tag", "backup")
	for _, command := range []string{"head", "cat file-0", "cat file-1", "cat file-2", "ls"} {
		manifest.Outputs[command+" --at backup"] = d.run(strings.Fields(command + " --at backup")...)
	}
	for _, host := range manifest.Hosts {
		d.stopHost(host)
		require.NoError(t, os.CopyFS(filepath.Join(backup.directory, host), os.DirFS(filepath.Join(d.directory, host))))
		saveFiles(2)
		d.startHost(host)
		d.waitUntilHealthy()
		saveFiles(2)
	}
	require.NoError(t, os.CopyFS(filepath.Join(backup.directory, configDirectory), os.DirFS(filepath.Join(d.directory, configDirectory))))
	backup.writeJSON(backupManifestFile, manifest)
	backup.writeArchive(*releaseCommit + "-backup")
}

// extractBackup also reserves the hosts, whose addresses the certificates fix, against another run of the test.
func extractBackup(t *testing.T, name string) (*deployment, backupManifest) {
	testcluster.SkipUnlessSmokeTest(t)
	if runtime.GOOS != "linux" {
		t.Skip("needs several loopback addresses")
	}
	w := newWorkspace(t, testcluster.GetBinary(t))
	archive, err := zip.OpenReader(formatArchivePath(name))
	require.NoError(t, err)
	defer archive.Close()
	require.NoError(t, os.CopyFS(w.directory, archive))
	renewCertificates(t, filepath.Join(w.directory, configDirectory))
	text, err := os.ReadFile(filepath.Join(w.directory, backupManifestFile))
	require.NoError(t, err)
	var manifest backupManifest
	require.NoError(t, json.Unmarshal(text, &manifest))
	testcluster.WaitUntil(t, func() error {
		lock, err := net.Listen("tcp", manifest.Hosts[0]+lockPort)
		if err == nil {
			t.Cleanup(func() { lock.Close() })
		}
		return err
	})
	return newDeployment(w, manifest.Hosts), manifest
}

func TestReleasedHostByHostBackupIsRestored(t *testing.T) {
	t.Parallel()
	d, manifest := extractBackup(t, "ce48c43-backup")
	historyID := strings.TrimSpace(d.run("cluster", "restore-copies", "--data-dir", manifest.Hosts[0]))
	for _, host := range manifest.Hosts[1:] {
		d.run("cluster", "restore-copies", "--data-dir", host, "--history", historyID)
	}
	for _, host := range manifest.Hosts {
		d.startHost(host)
	}
	testcluster.FinishRestore(t, func(arguments ...string) testcluster.Result { return d.invoke("", "", arguments...) })
	d.waitUntilHealthy()
	require.NotEqual(t, manifest.HistoryID, historyID)
	require.Equal(t, historyID, d.getHistoryID(manifest.Hosts[0]))
	require.NotEmpty(t, manifest.Outputs)
	for command, expected := range manifest.Outputs {
		require.Equal(t, expected, d.run(strings.Fields(command)...), command)
	}
	require.Zero(t, d.invokeWithToken(manifest.ValidToken, "head").ExitCode)
	require.Contains(t, d.invokeWithToken(manifest.RevokedToken, "head").Stderr, "revoked")

	result := d.invoke("", "after the restore", "put", "later", "--agent", "agent-0")
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Equal(t, "after the restore", d.run("cat", "later"))
	d.run("verify")
}
