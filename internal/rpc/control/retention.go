package control

import (
	"context"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// GetRetention says which positions are readable. The read is linearizable.
func (c *Client) GetRetention(ctx context.Context) (cluster.Retention, error) {
	return dereferenceRetention(callLeader(ctx, c, protocol.GetRetention, &protocol.Empty{}))
}

// StartCollection returns the retention that request commits, or would commit. If nothing more expires, its generation is the current one.
func (c *Client) StartCollection(ctx context.Context, request protocol.CollectionRequest) (cluster.Retention, error) {
	return dereferenceRetention(submitWithIdentity(ctx, c, protocol.StartCollection,
		func(identity protocol.RequestIdentity) *protocol.CollectionRequest {
			attempt := request
			attempt.Identity = identity
			return &attempt
		}))
}

// StartRedaction is StartCollection for a redaction.
func (c *Client) StartRedaction(ctx context.Context, request protocol.RedactionRequest) (cluster.Retention, error) {
	return dereferenceRetention(submitWithIdentity(ctx, c, protocol.StartRedaction,
		func(identity protocol.RequestIdentity) *protocol.RedactionRequest {
			attempt := request
			attempt.Identity = identity
			return &attempt
		}))
}

// SetMaxAge makes the leader collect the positions that are older than seconds. With 0 it collects none.
func (c *Client) SetMaxAge(ctx context.Context, seconds uint64) (cluster.Retention, error) {
	return dereferenceRetention(submitWithIdentity(ctx, c, protocol.SetMaxAge,
		func(identity protocol.RequestIdentity) *protocol.MaxAgeRequest {
			return &protocol.MaxAgeRequest{Identity: identity, Seconds: seconds}
		}))
}

// WaitForCollection returns when neither the archive nor a running node holds what generation has removed.
// The nodes that it returns are down or removed, and may still hold that. observe is as in Backup.
func (c *Client) WaitForCollection(ctx context.Context, generation uint64, observe func(waitsFor string)) ([]cluster.Node, error) {
	progress, err := c.pollProgress(ctx, protocol.PollCollection, generation, observe)
	return progress.UnpurgedNodes, err
}

// GetView returns the dialer's view, which FetchView updates.
func (c *Client) GetView() *cluster.View { return c.dialer.Views.Get() }

func dereferenceRetention(retention *cluster.Retention, err error) (cluster.Retention, error) {
	if err != nil {
		return cluster.Retention{}, err
	}
	return *retention, nil
}
