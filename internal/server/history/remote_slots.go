package history

import (
	"context"
	"iter"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/indexquery"
	"github.com/civet-labs/cutlog/internal/rpc/resolverquery"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/node"
)

// RemoteSlots reads rows at their owners.
type RemoteSlots struct{ Owners *indexquery.Client }

// ListPositions implements Slots.
func (r RemoteSlots) ListPositions(ctx context.Context, query protocol.PositionQuery) (*protocol.PositionPage, error) {
	return transport.RunSuspended(ctx, func(ctx context.Context) (*protocol.PositionPage, error) {
		return r.Owners.ListPositions(ctx, query)
	})
}

// ListReceipts implements Slots.
func (r RemoteSlots) ListReceipts(ctx context.Context, position uint64, cursor protocol.ReceiptCursor) ([]protocol.StoredReceipt, error) {
	return transport.RunSuspended(ctx, func(ctx context.Context) ([]protocol.StoredReceipt, error) {
		return r.Owners.ListReceipts(ctx, position, cursor)
	})
}

// FindWinners implements Slots.
func (r RemoteSlots) FindWinners(ctx context.Context, position uint64, queries []protocol.WinnerQuery) ([]protocol.Winner, error) {
	return transport.RunSuspended(ctx, func(ctx context.Context) ([]protocol.Winner, error) {
		return r.Owners.FindWinners(ctx, position, queries)
	})
}

// ListFiles implements Slots.
func (r RemoteSlots) ListFiles(ctx context.Context, position uint64, prefix, after string) iter.Seq2[change.Entry, error] {
	return iterateSuspended(ctx, r.Owners.WithStartAfter(after).ListEntries(ctx, position, prefix))
}

// ListDifferences implements Slots.
func (r RemoteSlots) ListDifferences(ctx context.Context, from, to uint64, prefix string) iter.Seq2[change.Difference, error] {
	return iterateSuspended(ctx, r.Owners.ListDifferences(ctx, from, to, prefix))
}

// iterateSuspended waits for each element inside transport.Suspend.
func iterateSuspended[T any](ctx context.Context, elements iter.Seq2[T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		next, stop := iter.Pull2(elements)
		defer stop()
		for hasMore := true; hasMore; {
			element, err := transport.RunSuspended(ctx, func(context.Context) (element T, err error) {
				element, err, hasMore = next()
				return element, err
			})
			hasMore = (hasMore || err != nil) && yield(element, err) && err == nil
		}
	}
}

// slotsWithoutFeed implements Slots on a node that is not an indexer.
type slotsWithoutFeed struct {
	RemoteSlots
	environment *node.Environment
}

// NewWithoutSlots returns the history of a node that is not an indexer.
func NewWithoutSlots(environment *node.Environment) *History {
	slots := slotsWithoutFeed{RemoteSlots{indexquery.NewClient(environment.Dialer)}, environment}
	return New(resolverquery.NewClient(environment.Dialer, nil), slots)
}

// ResolvePosition implements Slots, by an indexer's feed.
func (s slotsWithoutFeed) ResolvePosition(ctx context.Context, selector protocol.PositionSelector) (uint64, error) {
	head, err := transport.RunSuspended(ctx, func(ctx context.Context) (change.Head, error) { return s.Owners.GetState(ctx, selector) })
	return head.Position, err
}

// IsLagging implements Slots.
func (slotsWithoutFeed) IsLagging() bool { return false }

// GetRetention implements Slots.
func (s slotsWithoutFeed) GetRetention() *cluster.Retention {
	return &s.environment.Views.Get().Retention
}

// GetCheckpointPosition implements Slots.
func (s slotsWithoutFeed) GetCheckpointPosition() uint64 {
	return s.environment.Archive.GetCheckpoint().Head.Position
}
