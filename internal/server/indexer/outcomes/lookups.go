package outcomes

import (
	"errors"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/indexer/history"
	"github.com/civet-labs/cutlog/internal/server/indexer/outcomes/delivery"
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
	switch lookup.Source {
	case delivery.FromResolver:
		return s.resolvers.ReadOutcomes(s.lifetime, &lookup.ReadOutcomes)
	case delivery.FromHistory:
		published, err := s.history.GetChange(s.lifetime, lookup.Positions[0])
		if errors.Is(err, apierror.PositionExpired) {
			published = new(change.Published)
			published.Status = protocol.StatusExpired
		} else if err != nil {
			return nil, err
		}
		return &protocol.FoundOutcomes{Runs: []protocol.OutcomeRun{{Outcomes: []change.Outcome{published.Outcome}}}}, nil
	default:
		query := history.ReceiptQuery{Cursors: lookup.Cursors, Through: lookup.Through, LastPositions: lookup.Positions}
		runs, err := s.history.ListOutcomes(s.lifetime, query)
		return &protocol.FoundOutcomes{Runs: runs}, err
	}
}
