package transport

import (
	"context"
	"errors"
	"net/http"
)

var errNoGateway = errors.New("the dialer of a node has no configured gateway")

// SendToGateway is Do for the configured server that responded last. It fails for a dialer that Connect did not make.
func (d *Dialer) SendToGateway(ctx context.Context, request Request) (*http.Response, error) {
	if len(d.gateways) == 0 {
		return nil, errNoGateway
	}
	return d.requestView(ctx, d.getGateway().String(), request, d.Views.Get())
}
