package control

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// hedgeDelay is how long a sequencer may be silent before the next is asked too.
const hedgeDelay = 100 * time.Millisecond

// Client calls the sequencers. It finds the leader and retries until the
// context ends. It is safe for concurrent use.
type Client struct {
	dialer *transport.Dialer
	// leader is the sequencer that answered last.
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

func (c *Client) callLeader(ctx context.Context, method, path string, request *Request, result any) error {
	var body []byte
	if request != nil {
		var err error
		if body, err = json.Marshal(request); err != nil {
			return err
		}
	}
	ctx, cancel := c.dialer.BindContext(ctx)
	defer cancel()
	response, leader, err := c.dialer.DoHedged(ctx, c.listSequencers, hedgeDelay, transport.Request{Method: method, Path: path, Body: body})
	if err != nil {
		return err
	}
	c.leader.Store(uint32(leader))
	return decodeResponse(response, result)
}

// decodeResponse closes the body. It ignores the body if result is nil.
func decodeResponse(response *http.Response, result any) error {
	defer response.Body.Close()
	if result == nil || response.StatusCode == http.StatusNoContent {
		return nil
	}
	if err := json.NewDecoder(response.Body).Decode(result); err != nil {
		return fmt.Errorf("decode the answer of %s: %w", response.Request.URL.Host, err)
	}
	return nil
}

func (c *Client) submitRequest(ctx context.Context, path string, request Request, response any) error {
	request.ID = rand.Uint64() | 1
	return c.callLeader(ctx, http.MethodPost, path, &request, response)
}

// ListTags returns all tags, sorted by name. The read is linearizable.
func (c *Client) ListTags(ctx context.Context) (tags []Tag, err error) {
	err = c.callLeader(ctx, http.MethodGet, TagsPath, nil, &tags)
	return tags, err
}

// GetTag returns a tag's position, or apierror.NotFound. The read is linearizable.
func (c *Client) GetTag(ctx context.Context, name string) (uint64, error) {
	if err := ValidateTagName(name); err != nil {
		return 0, err
	}
	var tag Tag
	err := c.callLeader(ctx, http.MethodGet, TagsPath+"?name="+url.QueryEscape(name), nil, &tag)
	return tag.Position, err
}

// PutTag creates or moves a tag. It returns apierror.PositionNotPublished,
// without waiting, for a position beyond the head.
func (c *Client) PutTag(ctx context.Context, name string, position uint64) error {
	return c.submitRequest(ctx, PutTagPath, Request{Name: name, Position: position}, nil)
}

// DeleteTag deletes a tag, or returns apierror.NotFound.
func (c *Client) DeleteTag(ctx context.Context, name string) error {
	return c.submitRequest(ctx, DeleteTagPath, Request{Name: name}, nil)
}

// AddNodes adds nodes, forms a shard if shardMembers names three log servers,
// and returns the new view. A log server outside the shard becomes a spare.
func (c *Client) AddNodes(ctx context.Context, nodes []cluster.Node, shardMembers []string) (*cluster.View, error) {
	return c.changeView(ctx, AddNodesPath, Request{Nodes: nodes, ShardMembers: shardMembers})
}

// RemoveNode begins a node's permanent removal, and returns a view in which it is draining
// or removed. A step that could not finish is refused with apierror.InvalidArgument.
func (c *Client) RemoveNode(ctx context.Context, name string) (*cluster.View, error) {
	return c.changeView(ctx, RemoveNodePath, Request{Name: name})
}

// ForceRemoveNode is RemoveNode, but gives up the acknowledged saves that only
// a log server that is down may hold.
func (c *Client) ForceRemoveNode(ctx context.Context, name string) (*cluster.View, error) {
	return c.changeView(ctx, RemoveNodePath, Request{Name: name, Force: true})
}

// OverrideGate makes one sequencer pass its start gate without the voters that do not answer.
func (c *Client) OverrideGate(ctx context.Context, sequencer cluster.NodeID) error {
	response, err := c.dialer.Do(ctx, sequencer, transport.Request{Method: http.MethodPost, Path: OverrideGatePath})
	if err != nil {
		return err
	}
	return decodeResponse(response, nil)
}

// FetchCommittedView updates the dialer's view with a linearizable read. It needs a node's rights.
func (c *Client) FetchCommittedView(ctx context.Context) error {
	var view *cluster.View
	path := fmt.Sprintf("%s?newer_than=%d", CommittedViewPath, c.dialer.Views.Get().Version)
	err := c.callLeader(ctx, http.MethodGet, path, nil, &view)
	if err == nil && view != nil {
		c.dialer.Views.Update(view)
	}
	return err
}

// RevokeToken adds a token ID to the view's revoked tokens, and returns once the nodes that are up have that view.
func (c *Client) RevokeToken(ctx context.Context, tokenID string) error {
	_, err := c.changeView(ctx, RevokeTokenPath, Request{Name: tokenID})
	return err
}

func (c *Client) changeView(ctx context.Context, path string, request Request) (*cluster.View, error) {
	var view cluster.View
	if err := c.submitRequest(ctx, path, request, &view); err != nil {
		return nil, err
	}
	c.dialer.Views.Update(&view)
	return &view, nil
}
