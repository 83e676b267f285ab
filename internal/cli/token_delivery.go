package cli

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/node"
)

const deliveryTimeout = 15 * time.Second

// deliverRevocation sends a committed revocation to every node, because the leader may not reach one that clients do.
// It returns the names of the nodes that may still accept the token.
func deliverRevocation(ctx context.Context, dialer *transport.Dialer, callerToken, id string) []string {
	tlsConfig := dialer.CloneTLSConfig()
	if tlsConfig == nil {
		return nil // the cluster takes no tokens
	}
	// The dialer would fail for good at the first refusal of a token that has revoked itself.
	connections := &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}
	nodes := dialer.Views.Get().Nodes
	names := make([]string, len(nodes))
	var requests sync.WaitGroup
	for index, member := range nodes {
		requests.Go(func() {
			if !member.Removed && !confirmRevocation(ctx, connections, member.Address, callerToken, id) {
				names[index] = member.Name
			}
		})
	}
	requests.Wait()
	if names = slices.DeleteFunc(names, func(name string) bool { return name == "" }); len(names) == 0 {
		return nil
	}
	// This client may reach only the gateways. The leader has waited for the nodes that are healthy.
	if status, err := control.NewClient(dialer).GetStatus(ctx); err == nil {
		names = slices.DeleteFunc(names, func(name string) bool {
			return slices.ContainsFunc(status.Nodes, func(member cluster.NodeStatus) bool { return member.Name == name && member.Healthy })
		})
	}
	return names
}

// confirmRevocation also accepts a node that is not running or is starting: it takes no token before it has the revocations.
func confirmRevocation(ctx context.Context, connections http.RoundTripper, address, callerToken, id string) bool {
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, "https://"+address+node.RevocationPath+id, nil)
	if err != nil {
		return false
	}
	request.Header.Set("Authorization", "Bearer "+callerToken)
	response, err := connections.RoundTrip(request)
	if err != nil { // a token that revokes itself loses its connection before the response
		response, err = connections.RoundTrip(request)
	}
	if err != nil {
		return errors.Is(err, syscall.ECONNREFUSED)
	}
	defer response.Body.Close()
	caller, _ := auth.ParseToken(callerToken) // the cluster has accepted it
	return response.StatusCode == http.StatusOK || response.StatusCode == http.StatusServiceUnavailable ||
		response.StatusCode == http.StatusUnauthorized && caller.TokenID == id
}
