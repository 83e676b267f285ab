package saves

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

type writeRequest struct{ method, path, body string }

var writeRequests = []writeRequest{
	{http.MethodPut, "/v1/agents/b/changes/1", `{"epoch":1,"files":[{"op":"put","path":"a/1","base_version":1,"content":"edited"}]}`},
	{http.MethodPut, "/v1/tags/release", `{"position":1}`},
	{http.MethodDelete, "/v1/tags/release", ""},
}

func (w writeRequest) send(t *testing.T, c *testcluster.Cluster, historyID string) (result response) {
	request, err := http.NewRequestWithContext(t.Context(), w.method, c.Servers[0]+w.path+"?timeout=2m", strings.NewReader(w.body))
	require.NoError(t, err)
	request.Header.Set(transport.HistoryHeader, historyID)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.NoError(t, json.NewDecoder(response.Body).Decode(&result))
	result.statusCode = response.StatusCode
	return result
}

// bootstrapAgain uses the same cluster file. With isRecordLost, the hosts of all voters but one have only a copy of that file.
func bootstrapAgain(t *testing.T, c *testcluster.Cluster, isRecordLost bool) {
	clusterFile := filepath.Join(c.Directory, "cluster.toml")
	for _, member := range c.Nodes {
		member.Wipe()
	}
	for index, voter := range c.ListNodes(cluster.Sequencer) {
		if isRecordLost && index == 1 {
			data, err := os.ReadFile(clusterFile)
			require.NoError(t, err)
			clusterFile = filepath.Join(t.TempDir(), "cluster.toml")
			require.NoError(t, os.WriteFile(clusterFile, data, 0o600))
		}
		c.Run("cluster", "bootstrap", "--cluster", clusterFile, "--host", voter.Name, "--data-dir", c.Directory)
	}
}

func TestHistoryThatFollowsAnotherRefusesWritesWithoutItsHeader(t *testing.T) {
	t.Parallel()
	for name, replaceHistory := range map[string]func(*testing.T, *testcluster.Cluster){
		"bootstrap":                 func(t *testing.T, c *testcluster.Cluster) { bootstrapAgain(t, c, false) },
		"bootstrap with one record": func(t *testing.T, c *testcluster.Cluster) { bootstrapAgain(t, c, true) },
		"restore":                   func(_ *testing.T, c *testcluster.Cluster) { c.RestoreCopies() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.StartWithoutArchive(t)
			c.Invoke(testcluster.Invocation{Arguments: []string{"put", "a/1", "--agent", "a"}, Stdin: "first"})
			c.Stop()
			c.Resume()
			require.Equal(t, http.StatusOK, writeRequests[1].send(t, c, "").statusCode, "the first history needs no header, also after a restart")
			c.Stop()
			replaceHistory(t, c)
			c.Resume()
			c.Invoke(testcluster.Invocation{Arguments: []string{"put", "a/1", "--agent", "a"}, Stdin: "first"})
			require.EqualValues(t, 1, gateway{t, c.Servers[0]}.openAgent("b").Epoch, "an open needs no header")

			historyID := c.Dial().GetHistoryID()
			requireRefusal(t, apierror.HistoryMismatch, writeRequest{http.MethodPost, "/v1/gc", ""}.send(t, c, ""))
			for _, write := range writeRequests {
				refused := write.send(t, c, "")
				requireRefusal(t, apierror.HistoryMismatch, refused)
				require.Contains(t, refused.Error.Message, "`Cutlog-History: "+historyID+"`")
				require.Equal(t, http.StatusOK, write.send(t, c, historyID).statusCode, write.path)
			}
		})
	}
}

// Deleting the directory of `cutlog dev` also deletes the record, and no other file shows that a history preceded.
func TestKnownIssueRecreatedClusterWithoutARecordAcceptsAStaleSave(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	c.Invoke(testcluster.Invocation{Arguments: []string{"put", "a/1", "--agent", "a"}, Stdin: "the base of the save"})
	c.Stop()
	require.NoError(t, os.Remove(filepath.Join(c.Directory, "history-started")))
	bootstrapAgain(t, c, false)
	c.Resume()
	c.Invoke(testcluster.Invocation{Arguments: []string{"put", "a/1", "--agent", "a"}, Stdin: "unrelated"})
	gateway{t, c.Servers[0]}.openAgent("b")
	saved := writeRequests[0].send(t, c, "")
	knownissue.ExpectFailure(t, c.Run("cat", "a/1") == "unrelated", "the save does not replace the unrelated version", saved)
}
