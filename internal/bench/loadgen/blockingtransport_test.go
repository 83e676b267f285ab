package loadgen

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockingTransportReusesOnlyAConnectionWhoseResponseIsComplete(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, _ = io.WriteString(writer, request.URL.Path); request.URL.Path == "/endless" {
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		}
	}))
	defer server.Close()
	var dialCount atomic.Int32
	transport := &blockingTransport{permits: make(chan struct{}, 1)}
	transport.dialServer = func(ctx context.Context, network, address string) (net.Conn, error) {
		dialCount.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	defer transport.close()
	for _, step := range []struct {
		path              string
		expectedDialCount int32
	}{{"/first", 1}, {"/second", 1}, {"/endless", 1}, {"/third", 2}} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+step.path, nil)
		require.NoError(t, err)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		body, err := io.ReadAll(io.LimitReader(response.Body, int64(len("/endless"))))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, step.path, string(body))
		require.Equal(t, step.expectedDialCount, dialCount.Load())
	}
}
