// Package upgrade opens data directories that the released versions wrote.
package upgrade

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// responsesFile, in each archive, maps routes to summaries of the release's own responses.
const responsesFile = "responses.json"

func sendRequest(t *testing.T, method, url, body string) (http.Header, []byte) {
	request, err := http.NewRequestWithContext(testcluster.NewContext(t), method, url, strings.NewReader(body))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s: %s", url, data)
	return response.Header, data
}

func summarizeResponse(t *testing.T, url string) string {
	header, data := sendRequest(t, http.MethodGet, url, "")
	return fmt.Sprintf("%s %s %.12x", header.Get("Cutlog-Version"), header.Get("Cutlog-Mode"), sha256.Sum256(data))
}

func readReleasedResponses(t *testing.T, c *testcluster.Cluster) map[string]string {
	text, err := os.ReadFile(filepath.Join(c.Directory, responsesFile))
	require.NoError(t, err)
	var expected map[string]string
	require.NoError(t, json.Unmarshal(text, &expected))
	require.Greater(t, len(expected), 4*editCount)
	return expected
}

func TestReleasedDataGivesTheSameResponses(t *testing.T) {
	testcluster.MarkAsSmokeTest(t)
	for commit, recorded := range releases {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			c, ctx := testcluster.StartFromArchive(t, formatArchivePath(commit)), testcluster.NewContext(t)
			for route, summary := range readReleasedResponses(t, c) {
				require.Equal(t, summary, summarizeResponse(t, c.Servers[0]+route), route)
			}

			store, deltaCounts := c.Dial(), map[uint32]int{}
			for published, err := range store.ListHistory(ctx, client.HistoryFilter{Path: editedPath}) {
				require.NoError(t, err)
				for _, entry := range published.ListPuts() {
					if encoding := entry.Locator.Encoding; encoding == change.EncodingDelta || encoding == change.EncodingBaseDelta {
						deltaCounts[entry.Locator.Shard]++
					}
				}
			}
			require.Greater(t, min(deltaCounts[1], deltaCounts[2]), editCount/3, "the archive must have chains across shards: %v", deltaCounts)

			_, receipt := sendRequest(t, http.MethodPut, c.Servers[0]+"/v1/agents/other/changes/1", formatChange(recorded.formatFirstFiles()))
			require.Contains(t, string(receipt), `"position":1`, "a retry across the upgrade")
			_, err := store.GetReceiptInEpoch(ctx, "other", 1, 1)
			require.NotErrorIs(t, err, client.ErrFenced, "the first two releases stored no epoch")
			agent, err := store.OpenAgent(ctx, "editor-0")
			require.NoError(t, err)
			before := c.Run("cat", editedPath)
			_, err = agent.Update(ctx, editedPath, "", func(data []byte, _ bool) ([]byte, error) { return append(data, "new"...), nil })
			require.NoError(t, err)
			require.Equal(t, before+"new", c.Run("cat", editedPath))
			status, err := store.GetStatus(ctx)
			require.NoError(t, err)
			require.Equal(t, cluster.SupportedVersion, status.ClusterVersion)
		})
	}
}
