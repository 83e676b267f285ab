package history

import (
	"context"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
)

// A search continues for searchIdleTimeout without a caller, so that a retry after a timeout keeps its progress.
const searchIdleTimeout = 30 * time.Second

// searchTable runs one search for the winners of a change at a time, for all its callers.
type searchTable struct {
	mutex sync.Mutex
	// running is keyed by the history hash after the change.
	running map[change.Hash]*winnerSearch
}

type winnerSearch struct {
	callerCount int
	idleTimer   *time.Timer
	cancel      context.CancelFunc
	// winners and err are valid once finished is closed.
	finished chan struct{}
	winners  []namedWinner
	err      error
}

// runSearch waits for the search with key, and starts it with findWinners if none is running.
func (t *searchTable) runSearch(
	ctx context.Context, key change.Hash, findWinners func(context.Context) ([]namedWinner, error),
) ([]namedWinner, error) {
	t.mutex.Lock()
	search := t.running[key]
	if search == nil || search.callerCount == 0 && !search.idleTimer.Stop() {
		search = t.startSearch(key, findWinners)
	}
	search.callerCount++
	t.mutex.Unlock()
	select {
	case <-search.finished:
		return search.winners, search.err
	case <-ctx.Done():
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if search.callerCount--; search.callerCount == 0 {
			search.idleTimer = time.AfterFunc(searchIdleTimeout, search.cancel)
		}
		return nil, ctx.Err()
	}
}

// startSearch needs the mutex.
func (t *searchTable) startSearch(key change.Hash, findWinners func(context.Context) ([]namedWinner, error)) *winnerSearch {
	ctx, cancel := context.WithCancel(context.Background())
	search := &winnerSearch{cancel: cancel, finished: make(chan struct{})}
	t.running[key] = search
	go func() {
		defer cancel()
		defer close(search.finished)
		search.winners, search.err = findWinners(ctx)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.running[key] == search {
			delete(t.running, key)
		}
	}()
	return search
}
