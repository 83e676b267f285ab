package client

import (
	"context"
	"iter"
)

// ListHistory yields the changes that filter selects, losing ones included, in
// position order. If filter.To is 0, it ends at the current head.
func (c *Client) ListHistory(ctx context.Context, filter HistoryFilter) iter.Seq2[*PublishedChange, error] {
	return c.reader.ListHistory(ctx, filter)
}

// FollowHistory yields the changes that filter selects as they are published,
// and progress events, until ctx ends or it reaches a nonzero filter.To. It
// resumes by itself when a node fails. To resume in another process, set
// filter.From to the last event's Position plus 1.
func (c *Client) FollowHistory(ctx context.Context, filter HistoryFilter) iter.Seq2[HistoryEvent, error] {
	return c.reader.FollowHistory(ctx, filter)
}

// GetChange returns the change at position.
func (c *Client) GetChange(ctx context.Context, position uint64) (*PublishedChange, error) {
	return c.reader.GetChange(ctx, position)
}

// ListChangeDifferences yields what a change did to each file or, if it lost,
// what it would have done to the bases that it named.
func (c *Client) ListChangeDifferences(ctx context.Context, published *PublishedChange) iter.Seq2[Difference, error] {
	return c.reader.ListChangeDifferences(ctx, published)
}

// ReadChangeFile returns the content that the change at position put at path,
// even if the change lost.
func (c *Client) ReadChangeFile(ctx context.Context, position uint64, path string) (File, error) {
	return c.reader.ReadChangeFile(ctx, position, path)
}

// ListTags returns every tag, sorted by name.
func (c *Client) ListTags(ctx context.Context) ([]Tag, error) { return c.reader.ListTags(ctx) }

// SetTag creates or moves a tag. position must be published.
func (c *Client) SetTag(ctx context.Context, name string, position uint64) error {
	return c.reader.SetTag(ctx, name, position)
}

// DeleteTag deletes a tag, or returns ErrNotFound.
func (c *Client) DeleteTag(ctx context.Context, name string) error {
	return c.reader.DeleteTag(ctx, name)
}

// GetStatus returns the health of every node.
func (c *Client) GetStatus(ctx context.Context) (*ClusterStatus, error) {
	return c.reader.GetStatus(ctx)
}
