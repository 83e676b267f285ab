package statuspage

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func getJSON[T any](t *testing.T, c *testcluster.Cluster, path string) (value T) {
	response, err := c.Connect("").Do(t.Context(), c.GetNode("gateway-1").GetID(), transport.Request{Method: http.MethodGet, Path: path})
	require.NoError(t, err)
	defer response.Body.Close()
	require.NoError(t, json.NewDecoder(response.Body).Decode(&value))
	return value
}

func TestStatusFilterContinuesAfterItsScanLimit(t *testing.T) {
	c, ctx := testcluster.Start(t), testcluster.NewContext(t)
	agent, err := c.Dial().OpenAgent(ctx, "agent")
	require.NoError(t, err)
	var pending *client.Pending
	for range maxScannedChangeCount + 1 { // all but the first lose
		pending, err = agent.Submit(client.Change{Files: []client.Operation{client.Put("a", []byte("x"), client.BaseVersion(0))}})
		require.NoError(t, err)
	}
	_, err = pending.WaitForOutcome(ctx)
	require.NoError(t, err)
	require.Equal(t, changeList{OlderPosition: 1}, getJSON[changeList](t, c, "/page/history?status=applied"))
	list := getJSON[changeList](t, c, "/page/history?status=applied&to=1")
	require.Len(t, list.Changes, 1)
	require.Zero(t, list.OlderPosition)
	list = getJSON[changeList](t, c, "/page/history?status=conflict")
	require.Len(t, list.Changes, pageChangeCount)
	require.Equal(t, list.Changes[pageChangeCount-1].Position-1, list.OlderPosition)
}

func TestPageAndShowCompareALosingChangeWithItsOwnBase(t *testing.T) {
	c, ctx := testcluster.Start(t), testcluster.NewContext(t)
	agent, err := c.Dial().OpenAgent(ctx, "agent")
	require.NoError(t, err)
	for index, step := range []struct {
		operation    client.Operation
		expectedHunk string
	}{
		{client.Put("a", []byte("first\n"), client.BaseVersion(0)), "+first\n"},
		{client.Put("a", []byte("winner\n"), client.BaseVersion(1)), "-first\n+winner\n"},
		{client.Put("a", []byte("loser\n"), client.BaseVersion(1)), "-first\n+loser\n"},
		{client.Put("a", []byte("successor\n"), client.BaseSequence(3)), "-loser\n+successor\n"},
		{client.Delete("a", client.BaseSequence(1)), "-first\n"},
	} {
		pending, err := agent.Submit(client.Change{Files: []client.Operation{step.operation}})
		require.NoError(t, err)
		_, err = pending.WaitForOutcome(ctx)
		require.NoError(t, err)
		position := fmt.Sprint(index + 1)
		detail := getJSON[changeDetail](t, c, "/page/change?position="+position)
		_, hunk, _ := strings.Cut(string(detail.Files[0].Saved.Patch), "@@\n")
		require.Equal(t, step.expectedHunk, hunk)
		require.Contains(t, c.Run("show", position), string(detail.Files[0].Saved.Patch))
	}
}
