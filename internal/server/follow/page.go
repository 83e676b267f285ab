package follow

import (
	"cmp"
	"context"
	"sync"
	"weak"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// concurrentLookupCount changes of one page have their winners looked up at a time.
const concurrentLookupCount = 16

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
	// matches maps each protocol.Filter that has been applied to its []selectedChange.
	matches sync.Map
}

type selectedChange struct {
	source   *block.Block
	position uint64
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

func (d *decodedPage) selectChanges(isSelected func(*block.Record) bool) (selected []selectedChange) {
	for _, source := range d.blocks {
		for index := range source.Records {
			if isSelected(&source.Records[index]) {
				selected = append(selected, selectedChange{source, source.GetPosition(index)})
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
	for _, match := range matches.([]selectedChange) {
		if match.position >= request.From {
			published, err := history.ExpandChange(ctx, match.source, match.position)
			if err != nil {
				return nil, err
			}
			changes = append(changes, published)
		}
	}
	return changes, nil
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
	losers := decoded.selectChanges((*block.Record).HasDeferredWinner)
	conflicts := make([]protocol.CompleteConflicts, len(losers))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrentLookupCount)
	for index := 0; index < len(losers) && groupContext.Err() == nil; index++ {
		group.Go(func() error {
			published, err := history.ExpandChange(groupContext, losers[index].source, losers[index].position)
			conflicts[index] = protocol.CompleteConflicts{Position: published.Position, Conflicts: published.Conflicts}
			return err
		})
	}
	return conflicts, cmp.Or(group.Wait(), ctx.Err())
}
