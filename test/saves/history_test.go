package saves

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestClientsOfAnEarlierHistoryAreRefused(t *testing.T) {
	t.Parallel()
	ctx, c := testcluster.NewContext(t), testcluster.StartWithoutArchive(t)
	putFile := func(agent *client.Agent, content string, baseVersion uint64) error {
		_, err := agent.Save(ctx, client.Change{Files: []client.Operation{client.Put("a", []byte(content), client.BaseVersion(baseVersion))}})
		return err
	}
	sendRequest := func(method, path, historyID, body string) (*http.Response, client.Error) {
		request, err := http.NewRequestWithContext(ctx, method, c.Servers[0]+path, strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Cutlog-History", historyID)
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		var fields struct{ Error client.Error }
		require.NoError(t, json.NewDecoder(response.Body).Decode(&fields))
		return response, fields.Error
	}
	getHistoryID := func() string {
		response, _ := sendRequest(http.MethodGet, "/v1/absent", "", "") //nolint:bodyclose // sendRequest closes it
		return response.Header.Get("Cutlog-History")
	}
	oldStore, oldID := c.Dial(), getHistoryID()
	oldAgent, err := oldStore.OpenAgent(ctx, "old")
	require.NoError(t, err)
	require.NoError(t, putFile(oldAgent, "first history", 0))
	c.Stop()
	c.Resume()
	require.Equal(t, oldID, getHistoryID(), "a restart keeps the history")

	// The cluster file, and so the cluster ID and the addresses, stay the same.
	c.Stop()
	for _, node := range c.Nodes {
		node.Wipe()
		c.Run("cluster", "bootstrap", "--cluster", c.Directory+"/cluster.toml", "--host", node.Name, "--data-dir", c.Directory)
	}
	c.Resume()
	store := c.Dial()
	agent, err := store.OpenAgent(ctx, "new")
	require.NoError(t, err)
	require.NoError(t, putFile(agent, "second history", 0))

	_, err = oldStore.ReadFile(ctx, "a")
	require.ErrorContains(t, err, "history_mismatch")
	require.ErrorContains(t, putFile(oldAgent, "stale", 1), "history_mismatch")
	_, err = oldStore.OpenAgent(ctx, "other")
	require.ErrorContains(t, err, "history_mismatch")
	for _, err = range oldStore.FollowHistory(ctx, client.HistoryFilter{From: 2}) {
		break
	}
	require.ErrorContains(t, err, "history_mismatch")

	require.NotEqual(t, oldID, getHistoryID())
	body := `{"epoch":1,"files":[{"op":"put","path":"a","base_version":1,"content":"stale"}]}`
	response, refusal := sendRequest(http.MethodPut, "/v1/agents/new/changes/2", oldID, body) //nolint:bodyclose // sendRequest closes it
	require.Equal(t, http.StatusConflict, response.StatusCode)
	require.EqualValues(t, "history_mismatch", refusal.Code)
	result := c.Invoke(testcluster.Invocation{
		Arguments: []string{"put", "a", "--base-version", "1"}, Stdin: "stale", Environment: []string{"CUTLOG_HISTORY=" + oldID},
	})
	require.Contains(t, result.Stderr, "history_mismatch")
	require.Equal(t, "second history", c.Run("cat", "a"))
}
