package indexquery

import (
	"context"
	"errors"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// WithBoundedCalls returns a copy of c whose page timeout also applies to each call for files, a state or a change.
func (c *Client) WithBoundedCalls() *Client {
	copied := *c
	copied.callTimeout = c.pageTimeout
	return &copied
}

// RunWithCallTimeout fails as Unavailable if c bounds its calls, and call receives nothing for that long.
func RunWithCallTimeout[T any](ctx context.Context, c *Client, call func(context.Context) (T, error)) (T, error) {
	if c.callTimeout == 0 {
		return call(ctx)
	}
	callContext, cancel := withRunningTimeout(ctx, c.callTimeout)
	defer cancel()
	result, err := call(callContext)
	if err != nil && callContext.Err() != nil && ctx.Err() == nil {
		err = apierror.New(apierror.Unavailable, "the cluster did not serve a request within %s: %s", c.callTimeout, apierror.From(err).Message)
	}
	return result, err
}

// callAtPosition runs call, which sends at. It splits at.Wait among several calls, so that a node that waits is not taken for a silent one.
func callAtPosition[T any](
	ctx context.Context, c *Client, at *protocol.PositionSelector, call func(context.Context) (T, error),
) (T, error) {
	if c.callTimeout == 0 {
		return call(ctx)
	}
	for remaining := at.Wait; ; remaining -= at.Wait {
		at.Wait = min(remaining, c.callTimeout/2)
		if result, err := RunWithCallTimeout(ctx, c, call); at.Wait == remaining || !errors.Is(err, apierror.PositionNotPublished) {
			return result, err
		}
	}
}
