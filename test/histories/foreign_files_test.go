package histories

import (
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// overlayDirectory copies source over target as `cp -r` does: files that only target has remain.
func overlayDirectory(t *testing.T, source, target string) {
	t.Helper()
	require.NoError(t, fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		require.NoError(t, err)
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(target, path), 0o700)
		}
		data, err := os.ReadFile(filepath.Join(source, path))
		require.NoError(t, err)
		return os.WriteFile(filepath.Join(target, path), data, 0o600)
	}))
}

func waitForLogText(t *testing.T, node *testcluster.Node, expected string) {
	t.Helper()
	testcluster.WaitUntil(t, func() error {
		log, err := os.ReadFile(node.LogFile)
		if err == nil && !strings.Contains(string(log), expected) {
			return fmt.Errorf("the log of %s lacks %q", node.Name, expected)
		}
		return err
	})
}

func TestDirectoryWithFilesOfTwoHistoriesIsRefused(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		// store is the subdirectory that the old copy replaces. If it is empty, the copy overlays the whole directory.
		node, store     string
		removesMarkers  bool
		expectedRefusal string
	}{
		{node: "sequencer-1", expectedRefusal: "holds files of several histories"},
		{node: "indexer-1", removesMarkers: true, expectedRefusal: "holds files of several histories"},
		{node: "logserver-1", store: "log", expectedRefusal: "holds files of several histories"},
		{node: "sequencer-2", store: "raft", removesMarkers: true, expectedRefusal: "the Raft state is of history"},
	} {
		t.Run(test.node, func(t *testing.T) {
			t.Parallel()
			c := testcluster.StartWithoutArchive(t)
			saveOldHistory(t, c)
			c.Stop()
			mixed := c.GetNode(test.node)
			oldDisk := filepath.Join(mixed.CopyDisk(), test.store)
			sequencers, others := failovertest.BootstrapAgain(c, nil)
			failovertest.StartNodes(slices.Concat(sequencers, others))
			requireOnlyNewHistory(t, c.Servers[0])
			testcluster.WaitUntil(t, func() error {
				if markers, _ := filepath.Glob(filepath.Join(mixed.DataDirectory, "node.history-*")); len(markers) == 0 {
					return fmt.Errorf("%s has not joined the new history", mixed.Name)
				}
				return nil
			})

			mixed.Stop()
			if test.store != "" {
				require.NoError(t, os.RemoveAll(filepath.Join(mixed.DataDirectory, test.store)))
			}
			if markers, _ := filepath.Glob(filepath.Join(oldDisk, "node.history-*")); test.removesMarkers {
				for _, marker := range markers {
					require.NoError(t, os.Remove(marker))
				}
			}
			overlayDirectory(t, oldDisk, filepath.Join(mixed.DataDirectory, test.store))
			mixed.Start()
			waitForLogText(t, mixed, test.expectedRefusal)

			mixed.Kill()
			mixed.Wipe()
			mixed.Start()
			failovertest.WaitForResponse(t, http.MethodGet, "http://"+mixed.Address+"/readyz", "", http.StatusOK, "")
			requireOnlyNewHistory(t, c.Servers[0])
		})
	}
}

func TestReadinessWithTLSNamesAnOldHistory(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t, "--tls")
	dialer, stale := c.Connect(c.Token), c.GetNode("logserver-1")
	saveOldHistory(t, c)
	c.Stop()
	sequencers, others := failovertest.BootstrapAgain(c, []*testcluster.Node{stale})
	failovertest.StartNodes(append(slices.Concat(sequencers, others), stale))
	testcluster.WaitUntil(t, func() error {
		response, err := dialer.Do(testcluster.NewContext(t), stale.GetID(), transport.Request{Method: http.MethodGet, Path: "/readyz"})
		if err == nil {
			response.Body.Close()
		}
		require.Error(t, err)
		if strings.Contains(err.Error(), "empty that directory") {
			return nil
		}
		return err
	})
}

func TestStatusOfAGatewayWithoutAHistoryHasNoPositions(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	saveOldHistory(t, c)
	stale := c.GetNode("indexer-2")
	failovertest.WaitForResponse(t, http.MethodGet, "http://"+stale.Address+"/readyz", "", http.StatusOK, `"position":3`)
	sequencers, others := failovertest.BootstrapAgain(c, []*testcluster.Node{stale})
	failovertest.StartNodes(others)
	require.NotRegexp(t, `"position":[1-9]`, failovertest.WaitForResponse(t, http.MethodGet, c.Servers[0]+"/v1/status", "", http.StatusOK, ""))
	stale.Kill()
	stale.Wipe()
	failovertest.StartNodes(append(sequencers, stale))
	requireOnlyNewHistory(t, c.Servers[0])
}

func TestVoterThatIsBootstrappedByMistakeJoinsAnUpgradedCluster(t *testing.T) {
	t.Parallel()
	c := testcluster.StartFromArchive(t, "../upgrade/testdata/85212ec.zip")
	c.WaitUntilHealthy()
	voter, expectedTags := c.GetNode("sequencer-1"), c.Run("tag")
	voter.Kill()
	voter.Wipe()
	c.Run("cluster", "bootstrap", "--cluster", filepath.Join(c.Directory, clusterfile.Name), "--host", voter.Name, "--data-dir", c.Directory)
	voter.Start()
	c.WaitUntilHealthy()
	c.GetNode("sequencer-2").Kill()
	failovertest.OpenHTTPAgent(t, c.Servers[0], "after-bootstrap").SaveAndRead(c.Servers[0])
	require.Equal(t, expectedTags, c.Run("tag"))
}
