package transport

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// After an outage of the client's own link, any gateway may win the one race of a view refresh.
func TestViewRefreshLeavesAnUploadToTheTunnelMonitor(t *testing.T) {
	t.Parallel()
	view := &cluster.View{ClusterID: "test", Version: 1, Nodes: []cluster.Node{{ID: 1, Role: cluster.Indexer, Address: "127.0.0.1:1"}}}
	responding := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if CheckRequestVersion(writer, request, 0) == nil {
			_ = json.NewEncoder(writer).Encode(view)
		}
	}))
	defer responding.Close()
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	defer silent.Close()
	dialer, err := Connect(t.Context(), ClientConfig{Servers: []string{responding.URL, silent.URL}, Tunnel: true})
	require.NoError(t, err)
	defer dialer.Close()

	endpoint, silentHost := NewEndpoint(dialer, nil), silent.Listener.Addr().String()
	disconnected := make(chan string, 100)
	addTunnel := func(name string, peer *link) { // nothing is queued, so peer does not dial
		peer.updateState(func() { peer.tunnelHost, peer.disconnect = silentHost, func(error) { disconnected <- name } })
	}
	takeDisconnected := func() (names []string) {
		for len(disconnected) > 0 {
			names = append(names, <-disconnected)
		}
		return names
	}
	addTunnel("upload", endpoint.openMessageLink(linkKey{protocol.AddressOf(2), true}))
	addTunnel("small messages", endpoint.openMessageLink(linkKey{protocol.AddressOf(2), false}))
	addTunnel("bulk calls", endpoint.openLink(linkKey{protocol.AddressOf(3), true}))

	require.NoError(t, dialer.fetchViewFromGateways(t.Context()))
	require.ElementsMatch(t, []string{"small messages", "bulk calls"}, takeDisconnected())
	endpoint.leaveSilentGateway(silentHost)
	require.Contains(t, takeDisconnected(), "upload")
}
