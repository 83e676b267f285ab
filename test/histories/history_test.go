package histories

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func saveOldHistory(t *testing.T, c *testcluster.Cluster) {
	store := c.Dial()
	agent := failovertest.OpenAgent(t, store, "a")
	for index := range 3 {
		failovertest.CreateFile(t, agent, fmt.Sprint("old/", index), "old history")
	}
	store.Close()
	c.WaitUntilHealthy()
}

func waitUntilSuperseded(t *testing.T, nodes ...*testcluster.Node) {
	t.Helper()
	for _, node := range nodes {
		failovertest.WaitForResponse(t, http.MethodGet, "http://"+node.Address+"/readyz", "", http.StatusServiceUnavailable,
			"empty that directory")
	}
}

// requireOnlyNewHistory makes the first save of a history.
func requireOnlyNewHistory(t *testing.T, server string) {
	t.Helper()
	require.NotContains(t, failovertest.WaitForResponse(t, http.MethodGet, server+"/v1/tree?at=latest", "", http.StatusOK, ""), "old")
	failovertest.OpenHTTPAgent(t, server, "a").SaveAndRead(server)
	listing := failovertest.WaitForResponse(t, http.MethodGet, server+"/v1/history", "", http.StatusOK, "a/1")
	require.NotContains(t, listing, "old/")
}

func TestNewHistoryGetsNoDataFromStaleNodes(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{
		{"resolver-1"}, {"indexer-1"}, {"logserver-1"}, {"sequencer-3"}, {"sequencer-4"},
		{"aggregator-1", "logserver-1", "resolver-1", "indexer-1", "gateway-2"},
	} {
		for _, state := range []string{"running", "restarted"} {
			t.Run(fmt.Sprint(state, names), func(t *testing.T) {
				t.Parallel()
				c := testcluster.StartWithoutArchive(t, "--resolvers", "2", "--gateways", "2", "--spare-sequencers", "1")
				saveOldHistory(t, c)
				staleNodes := failovertest.GetNodes(c, names...)
				sequencers, others := failovertest.BootstrapAgain(c, staleNodes)
				if state == "restarted" {
					for _, node := range staleNodes {
						node.Stop()
					}
					failovertest.StartNodes(staleNodes)
				}
				failovertest.StartNodes(others)
				time.Sleep(failovertest.ExposureTime)
				failovertest.StartNodes(sequencers)
				if names[0] == "sequencer-3" {
					time.Sleep(failovertest.ExposureTime) // the start gate waits for every voter
				} else {
					listing := failovertest.WaitForResponse(t, http.MethodGet, c.Servers[0]+"/v1/tree?at=latest", "", http.StatusOK, "")
					require.NotContains(t, listing, "old")
					waitUntilSuperseded(t, staleNodes...)
				}
				for _, node := range staleNodes {
					node.Kill()
					node.Wipe()
					node.Start()
				}
				requireOnlyNewHistory(t, c.Servers[0])
			})
		}
	}
}

func TestRestartedStaleNodesServeNoClient(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	saveOldHistory(t, c)
	staleNodes := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *testcluster.Node) bool { return node.Role == cluster.Sequencer })
	c.Stop()
	sequencers, _ := failovertest.BootstrapAgain(c, staleNodes)
	requireRefusal := func() {
		statusCode, body, err := failovertest.SendRequest(t, http.MethodGet, c.Servers[0]+"/v1/files/old/0?at=1", "")
		require.NoError(t, err)
		require.Equal(t, http.StatusServiceUnavailable, statusCode, body)
		_, err = client.Dial(testcluster.NewContext(t), c.GetConfig())
		require.ErrorIs(t, err, client.ErrUnavailable)
	}
	failovertest.StartNodes(staleNodes)
	failovertest.WaitForResponse(t, http.MethodGet, c.Servers[0]+"/healthz", "", http.StatusOK, "")
	requireRefusal()
	failovertest.StartNodes(sequencers)
	waitUntilSuperseded(t, staleNodes...)
	requireRefusal()
}

// startWithReleasedDirectory bootstraps a cluster in which one node has a directory of a release without history IDs.
func startWithReleasedDirectory(t *testing.T, name string) (_ *testcluster.Cluster, stale *testcluster.Node) {
	const archivePath = "../upgrade/testdata/1a5332c.zip"
	c := testcluster.StartFromArchive(t, archivePath)
	c.Stop()
	sequencers, others := failovertest.BootstrapAgain(c, nil)
	archive, err := zip.OpenReader(archivePath)
	require.NoError(t, err)
	defer archive.Close()
	stale = c.GetNode(name)
	released, err := fs.Sub(archive, name)
	require.NoError(t, err)
	stale.Wipe()
	require.NoError(t, os.CopyFS(stale.DataDirectory, released))
	failovertest.StartNodes(slices.Concat(sequencers, others))
	return c, stale
}

func TestDirectoryOfAReleaseWithoutHistoryIDsJoinsNoNewHistory(t *testing.T) {
	t.Parallel()
	c, stale := startWithReleasedDirectory(t, "logserver-1")
	waitUntilSuperseded(t, stale)
	requireOnlyNewHistory(t, c.Servers[0])
}

func TestVoterOfAReleaseWithoutHistoryIDsFormsNoClusterAndIsNamed(t *testing.T) {
	t.Parallel()
	c, stale := startWithReleasedDirectory(t, "sequencer-1")
	time.Sleep(failovertest.ExposureTime)
	for _, route := range []string{"/v1/tags", "/v1/head"} {
		statusCode, body, err := failovertest.SendRequest(t, http.MethodGet, c.Servers[0]+route+"?timeout=1s", "")
		require.NoError(t, err)
		require.Equal(t, http.StatusServiceUnavailable, statusCode, body)
	}
	testcluster.WaitUntil(t, func() error {
		result := c.Invoke(testcluster.Invocation{Arguments: []string{"status"}})
		if !strings.Contains(result.Stdout, "it waits for sequencer-1") || !strings.Contains(result.Stdout, "empty its data directory") {
			return fmt.Errorf("the status lacks the remedy: %s%s", result.Stdout, result.Stderr)
		}
		return nil
	})
	stale.Kill()
	stale.Wipe()
	stale.Start()
	requireOnlyNewHistory(t, c.Servers[0])
}

func TestStaleNodeWithADamagedStateFileJoinsNoOtherHistory(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	saveOldHistory(t, c)
	staleNodes := failovertest.GetNodes(c, "indexer-1", "logserver-1")
	c.Stop()
	sequencers, others := failovertest.BootstrapAgain(c, staleNodes)
	for _, node := range staleNodes {
		require.NoError(t, os.WriteFile(filepath.Join(node.DataDirectory, "node.state"), make([]byte, 100), 0o600))
	}
	failovertest.StartNodes(slices.Concat(sequencers, others, staleNodes))
	waitUntilSuperseded(t, staleNodes...)
	requireOnlyNewHistory(t, c.Servers[0])
}
