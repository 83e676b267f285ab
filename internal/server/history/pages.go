package history

import (
	"cmp"
	"context"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
)

const (
	// A page ends at pageBytes, or after the work of decoding pageWork changes. One request to the slots counts as positionPageWork.
	pageBytes        = 512 << 10
	pageWork         = 1 << 14
	positionPageWork = 512
	// Deferred winners take any time, so a page also ends with the first batch that is found after pageDuration.
	pageDuration = 250 * time.Millisecond
	// shortRange positions are read from the blocks in less time than the slots take to list them.
	shortRange = 256
)

// ListHistory is the handler of protocol.ListHistory.
func (h *History) ListHistory(ctx context.Context, request *protocol.HistoryQuery) (*protocol.HistoryPage, error) {
	query := *request
	if err := query.Normalize(); err != nil {
		return nil, err
	}
	if _, err := h.slots.ResolvePosition(ctx, protocol.PositionSelector{Mode: protocol.AtPosition, Position: query.To}); err != nil {
		return nil, err
	}
	query.From = max(query.From, 1)
	if err := h.slots.GetRetention().CheckChange(query.From); err != nil && query.From <= query.To {
		return nil, err
	}
	return h.readPage(ctx, query)
}

// pager fills one page. The positions from query.From through query.To are still to be covered.
type pager struct {
	history         *History
	query           protocol.HistoryQuery
	changes         []change.Published
	byteCount, work int
	deadline        time.Time
	// isLate means that the winners of the last change were found after deadline.
	isLate bool
	// losers have deferred winners, which are looked up together. Until then their elements of changes, at loserIndexes, are empty.
	losers       []block.Reference
	loserIndexes []int
}

// readPage asks the slots for the positions of a filter only if more than shortRange remain.
func (h *History) readPage(ctx context.Context, query protocol.HistoryQuery) (_ *protocol.HistoryPage, err error) {
	p := pager{history: h, query: query, deadline: time.Now().Add(pageDuration)}
	for !p.isDone() && err == nil {
		if p.query.To-p.query.From < shortRange || query.Filter == (protocol.Filter{}) {
			_, err = p.readBlocks(ctx, nil)
		} else {
			err = p.readCandidates(ctx)
		}
	}
	if err == nil {
		err = p.expandLosers(ctx)
	}
	if err != nil {
		return nil, err
	}
	return &protocol.HistoryPage{Changes: p.changes, Next: p.getNext()}, nil
}

func (p *pager) isDone() bool { return p.query.From > p.query.To || p.isFull() || p.work >= pageWork }

func (p *pager) isFull() bool {
	return p.isLate || p.byteCount >= pageBytes || p.query.Limit != 0 && uint64(len(p.changes)) >= p.query.Limit
}

func (p *pager) getNext() uint64 {
	if p.query.NewestFirst {
		return p.query.To
	}
	return p.query.From
}

// skipTo marks the positions before next, in the direction of the query, as covered.
func (p *pager) skipTo(next uint64) {
	if p.query.NewestFirst {
		p.query.To = min(p.query.To, max(next, p.query.From-1))
	} else {
		p.query.From = max(p.query.From, min(next, p.query.To+1))
	}
}

// readCandidates covers one page of the positions that have the filter's most selective row.
func (p *pager) readCandidates(ctx context.Context) error {
	query := protocol.PositionQuery{From: p.query.From, To: p.query.To, NewestFirst: p.query.NewestFirst, Limit: maxPositionsPerRequest}
	switch {
	case p.query.Path != "":
		query.Path = p.query.Path
	case p.query.Agent != "":
		query.Agent = p.query.Agent
	default:
		query.Prefix = p.query.Prefix
	}
	if p.work == 0 {
		query.Limit = min(query.Limit, cmp.Or(p.query.Limit, query.Limit))
	}
	page, err := p.history.slots.ListPositions(ctx, query)
	if err != nil {
		return err
	}
	isComplete := len(page.Positions) == 0
	if !isComplete {
		isComplete, err = p.readBlocks(ctx, page.Positions)
	}
	if p.work += positionPageWork; isComplete {
		p.skipTo(page.Next)
	}
	return err
}

// readBlocks adds the matches in the blocks of the candidate positions or, without any, of the whole range.
func (p *pager) readBlocks(ctx context.Context, candidates []uint64) (isComplete bool, _ error) {
	request := protocol.ReadBlocks{From: p.query.From, To: p.query.To, NewestFirst: p.query.NewestFirst, Positions: candidates}
	if limit := p.query.Limit; p.query.Filter == (protocol.Filter{}) && limit != 0 && limit <= request.To-request.From {
		if request.NewestFirst {
			request.From = request.To + 1 - limit
		} else {
			request.To = request.From + limit - 1
		}
	}
	reader := blockReader{history: p.history, remaining: request}
	for !reader.remaining.IsEmpty() && !p.isDone() {
		source, err := reader.readBlock(ctx)
		if err == nil {
			err = p.addMatches(ctx, source)
		}
		if err != nil {
			return false, err
		}
	}
	return reader.remaining.IsEmpty() && !p.isFull(), nil
}

func (p *pager) addMatches(ctx context.Context, source *block.Block) error {
	if p.work += len(source.Records); p.query.NewestFirst {
		p.skipTo(source.Through.Position)
	} else {
		p.skipTo(source.After.Position + 1)
	}
	for p.query.From <= p.query.To && source.Contains(p.getNext()) && !p.isFull() {
		position := p.getNext()
		record := source.GetRecord(position)
		if p.work += len(record.Header.Operations) / 4; p.query.Matches(record.Agent, record.Header.Operations) {
			if err := p.addChange(ctx, source, position); err != nil {
				return err
			}
		}
		if p.query.NewestFirst {
			p.query.To--
		} else {
			p.query.From++
		}
	}
	return nil
}

func (p *pager) addChange(ctx context.Context, source *block.Block, position uint64) error {
	record := source.GetRecord(position)
	if p.query.OmitsLargeChanges && len(record.EncodedHeader) > protocol.LargeHeaderBytes {
		var omitted change.Published
		omitted.Position = position
		p.changes = append(p.changes, omitted)
		return nil
	}
	if p.byteCount += len(record.EncodedHeader) + len(record.Agent) + 2*len(change.Hash{}); !record.HasDeferredWinner() {
		p.changes = append(p.changes, source.GetPublished(position))
		return nil
	}
	p.losers, p.loserIndexes = append(p.losers, block.Reference{Source: source, Position: position}), append(p.loserIndexes, len(p.changes))
	if p.changes = append(p.changes, change.Published{}); len(p.losers) < concurrentLookupCount && !time.Now().After(p.deadline) {
		return nil
	}
	return p.expandLosers(ctx)
}

func (p *pager) expandLosers(ctx context.Context) error {
	expanded, err := p.history.ExpandChanges(ctx, p.losers)
	if err != nil {
		return err
	}
	for index, published := range expanded {
		p.changes[p.loserIndexes[index]] = published
	}
	p.losers, p.loserIndexes, p.isLate = nil, nil, time.Now().After(p.deadline)
	return nil
}
