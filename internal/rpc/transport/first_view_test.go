package transport

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFirstViewIsRequestedAgainAfterATimeoutOrEviction(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if requestCount.Add(1) == 1 {
			time.Sleep(min(connectTimeout, MinIdleTime))
			panic(http.ErrAbortHandler)
		}
	}))
	defer server.Close()
	gateway, err := url.Parse(server.URL)
	require.NoError(t, err)
	dialer := NewDialer(nil, 0, nil)
	defer dialer.Close()

	response, err := dialer.requestFirstView(t.Context(), gateway, ClientConfig{})
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.EqualValues(t, 2, requestCount.Load())
}
