// Package control is the client of the sequencers' calls: status, tags, membership and token revocation.
package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// Client calls the sequencers. It finds the leader and retries until the
// context ends. It is safe for concurrent use.
type Client struct {
	dialer *transport.Dialer
	// leader is the sequencer that responded last.
	leader atomic.Uint32
}

// NewClient returns a client that uses dialer.
func NewClient(dialer *transport.Dialer) *Client { return &Client{dialer: dialer} }

// listSequencers returns the sequencers, with the probable leader first.
func (c *Client) listSequencers(view *cluster.View) []cluster.NodeID {
	sequencers := view.ListNodes(cluster.Sequencer)
	if index := slices.Index(sequencers, cluster.NodeID(c.leader.Load())); index > 0 {
		sequencers[0], sequencers[index] = sequencers[index], sequencers[0]
	}
	return sequencers
}

func callLeader[Request, Response any](
	ctx context.Context, c *Client, call protocol.Call[Request, Response], request *Request,
) (*Response, error) {
	return callLeaderCountingAttempts(ctx, c, call, request, nil)
}

func callLeaderCountingAttempts[Request, Response any](
	ctx context.Context, c *Client, call protocol.Call[Request, Response], request *Request, attemptCount *int,
) (*Response, error) {
	target := transport.Target{ListNodes: c.listSequencers, IsOrdered: true, AttemptCount: attemptCount}
	response, leader, err := transport.Call(ctx, c.dialer, target, call, request)
	if leader != 0 {
		c.leader.Store(uint32(leader))
	}
	if _, isCoded := errors.AsType[*apierror.Error](err); !isCoded && errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("%w: %w", apierror.New(apierror.Unavailable, "no sequencer responded to %s", call.Name), err)
	}
	return response, err
}

func (c *Client) changeTag(
	ctx context.Context, call protocol.Call[protocol.ControlRequest, protocol.Empty], name string, position uint64,
) error {
	_, err := submitRequest(ctx, c, call, protocol.ControlRequest{Name: name, Position: position})
	return err
}

// ListTags returns all tags, sorted by name, in a slice that is not nil. The read is linearizable.
func (c *Client) ListTags(ctx context.Context) ([]protocol.Tag, error) {
	response, err := callLeader(ctx, c, protocol.ListTags, &protocol.Empty{})
	if err != nil {
		return nil, err
	}
	return append([]protocol.Tag{}, response.Tags...), nil
}

// GetTag returns a tag's position, or apierror.NotFound. The read is linearizable.
func (c *Client) GetTag(ctx context.Context, name string) (uint64, error) {
	if err := protocol.ValidateTagName(name); err != nil {
		return 0, err
	}
	tag, err := callLeader(ctx, c, protocol.GetTag, &protocol.ControlRequest{Name: name})
	if err != nil {
		return 0, err
	}
	return tag.Position, nil
}

// PutTag creates or moves a tag. It returns apierror.PositionNotPublished,
// without waiting, for a position beyond the head.
func (c *Client) PutTag(ctx context.Context, name string, position uint64) error {
	return c.changeTag(ctx, protocol.PutTag, name, position)
}

// DeleteTag deletes a tag, or returns apierror.NotFound.
func (c *Client) DeleteTag(ctx context.Context, name string) error {
	return c.changeTag(ctx, protocol.DeleteTag, name, 0)
}

// AddNodes adds nodes, forms a shard if shardMembers names three log servers,
// and returns the new view. A log server outside the shard becomes a spare.
func (c *Client) AddNodes(ctx context.Context, nodes []cluster.Node, shardMembers []string) (*cluster.View, error) {
	return c.changeView(ctx, protocol.AddNodes, protocol.ControlRequest{Nodes: nodes, ShardMembers: shardMembers})
}

// RemoveNode begins a node's permanent removal, and returns a view in which it is draining
// or removed. A step that could not finish is refused with apierror.InvalidArgument.
func (c *Client) RemoveNode(ctx context.Context, name string) (*cluster.View, error) {
	return c.changeView(ctx, protocol.RemoveNode, protocol.ControlRequest{Name: name})
}

// ForceRemoveNode is RemoveNode, but does not drain a log server that is down.
// With acceptsLoss, it gives up the acknowledged saves that only that server may hold.
func (c *Client) ForceRemoveNode(ctx context.Context, name string, acceptsLoss bool) (*cluster.View, error) {
	return c.changeView(ctx, protocol.RemoveNode, protocol.ControlRequest{Name: name, Force: true, RefusesLoss: !acceptsLoss})
}

// OverrideGate makes one sequencer pass its start gate without the voters that do not respond.
func (c *Client) OverrideGate(ctx context.Context, sequencer cluster.NodeID) error {
	_, err := transport.CallNode(ctx, c.dialer, sequencer, protocol.OverrideGate, &protocol.Empty{})
	return err
}

// AcceptDataLoss lets checkpoints give up the published records that the servers of a shard lack now.
func (c *Client) AcceptDataLoss(ctx context.Context, shardNumber string) error {
	_, err := c.changeView(ctx, protocol.AcceptDataLoss, protocol.ControlRequest{Name: shardNumber})
	return err
}

// AcceptRebuild replaces the hash of the view's anchor with historyHash, in hex.
func (c *Client) AcceptRebuild(ctx context.Context, historyHash string) error {
	_, err := c.changeView(ctx, protocol.AcceptRebuild, protocol.ControlRequest{Name: historyHash})
	return err
}

// FinishRestore lets a pending restore drop every change after lastPosition.
func (c *Client) FinishRestore(ctx context.Context, lastPosition uint64) error {
	_, err := callLeader(ctx, c, protocol.FinishRestore, &protocol.ControlRequest{Position: lastPosition})
	return err
}

// FetchCommittedView updates the dialer's view with a linearizable read. It needs a node's rights.
func (c *Client) FetchCommittedView(ctx context.Context) error {
	_, err := c.FetchCommittedHead(ctx)
	return err
}

// FetchCommittedHead is FetchCommittedView, and returns the last published position.
func (c *Client) FetchCommittedHead(ctx context.Context) (uint64, error) {
	newer, err := callLeader(ctx, c, protocol.GetCommittedView, protocol.NewViewRequest(c.dialer.Views.Get()))
	if err != nil {
		return 0, err
	}
	if newer.View != nil {
		c.dialer.Views.Update(newer.View)
	}
	return newer.Head, nil
}

// FetchView updates the dialer's view from a sequencer, at first the one that responded last. The read is not linearizable.
func (c *Client) FetchView(ctx context.Context) error {
	newer, err := callLeader(ctx, c, protocol.GetView, protocol.NewViewRequest(c.dialer.Views.Get()))
	if err == nil && newer.View != nil {
		c.dialer.Views.Update(newer.View)
	}
	return err
}

// RevokeToken adds a token ID to the view's revoked tokens, and returns once the nodes that are up have that view.
func (c *Client) RevokeToken(ctx context.Context, tokenID string) error {
	_, err := c.changeView(ctx, protocol.RevokeToken, protocol.ControlRequest{Name: tokenID})
	return err
}

// MarkNodesStopped records that removed nodes have stopped, so that revocations need not reach them.
func (c *Client) MarkNodesStopped(ctx context.Context, nodes []cluster.Node) error {
	_, err := c.changeView(ctx, protocol.MarkNodesStopped, protocol.ControlRequest{Nodes: nodes})
	return err
}

// RejoinNode gives a new ID to a replaced node, and records that its old one has stopped.
func (c *Client) RejoinNode(ctx context.Context, replaced cluster.Node, seen protocol.WitnessReport) error {
	_, err := c.changeView(ctx, protocol.RejoinNode, protocol.ControlRequest{Nodes: []cluster.Node{replaced}, Witness: seen})
	return err
}

func (c *Client) changeView(
	ctx context.Context, call protocol.Call[protocol.ControlRequest, cluster.View], request protocol.ControlRequest,
) (*cluster.View, error) {
	view, err := submitRequest(ctx, c, call, request)
	if err == nil {
		c.dialer.Views.Update(view)
	}
	return view, err
}

// PutImportTag is PutTag for an import, which may also set the reserved names.
func (c *Client) PutImportTag(ctx context.Context, name string, position uint64) error {
	return c.changeTag(ctx, protocol.PutImportTag, name, position)
}
