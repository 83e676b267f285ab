package indexquery

import (
	"context"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// FindRelayFunc returns the gateways that reach the owner of slot while this node does not. The caller must not modify the result.
type FindRelayFunc func(slot cluster.Slot) []cluster.NodeID

// WithRelays returns a copy of c whose reads of files, trees and differences also go to the gateways that findRelay names.
func (c *Client) WithRelays(findRelay FindRelayFunc) *Client {
	copied := *c
	copied.findRelay = findRelay
	return &copied
}

// ListRelays returns the result of c's FindRelayFunc, or nil if it has none.
func (c *Client) ListRelays(slot cluster.Slot) []cluster.NodeID {
	if c.findRelay == nil {
		return nil
	}
	return c.findRelay(slot)
}

// selectTarget keeps the members and the other relays beside the preferred relay, which may fail or become unnecessary.
func (c *Client) selectTarget(destination route) transport.Target {
	if gateways := c.ListRelays(destination.slots.GetFirst()); len(gateways) > 0 {
		listNodes := func(view *cluster.View) []cluster.NodeID { return append(destination.listMembers(view), gateways...) }
		return transport.Target{ListNodes: listNodes, Preferred: slices.Max(gateways)}
	}
	return transport.Target{ListNodes: destination.listMembers, IsOrdered: destination.lastMember != nil}
}

// RegisterRelayCalls makes a gateway forward the reads of other gateways. It sends them only to indexers, so none can loop.
func RegisterRelayCalls(calls *transport.CallServer, dialer *transport.Dialer) {
	registerRelayCall(calls, dialer, protocol.ReadTreeCall, func(request *protocol.ReadTree) cluster.SlotSet { return request.Slots })
	registerRelayCall(calls, dialer, protocol.ListDirectoriesCall, func(request *protocol.ListDirectories) cluster.SlotSet {
		return request.Slots
	})
	registerRelayCall(calls, dialer, protocol.ReadDifferencesCall, func(request *protocol.ReadDifferences) cluster.SlotSet {
		return request.Slots
	})
	registerRelayCall(calls, dialer, protocol.SearchFilesCall, func(request *protocol.SearchFiles) cluster.SlotSet { return request.Slots })
	registerRelayCall(calls, dialer, protocol.ReadFilesCall, func(request *protocol.ReadFiles) (slots cluster.SlotSet) {
		for _, file := range request.Files {
			slots.Add(cluster.GetPathSlot(file.Path))
		}
		return slots
	})
	registerRelayCall(calls, dialer, protocol.WaitForTurnCall, func(request *protocol.WaitForTurn) cluster.SlotSet {
		return cluster.NewSlotSet(cluster.GetPathSlot(request.Path))
	})
	registerRelayCall(calls, dialer, protocol.VerifyContentCall, func(request *protocol.VerifyContent) (slots cluster.SlotSet) {
		slots.Add(cluster.GetPathSlot(request.Path))
		return slots
	})
}

func registerRelayCall[Request, Response any](
	calls *transport.CallServer, dialer *transport.Dialer, call protocol.Call[Request, Response], getSlots func(*Request) cluster.SlotSet,
) {
	transport.HandleCall(calls, call, auth.Node, func(ctx context.Context, request *Request) (*Response, error) {
		destination := route{slots: getSlots(request)}
		if destination.slots.IsEmpty() {
			return nil, apierror.New(apierror.InvalidArgument, "a relayed %s names no slot", call.Name)
		}
		return transport.RunSuspended(ctx, func(ctx context.Context) (*Response, error) {
			response, _, err := transport.Call(ctx, dialer, transport.Target{ListNodes: destination.listMembers}, call, request)
			return response, err
		})
	})
}
