package transport

import (
	"context"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// Target names the nodes that can serve a call.
type Target struct {
	// ListNodes returns a new slice. It is called again when the view changes.
	ListNodes func(*cluster.View) []cluster.NodeID
	// ListFallbacks, if not nil, returns further nodes, for an outage of those of ListNodes. All callers prefer the same one.
	ListFallbacks func(*cluster.View) []cluster.NodeID
	// IsOrdered keeps the order of the list. Otherwise the call prefers nodes that are connected, responsive and least used.
	IsOrdered bool
	// Preferred, in a list that is not ordered, is tried first unless it has recently failed or been overtaken.
	Preferred cluster.NodeID
	// AttemptCount, if not nil, is incremented for each attempt.
	AttemptCount *int
}

// TargetRole returns the Target of a call that any node of role can serve.
func TargetRole(role cluster.Role) Target {
	return Target{ListNodes: func(view *cluster.View) []cluster.NodeID { return view.ListActiveNodes(role) }}
}

// Call sends an idempotent request to the nodes of target, with hedges and retries, until one
// gives a response or an error that is not retryable, or until ctx ends. It also returns that node.
func Call[Request, Response any](
	ctx context.Context, dialer *Dialer, target Target, call protocol.Call[Request, Response], request *Request,
) (*Response, cluster.NodeID, error) {
	outbound, err := newOutboundCall(ctx, dialer, call, request)
	if err != nil {
		return nil, 0, err
	}
	winner, err := (&hedgedCall{outboundCall: outbound, target: target}).run(ctx)
	if err != nil {
		dialer.ObservePosition(apierror.From(err).Position)
		return nil, 0, err
	}
	response, err := decodeResponse(dialer, call, winner)
	return response, winner.node, err
}

// CallNode sends a request to one node, once.
func CallNode[Request, Response any](
	ctx context.Context, dialer *Dialer, node cluster.NodeID, call protocol.Call[Request, Response], request *Request,
) (*Response, error) {
	outbound, err := newOutboundCall(ctx, dialer, call, request)
	if err != nil {
		return nil, err
	}
	started := outbound.startAttempt(ctx, node)
	select {
	case <-outbound.completed:
		return decodeResponse(dialer, call, started)
	case <-ctx.Done():
		started.cancel()
		return nil, context.Cause(ctx)
	}
}

// IsRetryable reports whether another node, or a later attempt, may succeed.
func IsRetryable(err error) bool {
	code := apierror.From(err).Code
	return code == apierror.Unavailable || code == apierror.Overloaded
}

type (
	stepKey struct{}
	flowKey struct{}
)

// WithStep marks calls as following stepCount earlier calls of one operation. A node with
// a backlog serves a client's later steps first, so that the earlier ones were not in vain.
func WithStep(ctx context.Context, stepCount uint8) context.Context {
	return context.WithValue(ctx, stepKey{}, stepCount)
}

// WithFlow marks a node's calls as made for one of its own clients, which gets its own turns at the called node.
func WithFlow(ctx context.Context, flow uint64) context.Context {
	return context.WithValue(ctx, flowKey{}, flow)
}

// ClientIDHeader has the same arbitrary value in all HTTP requests of one client, which makes them one flow.
const ClientIDHeader = "Cutlog-Client-Id"

// outboundCall is an encoded request.
type outboundCall struct {
	dialer  *Dialer
	name    string
	profile protocol.Profile
	request protocol.CallRequest
	// completed is notified when an attempt completes.
	completed chan struct{}
}

func newOutboundCall[Request, Response any](
	ctx context.Context, dialer *Dialer, call protocol.Call[Request, Response], request *Request,
) (outboundCall, error) {
	if ctx.Err() != nil {
		return outboundCall{}, context.Cause(ctx)
	}
	encoded := protocol.CallRequest{Call: call.ID, Body: codec.Append(nil, any(request).(codec.Value))}
	encoded.Step, _ = ctx.Value(stepKey{}).(uint8)
	encoded.NeedsProgress = ctx.Value(progressHandlerKey{}) != nil
	encoded.Flow, _ = ctx.Value(flowKey{}).(uint64)
	return outboundCall{dialer, call.Name, call.GetProfile(request), encoded, make(chan struct{}, 1)}, checkRequestSize(encoded.Body)
}

func (c *outboundCall) getLinkKey(node cluster.NodeID) linkKey {
	return linkKey{protocol.AddressOf(node), c.profile.Class == protocol.BulkClass}
}

func (c *outboundCall) startAttempt(ctx context.Context, node cluster.NodeID) *attempt {
	started := &attempt{node: node, startedAt: time.Now(), completed: c.completed}
	if deadline, found := ctx.Deadline(); found {
		c.request.Timeout = max(deadline.Sub(started.startedAt), 1)
	}
	// A closed link or endpoint has been replaced by the time that it refuses an attempt.
	for c.dialer.lifetime.Err() == nil {
		if c.dialer.getEndpoint().openLink(c.getLinkKey(node)).startAttempt(started, c.request) {
			return started
		}
	}
	started.complete(nil, ErrClosed)
	return started
}

// decodeResponse also records the highest position in the response or the error, so that no caller has to.
func decodeResponse[Request, Response any](dialer *Dialer, call protocol.Call[Request, Response], completed *attempt) (*Response, error) {
	if completed.err != nil {
		dialer.ObservePosition(apierror.From(completed.err).Position)
		return nil, completed.err
	}
	response := new(Response)
	position, err := codec.DecodeWithMaxPosition(completed.response.Body, any(response).(codec.Value))
	if err != nil {
		return nil, apierror.New(apierror.Unavailable, "response of node %d to %s: %v", completed.node, call.Name, err)
	}
	dialer.ObservePosition(position)
	return response, nil
}
