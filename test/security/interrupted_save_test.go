package security

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// A reverse proxy repeats a PUT that gets no response at another gateway, whose 401 would deny a stored change.
func TestSaveThatOutlastsItsTokenGetsAResponse(t *testing.T) {
	t.Parallel()
	c, ctx := testcluster.Start(t, "--tls", "--sequencers", "1"), testcluster.NewContext(t)
	token := strings.TrimSpace(c.Run("token", "create", "--role", "writer", "--agent", "a"))
	principal, err := auth.ParseToken(token)
	require.NoError(t, err)
	roots, err := auth.LoadRoots(c.CAFile)
	require.NoError(t, err)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ExpectContinueTimeout: testcluster.Timeout}
	defer transport.CloseIdleConnections()
	var localAddress string
	accepted := make(chan struct{}, 1)
	trace := &httptrace.ClientTrace{
		GotConn:        func(info httptrace.GotConnInfo) { localAddress = info.Conn.LocalAddr().String() },
		Got100Continue: func() { accepted <- struct{}{} },
	}
	sendRequest := func(method, path, body string) (header http.Header, text []byte, err error) {
		request, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), method, c.Servers[0]+path, strings.NewReader(body))
		if err != nil {
			return nil, nil, err
		}
		request.Header.Set("Authorization", "Bearer "+token)
		if request.Header.Set("Cutlog-Request-Id", "1"); body != "" {
			request.Header.Set("Expect", "100-continue")
		}
		response, err := transport.RoundTrip(request)
		if err != nil {
			return nil, nil, err
		}
		defer response.Body.Close()
		text, err = io.ReadAll(response.Body)
		return response.Header, text, err
	}
	_, _, err = sendRequest("POST", "/v1/agents/a/open?timeout=1m", "")
	require.NoError(t, err)

	for _, node := range c.ListNodes(cluster.Indexer) { // so that the save waits for its outcome
		node.Pause()
	}
	const change = `{"epoch":1,"files":[{"op":"put","path":"a","base_version":0,"content":""}]}`
	var receipt []byte
	saveError := make(chan error, 1)
	go func() {
		var err error
		_, receipt, err = sendRequest("PUT", "/v1/agents/a/changes/1?timeout=3m", change)
		saveError <- err
	}()
	select {
	case <-accepted:
	case err := <-saveError:
		require.FailNow(t, "the save ended before the revocation", "%v: %s", err, receipt)
	}
	revocation := testcluster.NewCommand(t, testcluster.Invocation{
		Arguments: []string{"token", "revoke", principal.TokenID}, Environment: c.GetEnvironment(),
	})
	require.NoError(t, revocation.Start())
	require.NoError(t, <-saveError)
	require.Regexp(t, `"status":"durable"|"code":"unavailable"`, string(receipt))
	require.NoError(t, revocation.Process.Kill()) // it waits for the paused nodes
	require.Error(t, revocation.Wait())

	header, refusal, err := sendRequest("PUT", "/v1/agents/a/changes/1", change)
	require.NoError(t, err)
	require.Contains(t, string(refusal), "unauthenticated")
	require.Equal(t, localAddress, header.Get("Cutlog-Peer"))
}
