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
		request := transport.Request{Method: http.MethodGet, Path: "/page/change?position=" + position}
		response, err := c.Connect("").Do(ctx, c.GetNode("gateway-1").GetID(), request)
		require.NoError(t, err)
		var summary changeSummary
		require.NoError(t, json.NewDecoder(response.Body).Decode(&summary))
		response.Body.Close()
		_, hunk, _ := strings.Cut(summary.Patch, "@@\n")
		require.Equal(t, step.expectedHunk, hunk)
		require.Contains(t, c.Run("show", position), summary.Patch)
	}
}
