package transport

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func TestRelayKeepsAMalformedQuery(t *testing.T) {
	target := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, request.URL.RawQuery)
	}))
	defer target.Close()
	const query = "prefix=a;b&path=100%&at=1"
	response, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/v1/tree?"+query, nil)
	relay := NewDialer(nil, 0, nil).NewRelay(slog.Default())
	relay.ForwardRequest(response, request, cluster.Node{Address: target.Listener.Addr().String()})
	require.Equal(t, query, response.Body.String())
}
