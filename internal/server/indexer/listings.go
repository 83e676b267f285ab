package indexer

import (
	"context"
	"errors"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/indexer/slotstore"
)

// batchGracePeriod bounds the time for which a listing waits for the later positions of its batch.
const batchGracePeriod = 20 * time.Millisecond

// prepareListings waits for the lowest position of request, and briefly for the highest. It returns the last readable position.
func (r *slotReader) prepareListings(ctx context.Context, request *protocol.ListDirectories) (uint64, error) {
	var lowest, highest uint64
	for index, query := range request.Queries {
		if highest = max(highest, query.Position); index == 0 || query.Position < lowest {
			lowest = query.Position
		}
	}
	if _, err := r.prepareRead(ctx, protocol.PositionSelector{Position: lowest}, request.Slots); err != nil {
		return 0, err
	} else if r.getReadablePosition(request.Slots) >= highest {
		return highest, nil
	}
	return transport.RunSuspended(ctx, func(ctx context.Context) (uint64, error) {
		ctx, cancel := context.WithTimeout(ctx, batchGracePeriod)
		defer cancel()
		_ = r.waitForSlots(ctx, highest, request.Slots) // a query that remains unreadable gets no page
		return max(lowest, r.getReadablePosition(request.Slots)), nil
	})
}

func (r *slotReader) listDirectories(ctx context.Context, request *protocol.ListDirectories) (*protocol.DirectoryPages, error) {
	if err := change.CheckLimit("directory count", len(request.Queries), protocol.MaxDirectoryQueryCount); err != nil {
		return nil, err
	}
	readable, err := r.prepareListings(ctx, request)
	if err != nil {
		return nil, err
	}
	return readRetained(ctx, r, func(ctx context.Context, retention *cluster.Retention) (*protocol.DirectoryPages, error) {
		response, byteCount := &protocol.DirectoryPages{Pages: make([]*protocol.TreePage, len(request.Queries))}, 0
		for index, query := range request.Queries {
			prefix, err := change.NormalizePrefix(query.Prefix)
			if err != nil || query.Position > readable || retention.CheckTree(query.Position) != nil || byteCount >= protocol.MaxPointBytes {
				continue
			}
			page, _, err := r.store.ReadTree(ctx, &protocol.ReadTree{
				Slots: request.Slots, Position: query.Position, Prefix: prefix, OnlyChildren: true, MaxPageBytes: request.MaxPageBytes,
			})
			if errors.Is(err, slotstore.ErrNeedsArchive) {
				continue
			} else if err != nil {
				return nil, err
			}
			response.Pages[index], byteCount = page, byteCount+page.GetPayloadSize()
		}
		return response, nil
	})
}
