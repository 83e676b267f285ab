package resolver

import (
	"context"
	"fmt"
	"sync"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/server/resolver/recent"
)

// outcomeTable gives the recent outcomes their lock. It gets each block before the feed does.
type outcomeTable struct {
	mutex sync.RWMutex
	table *recent.Table
}

func (t *outcomeTable) addBlock(resolved *block.Block) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.table.AddBlock(resolved)
}

func (r *instance) readOutcomes(ctx context.Context, request *protocol.ReadOutcomes) (*protocol.FoundOutcomes, error) {
	if err := r.waitForPosition(ctx, request.Through, lagGracePeriod); err != nil {
		return nil, err
	}
	if position := r.feed.position.Get(); position < request.Through {
		return nil, fmt.Errorf("the resolver has positions 1 to %d, and not position %d", position, request.Through)
	}
	stored, position, err := recent.ReadStoredLogs(r.pipeline.State.Logs, request.Logs)
	if err == nil {
		err = r.feed.position.Wait(ctx, position)
	}
	if err != nil {
		return nil, apierror.New(apierror.Unavailable, "the resolver cannot read the agents' logs: %v", err)
	}
	r.outcomes.mutex.RLock()
	defer r.outcomes.mutex.RUnlock()
	return r.outcomes.table.ReadOutcomes(request, stored), nil
}
