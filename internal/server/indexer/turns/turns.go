// Package turns has the advisory queues in which the losers of a contended file wait to retry, one at a time.
//
// A turn ends when the file changes, whoever changed it, so a client never releases one. If the file does not change
// within the shortest stall timeout of the waiters, twice as many of them get a turn. So n clients that give up delay
// the others by log2(n) timeouts. The queues are in memory only, and no outcome depends on them.
// journal/contended-retries.md has the measurements.
package turns

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// maxQueueCount bounds the memory. A file without a queue gives every caller a turn at once.
	maxQueueCount = 1 << 14
	// checkInterval bounds the time until a queue notices a new waiter's stall timeout, or that its waiters have left.
	checkInterval = 50 * time.Millisecond
)

// Files is the indexer's view of the files.
type Files interface {
	// WaitForPosition returns the last readable position of path, once that exceeds after or timeout has passed.
	WaitForPosition(path string, after uint64, timeout time.Duration) uint64
	// GetVersion returns 0 for an absent file.
	GetVersion(ctx context.Context, path string, position uint64) (uint64, error)
}

// Request asks for a turn on Path.
type Request struct {
	Path string
	// Position is a readable position of Path.
	Position uint64
	// Priority orders the waiters, lowest first.
	Priority     uint64
	StallTimeout time.Duration
}

type waiter struct {
	Request
	// granted receives the position of the turn.
	granted chan uint64
}

// queue is one file's state, from a turn until the end of that turn's stall timeout or until nobody waits, whichever is later.
type queue struct {
	waiters []*waiter
	// The last grant was of grantCount turns, at position.
	position   uint64
	grantCount int
	grantedAt  time.Time
	// retention is the stall timeout of the last waiter that got a turn.
	retention time.Duration
	// expiry deletes the queue. It is nil while a goroutine runs serveQueue.
	expiry *time.Timer
}

// Queues holds the queue of each contended file. It is safe for concurrent use.
type Queues struct {
	lifetime context.Context
	files    Files

	mutex  sync.Mutex
	byPath map[string]*queue
}

// NewQueues returns empty queues, whose goroutines end with their last waiter.
func NewQueues(lifetime context.Context, files Files) *Queues {
	return &Queues{lifetime: lifetime, files: files, byPath: map[string]*queue{}}
}

// WaitForTurn returns the position at which the caller got its turn, or 0 if ctx ended first.
func (s *Queues) WaitForTurn(ctx context.Context, request Request) uint64 {
	self := &waiter{request, make(chan uint64, 1)}
	q := s.addWaiter(self)
	if q == nil {
		return request.Position
	}
	select {
	case position := <-self.granted:
		return position
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.Index(q.waiters, self); index >= 0 {
		q.waiters = slices.Delete(q.waiters, index, index+1)
		return 0
	}
	return <-self.granted
}

// addWaiter returns nil if self has its turn at once.
func (s *Queues) addWaiter(self *waiter) *queue {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	q := s.byPath[self.Path]
	if q == nil {
		if len(s.byPath) < maxQueueCount {
			q = &queue{position: self.Position, grantCount: 1, grantedAt: time.Now(), retention: self.StallTimeout}
			s.byPath[self.Path] = q
			s.scheduleExpiry(self.Path, q)
		}
		return nil
	}
	index, _ := slices.BinarySearchFunc(q.waiters, self.Priority, func(other *waiter, priority uint64) int {
		return cmp.Or(cmp.Compare(other.Priority, priority), -1)
	})
	if q.waiters = slices.Insert(q.waiters, index, self); q.expiry != nil {
		q.expiry.Stop()
		q.expiry = nil
		go s.serveQueue(self.Path, q, q.position)
	}
	return q
}

// scheduleExpiry needs the mutex.
func (s *Queues) scheduleExpiry(path string, q *queue) {
	var timer *time.Timer
	timer = time.AfterFunc(q.retention-time.Since(q.grantedAt), func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if q.expiry == timer {
			delete(s.byPath, path)
		}
	})
	q.expiry = timer
}

// serveQueue grants turns until q has no waiters. A file that cannot be read counts as unchanged, so its turns stall.
func (s *Queues) serveQueue(path string, q *queue, position uint64) {
	version, _ := s.files.GetVersion(s.lifetime, path, position)
	for timeout, hasWaiters := time.Duration(0), true; hasWaiters; {
		hasChanged := false
		if next := s.files.WaitForPosition(path, position, timeout); next > position {
			position = next
			if current, err := s.files.GetVersion(s.lifetime, path, position); err == nil {
				hasChanged, version = current != version, current
			}
		}
		timeout, hasWaiters = s.advanceQueue(path, q, position, hasChanged)
	}
}

// advanceQueue grants the turns that are due, and returns the time until the next check.
func (s *Queues) advanceQueue(path string, q *queue, position uint64, hasChanged bool) (timeout time.Duration, hasWaiters bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if hasChanged {
		q.grantTurns(1, position)
	} else if len(q.waiters) > 0 && q.computeTimeUntilStall() <= 0 {
		q.grantTurns(2*q.grantCount, position)
	}
	if len(q.waiters) == 0 {
		s.scheduleExpiry(path, q)
		return 0, false
	}
	return min(q.computeTimeUntilStall(), checkInterval), true
}

func (q *queue) computeTimeUntilStall() time.Duration {
	shortest := slices.MinFunc(q.waiters, func(left, right *waiter) int { return cmp.Compare(left.StallTimeout, right.StallTimeout) })
	return shortest.StallTimeout - time.Since(q.grantedAt)
}

func (q *queue) grantTurns(count int, position uint64) {
	if count = min(count, len(q.waiters)); count == 0 {
		return
	}
	for _, next := range q.waiters[:count] {
		next.granted <- max(position, next.Position)
		q.retention = next.StallTimeout
	}
	q.waiters, q.position, q.grantCount, q.grantedAt = slices.Delete(q.waiters, 0, count), position, count, time.Now()
}
