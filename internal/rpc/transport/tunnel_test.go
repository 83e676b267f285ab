package transport

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func TestClientTunnelsToNodesThatItCannotReach(t *testing.T) {
	echoPath := func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, request.URL.Path)
	}
	logServer := httptest.NewServer(http.HandlerFunc(echoPath))
	defer logServer.Close()
	sequencer := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer sequencer.Close()
	view := cluster.View{ClusterID: "test", Version: 1, Nodes: []cluster.Node{
		{ID: 1, Role: cluster.LogServer, Address: logServer.Listener.Addr().String()},
		{ID: 2, Role: cluster.Sequencer, Address: sequencer.Listener.Addr().String()},
	}}
	routes := http.NewServeMux()
	routes.HandleFunc(TunnelPattern, echoPath)
	routes.HandleFunc(ViewPath, func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(view) })
	gateway := httptest.NewServer(routes)
	defer gateway.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	dialer, err := Connect(ctx, ClientConfig{Servers: []string{gateway.URL}})
	require.NoError(t, err)
	defer dialer.Close()
	getServedPath := func(role cluster.Role) string {
		response, err := dialer.DoOnRole(ctx, role, time.Second, Request{Method: http.MethodGet, Path: "/a"})
		require.NoError(t, err)
		defer response.Body.Close()
		path, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return string(path)
	}
	require.Equal(t, "/v1/tunnel/2/a", getServedPath(cluster.Sequencer))
	require.Equal(t, "/a", getServedPath(cluster.LogServer))
	logServer.Close()
	require.Equal(t, "/v1/tunnel/1/a", getServedPath(cluster.LogServer))
}
