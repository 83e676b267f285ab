package node

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

func TestListenerRefusesBusyAndEvictsIdleConnections(t *testing.T) {
	socket, err := transport.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	var clock atomic.Int64
	listener := newLimitedListener(socket, 32, func() time.Duration { return time.Duration(clock.Load()) })
	server := &http.Server{
		ReadHeaderTimeout: time.Minute,
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, c)
		},
		Handler: listener.limitRequests(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/readyz" {
				_ = http.NewResponseController(writer).Flush()
				<-request.Context().Done()
			}
		})),
	}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	sendRequest := func(path, header string, expectedStatus int) io.Reader {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", socket.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: node\r\n%s\r\n", path, header)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil) //nolint:bodyclose // the connection is closed
		require.NoError(t, err)
		require.Equal(t, expectedStatus, response.StatusCode)
		return response.Body
	}
	clientStream := sendRequest(transport.StreamPath, "Upgrade: test\r\n", http.StatusOK)
	for range listener.getAdmissionLimit() - 1 {
		sendRequest("/follow", "", http.StatusOK)
	}
	require.Empty(t, listener.describeProblem())
	refusal, err := io.ReadAll(sendRequest("/follow", "", http.StatusTooManyRequests))
	require.NoError(t, err)
	require.Regexp(t, `"overloaded".*limit of 28 connections`, string(refusal))
	require.Contains(t, listener.describeProblem(), "open files")
	for _, isOverloaded := range []bool{true, false} {
		listener.setOverloaded(isOverloaded)
		require.Empty(t, listener.describeProblem(), "an overload is not blamed on the limit, even after its end")
	}
	sendRequest("/readyz", "", http.StatusOK)
	sendRequest(transport.StreamPath, "Upgrade: test\r\nCutlog-Source: 1\r\n", http.StatusOK)

	clock.Add(int64(minIdleTime))
	sendRequest("/follow", "", http.StatusOK)
	_, err = io.ReadAll(clientStream)
	require.Error(t, err)
	sendRequest("/follow", "", http.StatusTooManyRequests)
	require.EqualValues(t, 1, listener.evictedCount.Load())
	clock.Add(int64(limitReportTime))
	require.Empty(t, listener.describeProblem())
}
