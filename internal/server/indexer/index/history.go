package index

import (
	"context"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// shortRange positions are read faster than any index, and need not wait for Pebble.
	shortRange = 256
	// A path or prefix with more than 1/denseFraction of an epoch's rows has a
	// match in most blocks, so its history is read from the blocks.
	denseFraction = 64
)

// historyPager fills one page. The positions from query.From through query.To are still to be covered.
type historyPager struct {
	*reader
	query     protocol.HistoryQuery
	changes   []change.Published
	byteCount int
	decoder   blockDecoder
}

// ListHistory returns one page of changes. query.To must be appended, and the filter valid and normalized.
func (x *Index) ListHistory(ctx context.Context, query protocol.HistoryQuery) (protocol.HistoryPage, error) {
	return runQuery(ctx, x, query.To, func(r *reader) protocol.HistoryPage { return r.readHistory(query) })
}

func (r *reader) readHistory(query protocol.HistoryQuery) protocol.HistoryPage {
	query.From = max(query.From, 1)
	p := historyPager{reader: r, query: query}
	for !p.isDone() {
		switch {
		case p.query.To-p.query.From < shortRange || query.Filter == protocol.Filter{}:
			p.readBlock()
		case query.Path != "":
			p.readByKey(query.Path + "\x00")
		case query.Agent != "":
			p.readByAgent()
		default:
			p.readByKey(formatDirectory(query.Prefix))
		}
	}
	return protocol.HistoryPage{Changes: p.changes, Next: p.getNext()}
}

func (p *historyPager) isDone() bool {
	return p.query.From > p.query.To || p.isFull() || p.work >= pageWork || p.err != nil
}

func (p *historyPager) isFull() bool {
	return p.byteCount >= pageBytes || p.query.Limit != 0 && uint64(len(p.changes)) >= p.query.Limit
}

func (p *historyPager) getNext() uint64 {
	if p.query.NewestFirst {
		return p.query.To
	}
	return p.query.From
}

// skipPast marks the positions from low through high as covered, and all before them in the direction of the query.
func (p *historyPager) skipPast(low, high uint64) {
	if p.query.NewestFirst {
		p.query.To = min(p.query.To, max(low, p.query.From)-1)
	} else {
		p.query.From = max(p.query.From, min(high, p.query.To)+1)
	}
}

func matchFilter(filter *protocol.Filter, agent string, header *change.Header) bool {
	hasPath, hasPrefix := filter.Path == "", filter.Prefix == ""
	for index := 0; index < len(header.Operations) && (!hasPath || !hasPrefix); index++ {
		path := header.Operations[index].Path
		hasPath, hasPrefix = hasPath || path == filter.Path, hasPrefix || change.HasPrefix(path, filter.Prefix)
	}
	return hasPath && hasPrefix && (filter.Agent == "" || filter.Agent == agent)
}

// readBlock adds the matching changes of the block that holds the next position.
func (p *historyPager) readBlock() {
	d, agents, first := &p.decoder, p.getAgents(), uint64(0)
	var matches []change.Published
	last := p.decodeBlock(p.getNext(), d, func() bool {
		agent := agents[d.log]
		if d.extendHash(agent); first == 0 {
			first = d.head.Position
		}
		if d.head.Position >= p.query.From && d.err == nil && matchFilter(&p.query.Filter, agent, &d.parsed) {
			receipt := change.Receipt{Agent: agent, Sequence: d.sequence, Outcome: p.expandOutcome(d)}
			matches = append(matches, change.Published{
				Receipt: receipt, Header: d.parsed, HistoryHash: d.head.HistoryHash, TreeDigest: d.head.TreeDigest, Shard: d.shard, Segment: d.segment,
			})
			p.byteCount += len(d.header) + len(agent) + 2*len(change.Hash{})
			d.parsed = change.Header{}
		}
		return d.head.Position < p.query.To
	})
	if p.query.NewestFirst {
		slices.Reverse(matches)
	}
	if remainingCount := p.query.Limit - uint64(len(p.changes)); p.query.Limit != 0 && uint64(len(matches)) > remainingCount {
		matches = matches[:remainingCount]
		first, last = matches[remainingCount-1].Position, matches[remainingCount-1].Position
	}
	p.changes = append(p.changes, matches...)
	p.skipPast(first, last)
}

// readCandidates reads the blocks of the sorted positions, which include every match from low through high.
func (p *historyPager) readCandidates(positions []uint64, low, high uint64) {
	if p.query.NewestFirst {
		slices.Reverse(positions)
	}
	hasRead := false
	for _, position := range positions {
		if position < p.query.From || position > p.query.To {
			continue
		}
		// The search for candidates may have used up the page's work, but a page must make progress.
		if hasRead && p.isDone() {
			return
		}
		p.skipPast(position+1, position-1)
		p.readBlock()
		hasRead = true
	}
	p.skipPast(low, high)
}

// readByAgent reads the agent's next run of positions.
func (p *historyPager) readByAgent() {
	log, lastSequence := p.findLog(p.query.Agent)
	sequence := p.countChangesThrough(log, lastSequence, p.query.From-1) + 1
	if p.query.NewestFirst {
		sequence = p.countChangesThrough(log, lastSequence, p.query.To)
	}
	if sequence == 0 || sequence > lastSequence {
		p.skipPast(p.query.From, p.query.To)
		return
	}
	marks, run := p.findRun(log, sequence)
	if marks = marks[:min(len(marks), maxRunRowLength)]; p.query.NewestFirst {
		end := int(sequence-run.first) + 1
		marks = run.marks[max(end-maxRunRowLength, 0):end]
	}
	positions := make([]uint64, len(marks))
	for index := range marks {
		positions[index] = marks[index].getPosition()
	}
	p.readCandidates(positions, positions[0], positions[len(positions)-1])
}

// readByKey reads, in the next position's epoch, the changes that have a row whose path starts with pathPrefix.
func (p *historyPager) readByKey(pathPrefix string) {
	epoch := p.getEpoch(p.getNext())
	low, high := max(p.getEpochBase(epoch)+1, p.query.From), min(p.getEpochBase(epoch+1), p.query.To)
	// Scanning the range itself bounds what the index is worth, too.
	rowLimit := min(max(p.epochLength/denseFraction, shortRange), (high-low+1)*recordWork)
	if positions, isSparse := p.findPositions(epoch, pathPrefix, high, rowLimit); isSparse {
		p.readCandidates(positions, low, high)
		return
	}
	for p.readBlock(); !p.isDone() && p.getEpoch(p.getNext()) == epoch; {
		p.readBlock()
	}
}

// findPositions returns the sorted positions of an epoch's rows whose path starts
// with pathPrefix, at least through position high, unless there are more than rowLimit.
func (r *reader) findPositions(epoch uint32, pathPrefix string, high, rowLimit uint64) (positions []uint64, isSparse bool) {
	defer r.closeIterators(len(r.openIterators))
	r.waitForRows(high)
	for _, kind := range []byte{touchKind, versionKind} {
		iterator := r.openRange(append(appendEpochPrefix(nil, epoch, kind), pathPrefix...))
		for isValid := iterator != nil && iterator.First(); isValid; isValid = iterator.Next() {
			if r.work++; uint64(len(positions)) >= rowLimit {
				return nil, false
			}
			_, position := parsePathVersion(iterator.Key())
			positions = append(positions, position)
		}
	}
	slices.Sort(positions)
	return positions, true
}
