package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/node"
)

const (
	deliveryTimeout = 15 * time.Second
	// removedNodeConnectTimeout is short, because the view lists a removed node for good, and its host is usually gone.
	removedNodeConnectTimeout = 2 * time.Second
)

// deliveryState is what one node's response shows.
type deliveryState int

const (
	deliveryUnconfirmed deliveryState = iota
	deliveryPortClosed
	// deliveryConfirmed means that the node refuses the token, and deliveryRecorded that its host also has the record.
	deliveryConfirmed
	deliveryRecorded
)

// deliveryReport is the result of deliverRevocation.
type deliveryReport struct {
	// unconfirmedNodes may still accept the token. So may assumedStoppedNodes, if they are in fact running.
	unconfirmedNodes, assumedStoppedNodes []string
	// recordError is the failure of one node to record the revocation. isRecorded means that another one succeeded.
	recordError error
	isRecorded  bool
}

// deliverRevocation sends a committed revocation to every node, because the leader may not reach one that clients do.
// That includes removed nodes, which run until they learn of their removal.
func deliverRevocation(ctx context.Context, dialer *transport.Dialer, callerToken, id string) (report deliveryReport) {
	if dialer.CloneTLSConfig() == nil {
		return report // the cluster takes no tokens
	}
	nodes := dialer.Views.Get().Nodes
	// The last target gives evidence of the record if this client reaches only a load balancer.
	targets := append(slices.Clone(nodes), cluster.Node{Name: "the gateway", Address: dialer.GetGatewayAddress()})
	states, recordErrors := make([]deliveryState, len(targets)), make([]error, len(targets))
	var requests sync.WaitGroup
	for index, target := range targets {
		requests.Go(func() { states[index], recordErrors[index] = confirmRevocation(ctx, dialer, target, callerToken, id) })
	}
	requests.Wait()
	report.recordError, report.isRecorded = cmp.Or(recordErrors...), slices.Contains(states, deliveryRecorded)
	for index, member := range nodes {
		if states[index] == deliveryUnconfirmed && !member.Removed {
			report.unconfirmedNodes = append(report.unconfirmedNodes, member.Name)
		} else if states[index] < deliveryConfirmed {
			report.assumedStoppedNodes = append(report.assumedStoppedNodes, member.Name)
		}
	}
	if len(report.unconfirmedNodes) == 0 {
		return report
	}
	// This client may reach only the gateways. The leader has waited for the nodes that are healthy.
	if status, err := control.NewClient(dialer).GetStatus(ctx); err == nil {
		report.unconfirmedNodes = slices.DeleteFunc(report.unconfirmedNodes, func(name string) bool {
			return slices.ContainsFunc(status.Nodes, func(member cluster.NodeStatus) bool { return member.Name == name && member.Healthy })
		})
	}
	return report
}

// confirmRevocation returns an error only if target failed to record the revocation.
func confirmRevocation(ctx context.Context, dialer *transport.Dialer, target cluster.Node, callerToken, id string) (deliveryState, error) {
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	connectTimeout := deliveryTimeout
	if target.Removed {
		connectTimeout = removedNodeConnectTimeout
	}
	connections := &http.Transport{
		TLSClientConfig: dialer.CloneTLSConfig(), DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return transport.DialWithICMPCheck(ctx, address, connectTimeout)
		},
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, "https://"+target.Address+node.RevocationPath+id, nil)
	if err != nil {
		return deliveryUnconfirmed, nil
	}
	request.Header.Set("Authorization", "Bearer "+callerToken)
	response, err := connections.RoundTrip(request)
	if err != nil { // a token that revokes itself loses its connection before the response
		response, err = connections.RoundTrip(request)
	}
	if errors.Is(err, syscall.ECONNREFUSED) {
		return deliveryPortClosed, nil
	} else if err != nil {
		return deliveryUnconfirmed, nil
	}
	defer response.Body.Close()
	caller, _ := auth.ParseToken(callerToken) // the cluster has accepted it
	switch code := response.StatusCode; {
	case code == http.StatusOK:
		return deliveryRecorded, nil
	case code == http.StatusInsufficientStorage:
		return deliveryConfirmed, fmt.Errorf("%s: %s", target.Name, apierror.ReadResponse(response).Message)
	case code == http.StatusServiceUnavailable, // a starting node takes no token before it has the revocations
		code == http.StatusUnauthorized && caller.TokenID == id:
		return deliveryConfirmed, nil
	}
	return deliveryUnconfirmed, nil
}
