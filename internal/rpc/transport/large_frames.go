package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// Frames above maxMediumFrameSize have their own budget, so that their queue does not delay smaller ones.
	maxMediumFrameSize = 16 << 20
	// While other frames wait for memory, a sender has stallTimeout for each maxBufferSize of its frame, and ChunkTimeout for all of it.
	stallTimeout = 2 * time.Second
)

// framePolicy says which frames a peer may send, and which memory the large ones use.
type framePolicy struct {
	limits  *frameLimits
	budgets *frameBudgets
	tokenID string
}

// frameBudgets bounds the memory of frames above maxBufferSize until they are delivered.
// A connection reserves one whole frame at a time, which is at most half of a budget.
type frameBudgets struct{ medium, large frameBudget }

type frameBudget struct {
	bytes       *semaphore.Weighted
	waiterCount atomic.Int64
	// turns maps a token ID to a semaphore of size 1. A token has one frame in the queue of
	// bytes, so its number of connections does not delay the frames of other tokens.
	turns sync.Map
}

func newFrameBudgets() *frameBudgets {
	return &frameBudgets{
		medium: frameBudget{bytes: semaphore.NewWeighted(16 * maxMediumFrameSize)},
		large:  frameBudget{bytes: semaphore.NewWeighted(2 * (lengthPrefixSize + maxFrameSize))},
	}
}

// frameReservation is the memory of one frame. The zero value is empty.
type frameReservation struct {
	budget *frameBudget
	size   int
}

func (b *frameBudgets) reserveFrame(ctx context.Context, tokenID string, frameSize int) (frameReservation, error) {
	budget := &b.medium
	if frameSize > maxMediumFrameSize {
		budget = &b.large
	}
	if !budget.bytes.TryAcquire(int64(frameSize)) {
		if err := budget.waitForBytes(ctx, tokenID, frameSize); err != nil {
			return frameReservation{}, err
		}
	}
	return frameReservation{budget, frameSize}, nil
}

func (b *frameBudget) waitForBytes(ctx context.Context, tokenID string, byteCount int) error {
	b.waiterCount.Add(1)
	defer b.waiterCount.Add(-1)
	stored, _ := b.turns.LoadOrStore(tokenID, semaphore.NewWeighted(1))
	turn := stored.(*semaphore.Weighted)
	if err := turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer turn.Release(1)
	return b.bytes.Acquire(ctx, int64(byteCount))
}

func (r *frameReservation) release() {
	if r.budget != nil {
		r.budget.bytes.Release(int64(r.size))
		r.budget = nil
	}
}

// receiveFrame returns the frame that begins with start. It gives up on a slow sender only in favour of other frames.
func (r *frameReservation) receiveFrame(connection net.Conn, start []byte) ([]byte, error) {
	frame, startTime := make([]byte, r.size), time.Now()
	for offset, lastReadTime := copy(frame, start), startTime; offset < len(frame); {
		if err := connection.SetReadDeadline(time.Now().Add(stallTimeout)); err != nil {
			return nil, err
		}
		byteCount, err := io.ReadFull(connection, frame[offset:min(offset+maxBufferSize, len(frame))])
		isStalled := errors.Is(err, os.ErrDeadlineExceeded)
		if err != nil && !isStalled {
			return nil, err
		}
		if offset += byteCount; byteCount > 0 {
			lastReadTime = time.Now()
		}
		isSlow := offset < len(frame) && (isStalled || time.Since(startTime) > ChunkTimeout)
		if waiterCount := r.budget.waiterCount.Load(); isSlow && waiterCount > 0 || time.Since(lastReadTime) > ChunkTimeout {
			return nil, fmt.Errorf("only %d of a frame's %d bytes arrived in %s, and %d frames wait for its memory",
				offset, len(frame), time.Since(startTime).Round(time.Second), waiterCount)
		}
	}
	return frame, connection.SetReadDeadline(time.Time{})
}
