package gateway

import (
	"context"
	"sync"

	"github.com/civet-labs/cutlog/internal/control"
)

// ownerQuery is one request to the leader, shared by the lookups that preceded it.
type ownerQuery struct {
	agents []string
	// owners and err are valid once done is closed.
	owners []control.LogOwner
	err    error
	done   chan struct{}
}

// ownerFinder batches lookups, with one request in flight. When a gateway fails, thousands of
// its agents arrive at once, and a connection for each would delay all (journal/gateway-failover.md).
type ownerFinder struct {
	listOwners func(ctx context.Context, agents []string) ([]control.LogOwner, error)

	mutex sync.Mutex
	// queue holds the queries that have not been sent. Joining one keeps a lookup linearizable.
	queue     []*ownerQuery
	isRunning bool
}

// findOwner returns the zero value for an agent that was never opened.
func (f *ownerFinder) findOwner(ctx context.Context, agent string) (control.LogOwner, error) {
	f.mutex.Lock()
	if len(f.queue) == 0 || len(f.queue[len(f.queue)-1].agents) == control.MaxOwnerQueryAgents {
		f.queue = append(f.queue, &ownerQuery{done: make(chan struct{})})
	}
	query := f.queue[len(f.queue)-1]
	index := len(query.agents)
	query.agents = append(query.agents, agent)
	if !f.isRunning {
		f.isRunning = true
		go f.runQueries()
	}
	f.mutex.Unlock()
	select {
	case <-query.done:
	case <-ctx.Done():
		return control.LogOwner{}, ctx.Err()
	}
	if query.err != nil {
		return control.LogOwner{}, query.err
	}
	return query.owners[index], nil
}

// runQueries sends the whole queue at once, so the queue holds at most routingTimeout of lookups.
func (f *ownerFinder) runQueries() {
	for queries := f.takeQueue(); len(queries) > 0; queries = f.takeQueue() {
		ctx, cancel := context.WithTimeout(context.Background(), routingTimeout)
		for _, query := range queries {
			query.owners, query.err = f.listOwners(ctx, query.agents)
			close(query.done)
		}
		cancel()
	}
}

func (f *ownerFinder) takeQueue() (queries []*ownerQuery) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	queries, f.queue, f.isRunning = f.queue, nil, len(f.queue) > 0
	return queries
}
