package index

import (
	"context"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// maxOutcomesPerLog keeps one log from filling a page of outcomes.
const maxOutcomesPerLog = 1024

// FindChange returns an appended change by its identity, or NotFound.
func (x *Index) FindChange(ctx context.Context, agent string, sequence uint64) (*change.Published, error) {
	log, lastSequence := x.findLog(agent)
	if sequence == 0 || sequence > lastSequence {
		return nil, apierror.New(apierror.NotFound, "change %d of agent %s is not published", sequence, agent)
	}
	return runQuery(ctx, x, 0, func(r *reader) *change.Published {
		position := r.findPosition(log, sequence)
		if page := r.readHistory(protocol.HistoryQuery{From: position, To: position}); r.err == nil {
			return &page.Changes[0]
		}
		return nil
	})
}

// ListOutcomes returns one page of outcomes, and the cursors that it did not get
// to. For each other cursor whose change is appended, the page has at least that
// outcome, and then those of the next sequences.
func (x *Index) ListOutcomes(ctx context.Context, cursors []protocol.LogCursor) (outcomes []protocol.LogOutcome, unread []protocol.LogCursor, err error) {
	outcomes, err = runQuery(ctx, x, 0, func(r *reader) []protocol.LogOutcome {
		pager := outcomePager{reader: r}
		for unread = cursors; len(unread) > 0 && !pager.isFull(); unread = unread[1:] {
			pager.readLog(unread[0])
		}
		return pager.outcomes
	})
	if err != nil {
		return nil, cursors, err
	}
	return outcomes, unread, nil
}

type outcomePager struct {
	*reader
	outcomes  []protocol.LogOutcome
	byteCount int
	decoder   blockDecoder
}

func (p *outcomePager) isFull() bool {
	return p.byteCount >= pageBytes || p.work >= pageWork || p.err != nil
}

func (p *outcomePager) readLog(cursor protocol.LogCursor) {
	if cursor.Next == 0 || cursor.Next > p.getLastSequence(cursor.Log) {
		return
	}
	marks, _ := p.findRun(cursor.Log, cursor.Next)
	for offset, next := range marks[:min(len(marks), maxOutcomesPerLog)] {
		outcome := change.Outcome{Status: change.StatusApplied, Position: next.getPosition()}
		if p.byteCount += entryOverheadBytes; !next.isApplied() {
			outcome = p.readUnappliedOutcome(outcome.Position)
		}
		p.outcomes = append(p.outcomes, protocol.LogOutcome{Log: cursor.Log, Sequence: cursor.Next + uint64(offset), Outcome: outcome})
		if p.isFull() {
			return
		}
	}
}

// readUnappliedOutcome must be quick: late outcomes cause more conflicts, so a slow catch-up
// would increase its own work (journal/outcome-delivery.md).
func (p *outcomePager) readUnappliedOutcome(position uint64) change.Outcome {
	d := &p.decoder
	d.start(p.loadBlock(position).getData())
	if d.seek(position); d.err == nil {
		d.parseHeader()
	}
	if p.checkIntact(d.err); p.err != nil {
		return change.Outcome{}
	}
	p.byteCount += len(d.header)
	return p.expandOutcome(d)
}

type changeID struct {
	agent    string
	sequence uint64
}

type changeWait struct {
	appended    chan struct{}
	waiterCount int
}

// WaitForChange returns once a change is appended, or the cause when ctx ends.
func (x *Index) WaitForChange(ctx context.Context, agent string, sequence uint64) error {
	id := changeID{agent, sequence}
	x.mutex.Lock()
	if log, found := x.logs.ids[agent]; found && x.logs.sequences[log] >= sequence {
		x.mutex.Unlock()
		return nil
	}
	wait := x.changeWaits[id]
	if wait == nil {
		wait = &changeWait{appended: make(chan struct{})}
		x.changeWaits[id] = wait
	}
	wait.waiterCount++
	x.mutex.Unlock()
	defer func() {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		if wait.waiterCount--; wait.waiterCount == 0 {
			delete(x.changeWaits, id)
		}
	}()
	select {
	case <-wait.appended:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
