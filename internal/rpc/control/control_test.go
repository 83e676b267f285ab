package control

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

func TestValidateTagName(t *testing.T) {
	for _, name := range []string{"v1", "import/main", "Night_2.final-3", "heads"} {
		require.NoError(t, protocol.ValidateTagName(name))
	}
	for _, name := range []string{"", "12", "1a", "-1", "+1", "head", "HEAD", "a b", "a/", "a//b", "a/../b", "é", "a\x00"} {
		require.ErrorIs(t, protocol.ValidateTagName(name), apierror.InvalidArgument, "%q", name)
	}
	require.ErrorIs(t, protocol.ValidateTagName(strings.Repeat("a", protocol.MaxTagNameBytes+1)), apierror.LimitExceeded)
}

func TestStatusWithoutSequencersComesFromTheNodes(t *testing.T) {
	view := &cluster.View{ClusterID: "test"}
	addNode := func(name string, role cluster.Role, handler http.HandlerFunc) {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		view.Nodes = append(view.Nodes,
			cluster.Node{ID: cluster.NodeID(len(view.Nodes) + 1), Name: name, Role: role, Address: server.Listener.Addr().String()})
	}
	addNode("sequencer-1", cluster.Sequencer, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	addNode("indexer-1", cluster.Indexer, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write([]byte(`{"ready":true,"position":7}`))
	})
	addNode("indexer-2", cluster.Indexer, func(writer http.ResponseWriter, _ *http.Request) {
		apierror.WriteResponse(writer, apierror.New(apierror.Unavailable, "not ready: rebuilding"))
	})
	status, err := NewClient(transport.NewDialer(cluster.NewViewHolder(view), 0, nil)).GetStatus(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 7, status.Position)
	require.Contains(t, status.Problems[0], "no sequencer answers")
	require.Equal(t, []string{"sequencer-1 is down: it does not respond on its port", "indexer-2 is not ready: rebuilding"},
		status.Problems[1:])
}
