package backups

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestDisksBehindTheArchiveNameTheRestoreThatWorks(t *testing.T) {
	t.Parallel()
	f := &fixture{t: t, Cluster: testcluster.Start(t, "--sequencers", "1")}
	f.saveVersions(1)
	f.Run("backup")
	f.Stop()
	copies := map[string]string{}
	for _, node := range f.Nodes {
		copies[node.Name] = node.CopyDisk()
	}
	f.Resume()
	f.saveVersions(2)
	f.Run("backup")
	f.Stop()
	for _, node := range f.Nodes {
		node.RestoreDisk(copies[node.Name])
	}
	f.RestoreCopies()

	refusal := runFailingDev(t, f.Directory)
	require.NotContains(t, refusal, "restore-copies")
	advice := regexp.MustCompile("`cutlog dev --data-dir NEW_DIRECTORY --restore '(.*)'`").FindStringSubmatch(refusal)
	require.NotNil(t, advice, refusal)
	requireRestore(t, advice[1], 3)
}

func TestEachCommandNamesMissingCredentials(t *testing.T) {
	roleServer := httptest.NewServer(http.NotFoundHandler())
	defer roleServer.Close()
	// With a container's URI the role comes from that address alone.
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", roleServer.URL)
	for _, name := range []string{"AWS_SHARED_CREDENTIALS_FILE", "AWS_CONFIG_FILE"} {
		t.Setenv(name, filepath.Join(t.TempDir(), "absent"))
	}
	for _, name := range []string{
		"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_KEY", "AWS_PROFILE", "AWS_WEB_IDENTITY_TOKEN_FILE",
		"AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE",
	} {
		t.Setenv(name, "")
	}
	const expected = "found no credentials: AWS_ACCESS_KEY_ID is not set"
	address, directory := new(buckettest.S3).Start(t), filepath.Join(t.TempDir(), "cluster")
	f := &fixture{t: t, Cluster: testcluster.StartWithoutArchive(t, "--sequencers", "1")}
	require.Contains(t, f.runFailingCommand("cluster", "set-archive", address), expected)
	require.Contains(t, f.runFailingCommand("backup", "--list", "--archive", address), expected)
	require.Contains(t, runFailingDev(t, t.TempDir(), "--archive", address), expected)
	require.Contains(t, runFailingDev(t, t.TempDir(), "--restore", address), expected)

	initArguments := []string{"cluster", "init", directory, "--host", "127.0.0.1", "--host", "127.0.0.2", "--host", "127.0.0.3", "--archive"}
	require.Contains(t, f.runFailingCommand(append(initArguments, "bucket/prefix")...), "expected file:///ABSOLUTE/PATH or s3://")
	f.Run(append(initArguments, address)...)
	require.Contains(t, f.runFailingCommand("cluster", "bootstrap", "--data-dir", t.TempDir(),
		"--cluster", filepath.Join(directory, "hosts", "127.0.0.1", clusterfile.Name)), expected)
}
