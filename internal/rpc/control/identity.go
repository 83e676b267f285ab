package control

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// refusedSequence is never executed. The refusal has the current sequence.
const refusedSequence = 1 << 63

type (
	requestIdentity    struct{ id, sequence uint64 }
	requestIdentityKey struct{}
)

// WithRequestIdentity is for a caller that retries by itself: the write under the returned context
// gets these values of protocol.ControlRequest, and the caller gets its apierror.SequenceGap.
func WithRequestIdentity(ctx context.Context, id, sequence uint64) context.Context {
	return context.WithValue(ctx, requestIdentityKey{}, requestIdentity{id, sequence})
}

// submitRequest sends a write whose attempts have no effect after it has succeeded.
func submitRequest[Response any](
	ctx context.Context, c *Client, call protocol.Call[protocol.ControlRequest, Response], request protocol.ControlRequest,
) (*Response, error) {
	return submitWithIdentity(ctx, c, call, func(identity protocol.RequestIdentity) *protocol.ControlRequest {
		attempt := request
		attempt.ID, attempt.Sequence = identity.ID, identity.Sequence
		return &attempt
	})
}

// submitWithIdentity is submitRequest for any type of request. newRequest returns a new value for each sequence.
func submitWithIdentity[Request, Response any](
	ctx context.Context, c *Client, call protocol.Call[Request, Response], newRequest func(protocol.RequestIdentity) *Request,
) (*Response, error) {
	identity, isGiven := ctx.Value(requestIdentityKey{}).(requestIdentity)
	if !isGiven {
		identity = requestIdentity{rand.Uint64(), refusedSequence}
	}
	for {
		attempt, attemptCount := newRequest(protocol.RequestIdentity{ID: identity.id | 1, Sequence: identity.sequence}), 0
		response, err := callLeaderCountingAttempts(ctx, c, call, attempt, &attemptCount)
		if isGiven || !errors.Is(err, apierror.SequenceGap) {
			return response, err
		}
		if attemptCount > 1 && identity.sequence != refusedSequence {
			return nil, apierror.New(apierror.Unavailable, "%s may have taken effect: its response was lost, and its result has expired", call.Name)
		}
		identity.sequence = apierror.From(err).NextSequence
	}
}
