package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"
)

const (
	// Frames above maxMediumFrameSize have their own budget, so that their queue does not delay smaller ones.
	maxMediumFrameSize = 16 << 20
	// A client may be on any link, so its frame holds little more than what has arrived. A node's is one chunk, which saves a copy.
	clientChunkSize, nodeChunkSize = 1 << 20, lengthPrefixSize + maxFrameSize
)

// framePolicy says which frames a peer may send, and which memory the large ones use.
type framePolicy struct {
	limits  *frameLimits
	budgets *frameBudgets
	tokenID string
}

// frameBudgets bounds the memory of frames above maxBufferSize until they are delivered. A frame is at most half of a budget.
type frameBudgets struct {
	medium, large frameBudget
	// A frame reserves chunkSize bytes at a time, when it has filled the previous ones.
	chunkSize int
}

func newFrameBudgets(chunkSize int) *frameBudgets {
	return &frameBudgets{
		medium:    frameBudget{freeBytes: 16 * maxMediumFrameSize},
		large:     frameBudget{freeBytes: 2 * (lengthPrefixSize + maxFrameSize)},
		chunkSize: chunkSize,
	}
}

// frameReservation is the memory of one frame. The zero value is empty.
type frameReservation struct {
	budget *frameBudget
	size   int
}

func (r *frameReservation) release() {
	if r.size > 0 {
		r.budget.releaseBytes(r.size)
		r.size = 0
	}
}

// receiveFrame returns the frame that begins with start, and adds its memory to the empty reservation r.
func (r *frameReservation) receiveFrame(
	ctx context.Context, connection net.Conn, policy framePolicy, start []byte, frameSize int,
) ([]byte, error) {
	if r.budget = &policy.budgets.medium; frameSize > maxMediumFrameSize {
		r.budget = &policy.budgets.large
	}
	var chunks [][]byte
	var receiveDuration time.Duration
	for ; r.size < frameSize; start = nil {
		request := chunkRequest{byteCount: min(policy.budgets.chunkSize, frameSize-r.size), remainingBytes: frameSize - r.size}
		if err := r.budget.reserveChunk(ctx, request, policy.tokenID, r.size == 0); err != nil {
			return nil, err
		}
		r.size += request.byteCount
		chunk, startTime := make([]byte, request.byteCount), time.Now().Add(-receiveDuration) // a wait for memory is not the sender's delay
		if err := r.receiveBytes(connection, chunk[copy(chunk, start):], startTime); err != nil {
			return nil, fmt.Errorf("receive a frame of %d bytes: %w", frameSize, err)
		}
		chunks, receiveDuration = append(chunks, chunk), time.Since(startTime)
	}
	if len(chunks) == 1 {
		return chunks[0], nil
	}
	return bytes.Join(chunks, nil), nil
}

// receiveBytes fills output. It gives up on a slow sender only in favour of other frames.
func (r *frameReservation) receiveBytes(connection net.Conn, output []byte, startTime time.Time) error {
	for offset, lastReadTime := 0, time.Now(); offset < len(output); {
		if err := connection.SetReadDeadline(time.Now().Add(stallTimeout)); err != nil {
			return err
		}
		byteCount, err := io.ReadFull(connection, output[offset:min(offset+maxBufferSize, len(output))])
		isStalled := errors.Is(err, os.ErrDeadlineExceeded)
		if err != nil && !isStalled {
			return err
		}
		if offset += byteCount; byteCount > 0 {
			lastReadTime = time.Now()
		}
		isSlow := offset < len(output) && (isStalled || time.Since(startTime) > ChunkTimeout)
		if waiterCount := r.budget.waiterCount.Load(); isSlow && waiterCount > 0 || time.Since(lastReadTime) > ChunkTimeout {
			return fmt.Errorf("it is incomplete after %s, and %d frames wait for its memory", time.Since(startTime).Round(time.Second), waiterCount)
		}
	}
	return connection.SetReadDeadline(time.Time{})
}
