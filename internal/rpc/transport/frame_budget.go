package transport

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// frameBudget grants a chunk only if the rest of its frame would fit too.
// So the frame with the latest grant can always finish, and partial frames cannot deadlock.
type frameBudget struct {
	mutex     sync.Mutex
	freeBytes int
	// released, if not nil, is closed at the next release.
	released    chan struct{}
	waiterCount atomic.Int64
	// turns maps a token ID to a semaphore of size 1. A token has one frame that waits for its
	// first chunk, so its number of connections does not delay the frames of other tokens.
	turns sync.Map
}

// chunkRequest asks for byteCount of the remainingBytes of a frame.
type chunkRequest struct{ byteCount, remainingBytes int }

// tryReserve returns nil after a grant, and otherwise a channel that is closed when a retry may succeed.
func (b *frameBudget) tryReserve(request chunkRequest) <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if request.remainingBytes <= b.freeBytes {
		b.freeBytes -= request.byteCount
		return nil
	}
	if b.released == nil {
		b.released = make(chan struct{})
	}
	return b.released
}

func (b *frameBudget) reserveChunk(ctx context.Context, request chunkRequest, tokenID string, isFirst bool) error {
	released := b.tryReserve(request)
	if released == nil {
		return nil
	}
	b.waiterCount.Add(1)
	defer b.waiterCount.Add(-1)
	if isFirst { // a frame that holds memory must not wait behind one that needs that memory
		stored, _ := b.turns.LoadOrStore(tokenID, semaphore.NewWeighted(1))
		turn := stored.(*semaphore.Weighted)
		if err := turn.Acquire(ctx, 1); err != nil {
			return err
		}
		defer turn.Release(1)
	}
	for ; released != nil; released = b.tryReserve(request) {
		select {
		case <-released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (b *frameBudget) releaseBytes(byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.freeBytes += byteCount; b.released != nil {
		close(b.released)
		b.released = nil
	}
}
