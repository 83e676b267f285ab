package follow

import (
	"context"
	"sync"
	"weak"

	"golang.org/x/sync/semaphore"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// page is one response of a resolver. What a follower derives from it serves all followers.
type page struct {
	*protocol.BlockPage

	decodeMutex sync.Mutex
	// decoded is ten times as large as the page, so it lasts only while followers use it.
	decoded weak.Pointer[decodedPage]

	// conflictLock guards the remaining fields. Its holder may wait for other nodes.
	conflictLock *semaphore.Weighted
	hasConflicts bool
	conflicts    []protocol.CompleteConflicts
}

type decodedPage struct {
	blocks []*block.Block
	// matches maps each protocol.Filter that has been applied to its []block.Reference.
	matches sync.Map
}

func newPage(response *protocol.BlockPage) *page {
	return &page{BlockPage: response, conflictLock: semaphore.NewWeighted(1)}
}

func (p *page) decodeBlocks() (*decodedPage, error) {
	p.decodeMutex.Lock()
	defer p.decodeMutex.Unlock()
	if decoded := p.decoded.Value(); decoded != nil {
		return decoded, nil
	}
	blocks, err := block.DecodePage(p.Compressed)
	if err != nil {
		return nil, err
	}
	decoded := &decodedPage{blocks: blocks}
	p.decoded = weak.Make(decoded)
	return decoded, nil
}

func (d *decodedPage) selectChanges(isSelected func(*block.Record) bool) (selected []block.Reference) {
	for _, source := range d.blocks {
		for index := range source.Records {
			if isSelected(&source.Records[index]) {
				selected = append(selected, block.Reference{Source: source, Position: source.GetPosition(index)})
			}
		}
	}
	return selected
}

// appendMatches appends the changes that request selects.
func (p *page) appendMatches(
	ctx context.Context, changes []change.Published, history History, request *protocol.FollowHistory,
) ([]change.Published, error) {
	decoded, err := p.decodeBlocks()
	if err != nil {
		return nil, err
	}
	matches, found := decoded.matches.Load(request.Filter)
	if !found {
		matches = decoded.selectChanges(func(record *block.Record) bool { return request.Matches(record.Agent, record.Header.Operations) })
		decoded.matches.Store(request.Filter, matches)
	}
	references := matches.([]block.Reference)
	for len(references) > 0 && references[0].Position < request.From {
		references = references[1:]
	}
	expanded, err := history.ExpandChanges(ctx, references)
	if err != nil {
		return nil, err
	}
	return append(changes, expanded...), nil
}

// getConflicts returns the complete conflicts of the changes that have a deferred winner.
func (p *page) getConflicts(ctx context.Context, history History) ([]protocol.CompleteConflicts, error) {
	return transport.RunSuspended(ctx, func(ctx context.Context) (_ []protocol.CompleteConflicts, err error) {
		if err := p.conflictLock.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer p.conflictLock.Release(1)
		if !p.hasConflicts {
			p.conflicts, err = p.lookUpConflicts(ctx, history)
			p.hasConflicts = err == nil
		}
		return p.conflicts, err
	})
}

func (p *page) lookUpConflicts(ctx context.Context, history History) ([]protocol.CompleteConflicts, error) {
	decoded, err := p.decodeBlocks()
	if err != nil {
		return nil, err
	}
	losers, err := history.ExpandChanges(ctx, decoded.selectChanges((*block.Record).HasDeferredWinner))
	if err != nil {
		return nil, err
	}
	conflicts := make([]protocol.CompleteConflicts, len(losers))
	for index, published := range losers {
		conflicts[index] = protocol.CompleteConflicts{Position: published.Position, Conflicts: published.Conflicts}
	}
	return conflicts, nil
}
