package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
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

// deliveryState is what one node's response shows. Of the states at a node's ports, the greatest counts.
type deliveryState int

const (
	// deliveryPortClosed includes a port at which another node responds.
	deliveryPortClosed deliveryState = iota
	deliveryUnconfirmed
	// deliveryConfirmed means that the node refuses the token, and deliveryRecorded that its host also has the record.
	deliveryConfirmed
	deliveryRecorded
)

// delivery is the result of one request.
type delivery struct {
	target cluster.Node
	state  deliveryState
	// isStarting means that target refuses every token, and has not stored the revocation.
	isStarting bool
	// recordError is set if target failed to record the revocation.
	recordError error
	// nodeAddresses are the values of node.NodeAddressHeader.
	nodeAddresses []string
}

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
	deliveries := sendRevocations(ctx, dialer, targets, callerToken, id)
	deliveries = append(deliveries, sendRevocations(ctx, dialer, listOtherPorts(deliveries), callerToken, id)...)
	deliveries = repeatDeliveries(deliveries, func(targets []cluster.Node) []delivery {
		return sendRevocations(ctx, dialer, targets, callerToken, id)
	})
	states := map[cluster.NodeID]deliveryState{}
	for _, sent := range deliveries {
		states[sent.target.ID] = max(states[sent.target.ID], sent.state)
		report.recordError = cmp.Or(report.recordError, sent.recordError)
		report.isRecorded = report.isRecorded || sent.state == deliveryRecorded
	}
	for _, member := range nodes {
		if states[member.ID] == deliveryUnconfirmed && !member.Removed {
			report.unconfirmedNodes = append(report.unconfirmedNodes, member.Name)
		} else if states[member.ID] < deliveryConfirmed {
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

// repeatDeliveries returns deliveries with a newer one for each target that was stopped or starting. Such a node may since have
// confirmed its view with one that had yet to get the revocation. The rounds end when one finds no further node that runs.
func repeatDeliveries(deliveries []delivery, send func([]cluster.Node) []delivery) (final []delivery) {
	for isFirstRound := true; ; isFirstRound = false {
		var targets []cluster.Node
		for _, sent := range deliveries {
			if sent.state == deliveryPortClosed || sent.isStarting {
				targets = append(targets, sent.target)
			} else {
				final = append(final, sent)
			}
		}
		if !isFirstRound && len(targets) == len(deliveries) {
			return append(final, deliveries...)
		}
		deliveries = send(targets)
	}
}

func sendRevocations(ctx context.Context, dialer *transport.Dialer, targets []cluster.Node, callerToken, id string) []delivery {
	deliveries := make([]delivery, len(targets))
	var requests sync.WaitGroup
	for index, target := range targets {
		requests.Go(func() { deliveries[index] = confirmRevocation(ctx, dialer, target, callerToken, id) })
	}
	requests.Wait()
	return deliveries
}

// listOtherPorts returns each target whose port was closed, once for each other port of its host that a response gives it.
func listOtherPorts(deliveries []delivery) (targets []cluster.Node) {
	var nodeAddresses []string
	for _, sent := range deliveries {
		nodeAddresses = append(nodeAddresses, sent.nodeAddresses...)
	}
	slices.Sort(nodeAddresses)
	nodeAddresses = slices.Compact(nodeAddresses)
	for _, sent := range deliveries {
		if sent.state != deliveryPortClosed {
			continue
		}
		for _, value := range nodeAddresses {
			address, isTarget := strings.CutPrefix(value, fmt.Sprint(sent.target.ID, " "))
			if moved := sent.target; isTarget && address != moved.Address && transport.HaveSameHost(address, moved.Address) {
				moved.Address = address
				targets = append(targets, moved)
			}
		}
	}
	return targets
}

func confirmRevocation(ctx context.Context, dialer *transport.Dialer, target cluster.Node, callerToken, id string) delivery {
	result := delivery{target: target, state: deliveryUnconfirmed}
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
		return result
	}
	request.Header.Set("Authorization", "Bearer "+callerToken)
	if target.ID != 0 {
		request.Header.Set(transport.TargetHeader, fmt.Sprint(target.ID))
	}
	response, err := connections.RoundTrip(request)
	if err != nil { // a token that revokes itself loses its connection before the response
		response, err = connections.RoundTrip(request)
	}
	if errors.Is(err, syscall.ECONNREFUSED) {
		result.state = deliveryPortClosed
	}
	if err != nil {
		return result
	}
	defer response.Body.Close()
	result.nodeAddresses = response.Header.Values(node.NodeAddressHeader)
	caller, _ := auth.ParseToken(callerToken) // the cluster has accepted it
	switch code := response.StatusCode; {
	case response.Header.Get(transport.TargetHeader) != "":
		result.state = deliveryPortClosed
	case code == http.StatusOK:
		result.state = deliveryRecorded
	case code == http.StatusInsufficientStorage:
		result.state, result.recordError = deliveryConfirmed, fmt.Errorf("%s: %s", target.Name, apierror.ReadResponse(response).Message)
	case code == http.StatusServiceUnavailable, // a starting node takes no token before it has the revocations
		code == http.StatusUnauthorized && caller.TokenID == id:
		result.state, result.isStarting = deliveryConfirmed, code == http.StatusServiceUnavailable
	}
	return result
}
