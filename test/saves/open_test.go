package saves

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// queueOpen leaves an open in the socket of a paused gateway. The result waits for its status code.
func (g gateway) queueOpen(path string) (readStatusCode func() int) {
	request, err := http.NewRequestWithContext(g.t.Context(), http.MethodPost, g.url+"/v1/agents/"+path, nil)
	require.NoError(g.t, err)
	connection, err := new(net.Dialer).DialContext(g.t.Context(), "tcp", request.URL.Host)
	require.NoError(g.t, err)
	require.NoError(g.t, request.Write(connection))
	return func() int {
		defer connection.Close()
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		require.NoError(g.t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
}

func TestConditionalOpenThatAPausedGatewayExecutesLateFencesNobody(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--gateways", "2")
	paused, live, pausedNode := gateway{t, c.Servers[0]}, gateway{t, c.Servers[1]}, c.GetNode("gateway-1")
	for previousEpoch := range uint64(3) {
		require.Equal(t, response{statusCode: http.StatusOK, Epoch: previousEpoch}, paused.sendRequest(http.MethodGet, "a?timeout=2m", ""))
		path := fmt.Sprintf("a/open?previous_epoch=%d&timeout=2m", previousEpoch)
		pausedNode.Pause()
		readStatusCode := paused.queueOpen(path)
		opened := live.sendRequest(http.MethodPost, path, "")
		require.Equal(t, previousEpoch+1, opened.Epoch, opened.Error)
		live.createFile("a", opened.Epoch, opened.NextSequence)

		pausedNode.Resume()
		require.Equal(t, apierror.Fenced.HTTPStatus(), readStatusCode())
		live.createFile("a", opened.Epoch, opened.NextSequence+1)
		paused.createFile("a", opened.Epoch, opened.NextSequence+2)
	}
	requireRefusal(t, apierror.InvalidArgument, live.sendRequest(http.MethodPost, "a/open?previous_epoch=", ""))
}

func TestLateUnconditionalOpenFencesTheLiveWriter(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--gateways", "2")
	paused, live, pausedNode := gateway{t, c.Servers[0]}, gateway{t, c.Servers[1]}, c.GetNode("gateway-1")
	pausedNode.Pause()
	readStatusCode := paused.queueOpen("a/open?timeout=2m")
	opened := live.openAgent("a")
	pausedNode.Resume()
	require.Equal(t, http.StatusOK, readStatusCode())
	requireRefusal(t, apierror.Fenced, live.saveFile("a", opened.Epoch, opened.NextSequence, "stale", "?timeout=2m"))
	reopened := live.openAgent("a")
	require.EqualValues(t, 1, live.createFile("a", reopened.Epoch, reopened.NextSequence).Position)
}
