package index

import (
	"context"

	"github.com/civet-labs/cutlog/internal/apierror"
	"github.com/civet-labs/cutlog/internal/change"
	"github.com/civet-labs/cutlog/internal/indexquery"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// maxOutcomesPerPage bounds the result of ListOutcomes.
const maxOutcomesPerPage = 1024

// FindChange returns an appended change by its identity, or NotFound.
func (x *Index) FindChange(ctx context.Context, agent string, sequence uint64) (*change.Published, error) {
	log, lastSequence := x.FindLog(agent)
	if sequence == 0 || sequence > lastSequence {
		return nil, apierror.New(apierror.NotFound, "change %d of agent %s is not published", sequence, agent)
	}
	return runQuery(ctx, x, 0, func(r *reader) *change.Published {
		position := r.findPosition(log, sequence)
		if page := r.readHistory(indexquery.HistoryQuery{From: position, To: position}); r.err == nil {
			return &page.Changes[0]
		}
		return nil
	})
}

// ListOutcomes returns the outcomes of a log's consecutive changes from sequence
// next on. It returns at least one if that change is appended.
func (x *Index) ListOutcomes(ctx context.Context, log protocol.LogID, next uint64) ([]protocol.LogOutcome, error) {
	if next == 0 || next > x.GetLastSequence(log) {
		return nil, nil
	}
	return runQuery(ctx, x, 0, func(r *reader) (outcomes []protocol.LogOutcome) {
		marks, _ := r.findRun(log, next)
		var decoder blockDecoder
		byteCount := 0
		for offset, nextMark := range marks[:min(len(marks), maxOutcomesPerPage)] {
			if byteCount >= pageBytes || r.work >= pageWork || r.err != nil {
				break
			}
			outcome := change.Outcome{Status: change.StatusApplied, Position: nextMark.getPosition()}
			if !nextMark.isApplied() {
				r.decodeBlock(outcome.Position, &decoder, func() bool { return decoder.head.Position < outcome.Position })
				if decoder.parseHeader(); r.err == nil {
					outcome = r.expandOutcome(&decoder)
				}
				byteCount += len(decoder.header)
			}
			outcomes = append(outcomes, protocol.LogOutcome{Log: log, Sequence: next + uint64(offset), Outcome: outcome})
		}
		return outcomes
	})
}
