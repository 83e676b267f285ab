package resolver

import (
	"context"
	"errors"
	"fmt"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/resolver/archived"
	"github.com/civet-labs/cutlog/internal/server/resolver/store"
)

// Reads of the history: from the disk, or from the archive if it is evicted.

// maxArchiveReadCount concurrent reads bound the memory for pages.
const maxArchiveReadCount = 8

// loadReader returns the reader of the newest checkpoint.
func (s *service) loadReader(ctx context.Context) (*archived.Reader, error) {
	source, err := s.environment.Archive.GetStore()
	if err != nil {
		return nil, err
	}
	catalog, err := s.environment.Archive.LoadCatalog(ctx)
	if err != nil {
		return nil, err
	}
	reader := s.reader.Load()
	if reader == nil || reader.Number != catalog.Number {
		reader = archived.NewReader(source, catalog)
		s.reader.Store(reader)
	}
	return reader, nil
}

// readArchive holds no permit that a read of the disk needs.
func readArchive[Result any](
	ctx context.Context, s *service, read func(context.Context, *archived.Reader) (Result, error),
) (Result, error) {
	result, err := transport.RunSuspended(ctx, func(ctx context.Context) (result Result, _ error) {
		// The caller's own timeout is longer, so it learns the cause.
		ctx, cancel := context.WithTimeout(ctx, transport.PageTimeout/2)
		defer cancel()
		if err := s.archivePermits.Acquire(ctx, 1); err != nil {
			return result, err
		}
		defer s.archivePermits.Release(1)
		reader, err := s.loadReader(ctx)
		if err != nil {
			return result, err
		}
		return read(ctx, reader)
	})
	if err != nil {
		err = fmt.Errorf("read the history from the archive: %w", err)
	}
	return result, err
}

func (r *instance) readHistory(ctx context.Context, request *protocol.ReadBlocks, maxBytes int) ([]block.Encoded, error) {
	if blocks, err := r.store.ReadBlocks(request, maxBytes); !errors.Is(err, store.ErrEvicted) {
		return blocks, err
	} else if request.IsPoint {
		return nil, nil
	}
	return readArchive(ctx, r.service, func(ctx context.Context, reader *archived.Reader) ([]block.Encoded, error) {
		return reader.ReadBlocks(ctx, request, maxBytes)
	})
}

func (r *instance) readHead(ctx context.Context, position uint64) (change.Head, error) {
	if head, err := r.store.ReadHead(position); !errors.Is(err, store.ErrEvicted) {
		return head, err
	}
	return readArchive(ctx, r.service, func(ctx context.Context, reader *archived.Reader) (change.Head, error) {
		return reader.ReadHead(ctx, position)
	})
}

// readRetainedHistory is readHistory without any expired change, whether or not that is still stored.
func (r *instance) readRetainedHistory(ctx context.Context, request *protocol.ReadBlocks, maxBytes int) ([]block.Encoded, error) {
	retention := &r.environment.Views.Get().Retention
	if err := retention.CheckChange(request.GetFirstPosition()); err != nil && !request.IsEmpty() {
		return nil, err
	}
	blocks, err := r.readHistory(ctx, request, maxBytes)
	for index := 0; index < len(blocks) && err == nil; index++ {
		if blocks[index].Through.Position < retention.Oldest {
			return blocks[:index], nil
		}
		blocks[index], err = blocks[index].Clip(retention.GetLastExpired(), blocks[index].Through.Position)
	}
	return blocks, err
}
