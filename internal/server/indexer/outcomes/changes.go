package outcomes

import (
	"context"
	"errors"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	// maxChangeQueryCount bounds the queries in progress. The sender repeats one that is dropped.
	maxChangeQueryCount = 1 << 15
	changeQueryTimeout  = 30 * time.Second

	confirmationTimeout       = time.Second
	confirmationRetryInterval = 50 * time.Millisecond
)

// FindChange is the handler of a ChangeQuery. Its NotFound is linearizable, and so needs a sequencer leader.
func (s *Service) FindChange(ctx context.Context, query *protocol.ChangeQuery) (*change.Published, error) {
	if err := change.ValidateAgentName(query.Agent); err != nil {
		return nil, err
	}
	if published, err := s.findPublished(ctx, query.Agent, query.Sequence, 0); !errors.Is(err, apierror.NotFound) {
		return published, err
	}
	head, err := s.slots.ResolvePosition(ctx, protocol.PositionSelector{Mode: protocol.AtHead})
	if err != nil {
		return nil, err
	}
	return s.findPublished(ctx, query.Agent, query.Sequence, head)
}

// findPublished looks at the feed's position, or at the published minPosition if that is later.
func (s *Service) findPublished(ctx context.Context, agent string, sequence, minPosition uint64) (*change.Published, error) {
	position, err := s.findPosition(ctx, protocol.ReceiptCursor{Agent: agent, Next: sequence, Limit: 1}, minPosition)
	if err != nil {
		return nil, err
	}
	if position == 0 {
		return nil, apierror.New(apierror.NotFound, "change %d of agent %s is not published", sequence, agent)
	}
	s.mutex.Lock()
	s.machine.RecordServedPosition(position)
	s.mutex.Unlock()
	return s.history.GetChange(ctx, position)
}

// findPosition returns 0 for a change that is not published. It needs another group only for one that no resolver remembers.
func (s *Service) findPosition(ctx context.Context, cursor protocol.ReceiptCursor, minPosition uint64) (uint64, error) {
	s.mutex.Lock()
	through, isLive := max(s.machine.GetPosition(), minPosition), s.machine.IsLive(cursor.Agent)
	s.mutex.Unlock()
	if cursor.Next == 0 || through == 0 {
		return 0, nil
	}
	if !isLive {
		found, err := transport.RunSuspended(ctx, func(context.Context) (*protocol.FoundOutcomes, error) {
			return s.resolvers.ReadOutcomes(ctx, &protocol.ReadOutcomes{Through: through, Cursors: []protocol.ReceiptCursor{cursor}})
		})
		switch {
		case err != nil || cursor.Next > found.Runs[0].LastSequence:
			return 0, err
		case len(found.Runs[0].Outcomes) > 0:
			return found.Runs[0].Outcomes[0].Position, nil
		}
	}
	receipts, err := s.slots.ListReceipts(ctx, through, cursor)
	if err != nil || len(receipts) == 0 {
		return 0, err
	}
	return receipts[0].Position, nil
}

// confirmHead sets confirmedHead, or returns an error.
func (s *Service) confirmHead(ctx context.Context) error {
	if s.confirmedHead.Load() != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	head, err := s.slots.ResolvePosition(ctx, protocol.PositionSelector{Mode: protocol.AtHead})
	if err == nil {
		s.confirmedHead.Store(&head)
	}
	return err
}

// findServedChange returns NotFound only for a change whose outcome this indexer has never served, even before a restart.
func (s *Service) findServedChange(ctx context.Context, query *protocol.QueryChange) (*change.Published, error) {
	if s.confirmedHead.Load() == nil {
		if published, err := s.findPublished(ctx, query.Agent, query.Sequence, 0); !errors.Is(err, apierror.NotFound) {
			return published, err
		}
		if err := s.confirmHead(ctx); err != nil {
			return nil, err
		}
	}
	s.mutex.Lock()
	served := s.machine.GetServedPosition()
	s.mutex.Unlock()
	return s.findPublished(ctx, query.Agent, query.Sequence, max(*s.confirmedHead.Load(), served))
}

// HandleQueryChange responds with a ChangeState, from another goroutine. If the indexer
// lacks the change but lags, there is no response, so that the sender asks another.
func (s *Service) HandleQueryChange(from protocol.Address, query *protocol.QueryChange) {
	if change.ValidateAgentName(query.Agent) != nil || !s.queryPermits.TryAcquire(1) {
		return
	}
	go func() {
		defer s.queryPermits.Release(1)
		ctx, cancel := context.WithTimeout(s.lifetime, changeQueryTimeout)
		defer cancel()
		switch published, err := s.findServedChange(ctx, query); {
		case err == nil:
			s.sender.Send(from, protocol.NewChangeState(query.Nonce, published.Outcome, &published.Header, published.Segment))
		case errors.Is(err, apierror.NotFound) && !s.slots.IsLagging():
			s.sender.Send(from, &protocol.ChangeState{Nonce: query.Nonce})
		}
	}()
}
