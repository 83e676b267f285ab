package transport_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

func TestClientTunnelsToAGroupOfIndexersThatItCannotReach(t *testing.T) {
	t.Parallel()
	indexer := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer indexer.Close()
	view := &cluster.View{ClusterID: "test", Version: 1, Nodes: []cluster.Node{
		{ID: 1, Role: cluster.LogServer, Address: startNode(t, respondWithName("direct")).Address},
		{ID: 2, Role: cluster.Indexer, Address: indexer.Listener.Addr().String()},
	}}
	gateway := startGateway(t, view, startNode(t, respondWithName("tunnelled")))
	dialer, err := transport.Connect(newContext(t), transport.ClientConfig{Servers: []string{gateway}})
	require.NoError(t, err)
	defer dialer.Close()
	require.Equal(t, "tunnelled", getResponderName(t, dialer, cluster.Indexer))
}
