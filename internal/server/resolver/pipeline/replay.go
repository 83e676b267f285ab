package pipeline

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
)

// ReplayPage is some blocks of a history, as input for the pipeline.
type replayPage struct {
	after, through change.Head
	changes        []ordering.Change
}

// GetChanges returns the page's changes, in position order.
func (p replayPage) GetChanges() []ordering.Change { return p.changes }

// DecodePage returns the positions of consecutive blocks that follow after.
func DecodePage(blocks []block.Encoded, after uint64) (page replayPage, _ error) {
	if len(blocks) == 0 {
		return page, fmt.Errorf("%w: no block follows position %d", codec.ErrMalformed, after)
	}
	for index, encoded := range blocks {
		decoded, err := block.DecodeRange(encoded.Data, after, encoded.Through.Position)
		if err != nil {
			return page, err
		}
		if page.through = decoded.Through; index == 0 {
			page.after = decoded.After
		}
		for offset := range decoded.Records {
			record := &decoded.Records[offset]
			page.changes = append(page.changes, ordering.Change{
				Position: decoded.GetPosition(offset), CutNumber: decoded.CutNumber, Log: record.Log, Segment: record.Segment,
				Shard: record.Shard, Sequence: record.Sequence, Agent: record.Agent, Header: record.EncodedHeader, RecordHash: record.RecordHash,
			})
		}
	}
	return page, nil
}

// ReplayPage resolves a page's changes again, and verifies the hashes before and after them.
func (p *Pipeline) ReplayPage(page replayPage, prepare PrepareFunc) error {
	if p.State.GetHead() == page.after {
		if p.ResolveChanges(page.changes, prepare); p.State.GetHead() == page.through {
			return p.State.Logs.GetError()
		}
	}
	return cmp.Or(p.State.Logs.GetError(),
		fmt.Errorf("%w: the blocks do not have the hashes computed for position %d", codec.ErrMalformed, p.State.GetHead().Position))
}

type readBlocksFunc func(context.Context, *protocol.ReadBlocks) ([]block.Encoded, error)

// ReplayHistory brings the state to at least the position through, from the resolver's own history or a peer's.
// It reads the next page while it resolves one. If the history is wrong, the error wraps codec.ErrMalformed.
func (p *Pipeline) ReplayHistory(ctx context.Context, through uint64, readBlocks readBlocksFunc, prepare PrepareFunc) error {
	group, ctx := errgroup.WithContext(ctx)
	pages, position := make(chan replayPage), p.State.GetHead().Position
	group.Go(func() error {
		defer close(pages)
		for position < through && ctx.Err() == nil {
			blocks, err := readBlocks(ctx, &protocol.ReadBlocks{From: position + 1, To: through})
			if err != nil {
				return err
			}
			page, err := DecodePage(blocks, position)
			if err != nil {
				return err
			}
			select {
			case pages <- page:
				position = page.through.Position
			case <-ctx.Done():
			}
		}
		return ctx.Err()
	})
	group.Go(func() error {
		for page := range pages {
			if err := p.ReplayPage(page, prepare); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}
