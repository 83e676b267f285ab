package transport

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

var errNoGateway = errors.New("the dialer of a node has no configured gateway")

// SendToGateway is Do for the configured server that responded last. It fails for a dialer that Connect did not make.
func (d *Dialer) SendToGateway(ctx context.Context, request Request) (*http.Response, error) {
	if len(d.gateways) == 0 {
		return nil, errNoGateway
	}
	return d.requestView(ctx, d.getGateway().String(), request, d.Views.Get())
}

// ViaGateway is the address with which SendToAddress uses the tunnel.
const ViaGateway = ""

// SendToAddress sends one request to a node at the given address, whether or not it is a member, and whatever its history.
// It is for a dialer that Connect made.
func (d *Dialer) SendToAddress(ctx context.Context, node cluster.NodeID, address string, request Request) (*http.Response, error) {
	baseURL := d.getNodeURL(cluster.Node{Address: address}).String()
	if address == ViaGateway {
		baseURL = fmt.Sprint(d.getGateway(), tunnelPrefix, node)
	}
	request.Header = http.Header{TargetHeader: {fmt.Sprint(node)}, "Connection": {"close"}}
	return d.requestView(ctx, baseURL, request, &cluster.View{ClusterID: d.Views.Get().ClusterID})
}

// HasCredentials reports whether the cluster uses TLS, and so takes tokens.
func (d *Dialer) HasCredentials() bool { return d.tlsConfig != nil }
