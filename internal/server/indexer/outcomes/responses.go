package outcomes

import (
	"context"
	"errors"
	"sync"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/protocol"
)

type queryID struct {
	from  protocol.Address
	nonce uint64
}

// responseBatch has the queries that wait for one read of a change.
type responseBatch struct {
	queries  map[queryID]struct{}
	finished chan struct{}
}

// responseBatches has the batches that queries can still join.
type responseBatches struct {
	mutex      sync.Mutex
	byPosition map[uint64]*responseBatch
}

func (b *responseBatches) addQuery(position uint64, query queryID) (_ *responseBatch, isFirst bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	batch, found := b.byPosition[position]
	if !found {
		batch = &responseBatch{map[queryID]struct{}{}, make(chan struct{})}
		b.byPosition[position] = batch
	}
	batch.queries[query] = struct{}{}
	return batch, !found
}

func (b *responseBatches) removeBatch(position uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.byPosition, position)
}

// sendChangeState responds to query with the change at position. An outcome can have 100,000 conflicts, and senders repeat
// their queries while they wait. So concurrent queries share one read, and one message for each connection.
func (s *Service) sendChangeState(ctx context.Context, position uint64, query queryID) {
	batch, isFirst := s.responses.addQuery(position, query)
	if !isFirst {
		<-batch.finished // the caller's permit bounds the batch's size
		return
	}
	defer close(batch.finished)
	published, err := s.history.GetChange(ctx, position)
	state := &protocol.ChangeState{IsExpired: true}
	if err == nil {
		state = protocol.NewChangeState(0, published.Outcome, &published.Header, published.Segment) // hashes every operation
	} else if !errors.Is(err, apierror.PositionExpired) {
		s.responses.removeBatch(position)
		return
	}
	s.responses.removeBatch(position)
	noncesByAddress := map[protocol.Address][]uint64{}
	for query := range batch.queries {
		noncesByAddress[query.from] = append(noncesByAddress[query.from], query.nonce)
	}
	for address, nonces := range noncesByAddress {
		response := *state
		response.Nonce, response.OtherNonces = nonces[0], append(response.OtherNonces, nonces[1:]...)
		s.sender.Send(address, &response)
	}
}
