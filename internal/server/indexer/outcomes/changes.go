package outcomes

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/wakeup"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// maxChangeQueryCount bounds the queries in progress. The sender repeats one that is dropped.
	maxChangeQueryCount = 1 << 15
	changeQueryWait     = time.Second
	changeQueryTimeout  = 30 * time.Second
)

type changeWait struct {
	sequence  uint64
	published chan struct{}
}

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
	s.mutex.Lock()
	receipt, isKnown := s.machine.FindReceipt(agent, sequence)
	position := s.machine.GetPosition()
	s.mutex.Unlock()
	if needsSlot := !isKnown || position < minPosition; needsSlot && sequence > 0 && max(position, minPosition) > 0 {
		receipts, err := s.slots.ListReceipts(ctx, max(position, minPosition), protocol.ReceiptCursor{Agent: agent, Next: sequence, Limit: 1})
		if err != nil {
			return nil, err
		}
		if len(receipts) > 0 {
			receipt = receipts[0]
		}
	}
	if receipt.Position == 0 {
		return nil, apierror.New(apierror.NotFound, "change %d of agent %s is not published", sequence, agent)
	}
	return s.history.GetChange(ctx, receipt.Position)
}

// HandleQueryChange responds with a ChangeState, from another goroutine. If the indexer
// lacks the change but lags, there is no response, so that the sender asks another.
func (s *Service) HandleQueryChange(from protocol.Address, query *protocol.QueryChange) {
	if change.ValidateAgentName(query.Agent) != nil || !s.queryPermits.TryAcquire(1) {
		return
	}
	go func() {
		defer s.queryPermits.Release(1)
		switch published, err := s.waitForChange(query); {
		case err == nil:
			s.sender.Send(from, protocol.NewChangeState(query.Nonce, published.Outcome, &published.Header, published.Segment))
		case errors.Is(err, apierror.NotFound) && !s.slots.IsLagging():
			s.sender.Send(from, &protocol.ChangeState{Nonce: query.Nonce})
		}
	}()
}

func (s *Service) waitForChange(query *protocol.QueryChange) (*change.Published, error) {
	ctx, cancel := context.WithTimeout(s.lifetime, changeQueryTimeout)
	defer cancel()
	wait := &changeWait{query.Sequence, make(chan struct{}, 1)}
	if query.Wait {
		s.addWait(query.Agent, wait)
		defer s.removeWait(query.Agent, wait)
	}
	published, err := s.findPublished(ctx, query.Agent, query.Sequence, 0)
	if !query.Wait || !errors.Is(err, apierror.NotFound) {
		return published, err
	}
	select {
	case <-wait.published:
	case <-time.After(changeQueryWait):
	}
	return s.findPublished(ctx, query.Agent, query.Sequence, 0)
}

func (s *Service) addWait(agent string, wait *changeWait) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waits[agent] = append(s.waits[agent], wait)
}

func (s *Service) removeWait(agent string, wait *changeWait) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.waits[agent] = slices.DeleteFunc(s.waits[agent], func(other *changeWait) bool { return other == wait }); len(s.waits[agent]) == 0 {
		delete(s.waits, agent)
	}
}

// wakeQueries implements Config.ObserveOutcome.
func (s *Service) wakeQueries(outcome *protocol.FeedOutcome) {
	for _, wait := range s.waits[string(outcome.Agent)] {
		if wait.sequence == outcome.Sequence {
			wakeup.Notify(wait.published)
		}
	}
}
