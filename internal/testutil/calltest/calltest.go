// Package calltest serves calls from mock nodes, over real connections.
package calltest

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// Node is a mock node. Every peer has a node's rights.
type Node struct {
	Calls   *transport.CallServer
	Address string
	// ConnectionCount counts the streams that were opened.
	ConnectionCount atomic.Int32

	endpoint *transport.Endpoint
	server   *httptest.Server
}

// StartNode starts a node without handlers.
func StartNode(t testing.TB) *Node {
	node := &Node{Calls: transport.NewCallServer()}
	node.endpoint = transport.NewEndpoint(transport.NewDialer(nil, 0, nil), node)
	node.endpoint.Calls = node.Calls
	node.server = httptest.NewServer(node)
	node.Address = node.server.Listener.Addr().String()
	t.Cleanup(node.Kill)
	return node
}

// Kill closes the node's port and connections.
func (n *Node) Kill() {
	n.endpoint.Close()
	n.server.Close()
}

// ServeHTTP serves a stream.
func (n *Node) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	n.ConnectionCount.Add(1)
	request = request.WithContext(auth.WithPrincipal(request.Context(), auth.Principal{Access: auth.Node}))
	if err := n.endpoint.ServeStream(writer, request); err != nil {
		apierror.WriteResponse(writer, err)
	}
}

// HandleMessages implements transport.Handler.
func (*Node) HandleMessages(protocol.Address, []protocol.Message) {}

// HandleDisconnect implements transport.Handler.
func (*Node) HandleDisconnect(protocol.Address) {}

// NewDialer returns a client's dialer for nodes, which have role and the IDs from 1 on. Each three form a shard.
func NewDialer(t testing.TB, role cluster.Role, nodes ...*Node) *transport.Dialer {
	view := new(cluster.View)
	for index, node := range nodes {
		id := cluster.NodeID(index + 1)
		view.Nodes = append(view.Nodes, cluster.Node{ID: id, Role: role, Address: node.Address})
		if id%cluster.ReplicaCount == 0 {
			members := [...]cluster.NodeID{id - 2, id - 1, id}
			view.Shards = append(view.Shards, cluster.Shard{ID: cluster.ShardID(id / cluster.ReplicaCount), Members: members})
		}
	}
	dialer := transport.NewDialer(cluster.NewViewHolder(view), 0, nil)
	t.Cleanup(dialer.Close)
	return dialer
}
