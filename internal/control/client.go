package control

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/url"

	"github.com/civet-labs/cutlog/internal/cluster"
)

// Client calls the sequencers. It finds the leader and retries until the
// context ends. It is safe for concurrent use.
type Client struct {
	dialer any
}

// NewClient returns a client that uses dialer, a *transport.Dialer.
func NewClient(dialer any) *Client { return &Client{dialer: dialer} }

func (c *Client) callLeader(ctx context.Context, method, path string, request *Request, response any) error {
	return errors.New("not implemented")
}

func (c *Client) submit(ctx context.Context, path string, request Request, response any) error {
	request.ID = rand.Uint64() | 1
	return c.callLeader(ctx, http.MethodPost, path, &request, response)
}

// GetStatus returns the cluster's status, also when no sequencer answers.
func (c *Client) GetStatus(ctx context.Context) (*cluster.Status, error) {
	return nil, errors.New("not implemented")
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
	return c.submit(ctx, PutTagPath, Request{Name: name, Position: position}, nil)
}

// DeleteTag deletes a tag, or returns apierror.NotFound.
func (c *Client) DeleteTag(ctx context.Context, name string) error {
	return c.submit(ctx, DeleteTagPath, Request{Name: name}, nil)
}

// GetLog returns the state of an agent's log, or apierror.NotFound if the agent
// was never opened. The read is linearizable.
func (c *Client) GetLog(ctx context.Context, agent string) (*LogInfo, error) {
	var info LogInfo
	if err := c.callLeader(ctx, http.MethodGet, LogPath+"?agent="+url.QueryEscape(agent), nil, &info); err != nil {
		return nil, err
	}
	return &info, nil
}

// AddNodes adds nodes, forms a shard if shardMembers names three log servers,
// and returns the new view. A log server outside the shard becomes a spare.
func (c *Client) AddNodes(ctx context.Context, nodes []cluster.Node, shardMembers []string) (*cluster.View, error) {
	return c.changeView(ctx, AddNodesPath, Request{Nodes: nodes, ShardMembers: shardMembers})
}

// RemoveNode removes a node permanently, and returns the new view. A spare
// replaces a shard member. An unsafe step is refused with apierror.InvalidArgument.
func (c *Client) RemoveNode(ctx context.Context, name string) (*cluster.View, error) {
	return c.changeView(ctx, RemoveNodePath, Request{Name: name})
}

// RevokeToken adds a token ID to the view's revoked tokens.
func (c *Client) RevokeToken(ctx context.Context, tokenID string) error {
	_, err := c.changeView(ctx, RevokeTokenPath, Request{Name: tokenID})
	return err
}

func (c *Client) changeView(ctx context.Context, path string, request Request) (*cluster.View, error) {
	var view cluster.View
	if err := c.submit(ctx, path, request, &view); err != nil {
		return nil, err
	}
	return &view, nil
}
