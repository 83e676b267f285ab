package outcomes

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/indexer/outcomes/delivery"
)

const (
	// Slots that do not respond within receiptTimeout are replaced by a scan of the history.
	receiptTimeout = time.Second
	// lookupTimeout is long, because a receipt or a winner may take such a scan.
	lookupTimeout = 10 * time.Minute
	// One lookup reads concurrentCursorCount cursors from the slots at a time.
	concurrentCursorCount = 16
)

func (s *Service) runLookup(lookup *delivery.Lookup) {
	found, err := s.readOutcomes(lookup)
	if err != nil {
		found = nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.machine.FinishLookup(lookup, found)
}

func (s *Service) readOutcomes(lookup *delivery.Lookup) (*protocol.FoundOutcomes, error) {
	ctx, cancel := context.WithTimeout(s.lifetime, lookupTimeout)
	defer cancel()
	switch lookup.Source {
	case delivery.FromResolver:
		return s.resolvers.ReadOutcomes(ctx, &lookup.ReadOutcomes)
	case delivery.FromHistory:
		published, err := s.history.GetChange(ctx, lookup.Positions[0])
		if err != nil {
			return nil, err
		}
		return &protocol.FoundOutcomes{Runs: []protocol.OutcomeRun{{Outcomes: []change.Outcome{published.Outcome}}}}, nil
	default:
		receipts, err := s.readReceipts(ctx, lookup)
		if err != nil {
			return nil, err
		}
		runs, err := s.history.ListOutcomes(ctx, receipts)
		return &protocol.FoundOutcomes{Runs: runs}, err
	}
}

// readReceipts returns the receipts of each cursor. After the first failure of the slots, one scan serves the remaining cursors.
func (s *Service) readReceipts(ctx context.Context, lookup *delivery.Lookup) ([][]protocol.StoredReceipt, error) {
	receipts := make([][]protocol.StoredReceipt, len(lookup.Cursors))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrentCursorCount)
	for index, cursor := range lookup.Cursors {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(groupContext, receiptTimeout)
			defer cancel()
			if ctx.Err() != nil || lookup.Through == 0 {
				return ctx.Err()
			}
			found, err := s.slots.ListReceipts(ctx, lookup.Through, cursor)
			if err == nil {
				receipts[index] = found
			}
			return err
		})
	}
	if group.Wait() == nil {
		return receipts, nil
	}
	return receipts, s.history.ScanForReceipts(ctx, lookup.Cursors, lookup.Positions, receipts)
}
