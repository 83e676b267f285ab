package indexer

import (
	"context"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// maxChangeQueryCount bounds the queries in progress. The sender repeats one that is dropped.
	maxChangeQueryCount = 1 << 15
	changeQueryWait     = time.Second
)

func (s *service) handleQueryChange(from protocol.Address, query *protocol.QueryChange) {
	current := s.replica.Load()
	if current == nil || change.ValidateAgentName(query.Agent) != nil || !s.changeQuerySlots.TryAcquire(1) {
		return
	}
	go func() {
		defer s.changeQuerySlots.Release(1)
		if state := current.findChangeState(query); state != nil {
			s.environment.Sender.Send(from, state)
		}
	}()
}

// findChangeState returns nil if the index lacks the change but lags, so that the sender asks another indexer.
func (r *replica) findChangeState(query *protocol.QueryChange) *protocol.ChangeState {
	if query.Wait {
		ctx, cancel := context.WithTimeout(r.lifetime, changeQueryWait)
		defer cancel()
		_ = r.index.WaitForChange(ctx, query.Agent, query.Sequence) // after a timeout, FindChange fails
	}
	published, err := r.index.FindChange(r.lifetime, query.Agent, query.Sequence)
	switch {
	case err == nil:
		return protocol.NewChangeState(query.Nonce, published.Outcome, &published.Header, published.Segment)
	case isLagging(r.getStatus()):
		return nil
	}
	return &protocol.ChangeState{Nonce: query.Nonce}
}
