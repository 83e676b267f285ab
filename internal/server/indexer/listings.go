package indexer

import (
	"context"
	"errors"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/indexer/slotstore"
)

func (r *slotReader) listDirectories(ctx context.Context, request *protocol.ListDirectories) (*protocol.DirectoryPages, error) {
	if err := change.CheckLimit("directory count", len(request.Queries), protocol.MaxDirectoryQueryCount); err != nil {
		return nil, err
	}
	var at protocol.PositionSelector
	for _, query := range request.Queries {
		at.Position = max(at.Position, query.Position)
	}
	if _, err := r.prepareRead(ctx, at, request.Slots); err != nil {
		return nil, err
	}
	return readRetained(ctx, r, func(ctx context.Context, retention *cluster.Retention) (*protocol.DirectoryPages, error) {
		response, byteCount := &protocol.DirectoryPages{Pages: make([]*protocol.TreePage, len(request.Queries))}, 0
		for index, query := range request.Queries {
			prefix, err := change.NormalizePrefix(query.Prefix)
			if err != nil || retention.CheckTree(query.Position) != nil || byteCount >= protocol.MaxPointBytes {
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
