package control

import (
	"context"
	"errors"
	"sync"
	"time"
)

// ownerQueryTimeout ends a request whose callers may all have gone. The others ask again.
const ownerQueryTimeout = time.Second

// ownerQuery is one request to the leader, shared by the lookups that preceded it.
type ownerQuery struct {
	agents []string
	// owners and err are valid once done is closed.
	owners []LogOwner
	err    error
	done   chan struct{}
}

// ownerFinder batches lookups, with one request in flight. When a gateway fails, thousands of
// its agents arrive at once, and a connection for each would delay all (journal/gateway-failover.md).
type ownerFinder struct {
	listOwners func(ctx context.Context, agents []string) ([]LogOwner, error)

	mutex sync.Mutex
	// queue holds the queries that have not been sent. Joining one keeps a lookup linearizable.
	queue     []*ownerQuery
	isRunning bool
}

// GetOwner returns the owner of an agent's log, or the zero value if the agent was never opened. The read is linearizable.
func (c *Client) GetOwner(ctx context.Context, agent string) (LogOwner, error) {
	for {
		owner, err := c.owners.findOwner(ctx, agent)
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return owner, err
		}
	}
}

func (f *ownerFinder) findOwner(ctx context.Context, agent string) (LogOwner, error) {
	f.mutex.Lock()
	if len(f.queue) == 0 || len(f.queue[len(f.queue)-1].agents) == MaxOwnerQueryAgents {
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
		return LogOwner{}, ctx.Err()
	}
	if query.err != nil {
		return LogOwner{}, query.err
	}
	return query.owners[index], nil
}

// runQueries sends the whole queue at once, so the queue holds at most ownerQueryTimeout of lookups.
func (f *ownerFinder) runQueries() {
	for queries := f.takeQueue(); len(queries) > 0; queries = f.takeQueue() {
		ctx, cancel := context.WithTimeout(context.Background(), ownerQueryTimeout)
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
