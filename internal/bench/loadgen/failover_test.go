package loadgen

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRequestSentWhileNoGatewayIsHealthyMovesToOneThatRecovers(t *testing.T) {
	paused, recovering := &gateway{}, &gateway{}
	pausedServer := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		recovering.markHealthy()
		<-request.Context().Done()
	}))
	defer pausedServer.Close()
	recoveringServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write([]byte("7"))
	}))
	defer recoveringServer.Close()
	paused.url, recovering.url = pausedServer.URL, recoveringServer.URL
	paused.markHealthy()()
	recovering.markHealthy()()

	opened := &httpConnection{pool: &gatewayPool{gateways: []*gateway{paused, recovering}}, transport: http.DefaultTransport}
	var response int
	require.NoError(t, opened.getResource(t.Context(), "/", decodeJSONInto(&response)))
	require.Equal(t, 7, response)
}
