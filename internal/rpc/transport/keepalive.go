package transport

import (
	"context"
	"errors"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// TCP detects a dead connection only as far as the next proxy, which may acknowledge bytes and discard them.
// So both ends of a tunnelled stream send keepalives, and close the stream when a read receives no byte for keepaliveTimeout.
// A request for a reply would not do: it could wait behind a large frame for any time.

// keepaliveHeader, in the upgrade request, asks the node to do its part.
const keepaliveHeader = "Cutlog-Keepalive"

var errKeepaliveTimeout = errors.New("the tunnel received nothing for " + keepaliveTimeout.String())

// isKeepalive reports whether message cancels call number 0, which no call has.
func isKeepalive(message protocol.Message) bool {
	cancellation, isCancellation := message.(*protocol.CancelCall)
	return isCancellation && cancellation.Number == 0
}

// startKeepalives runs until ctx ends.
func (s *stream) startKeepalives(ctx context.Context, queue *sendQueue, cancel context.CancelCauseFunc) {
	s.readTimer = time.AfterFunc(keepaliveTimeout, func() { cancel(errKeepaliveTimeout) })
	go func() {
		for ticks := time.Tick(keepaliveInterval); ; {
			select {
			case <-ticks:
				queue.push(&protocol.CancelCall{}, 0)
			case <-ctx.Done():
				return
			}
		}
	}()
}

// Read runs readTimer only while it waits, so a receiver that is busy does not blame the sender.
func (s stream) Read(buffer []byte) (int, error) {
	if s.readTimer != nil {
		s.readTimer.Reset(keepaliveTimeout)
		defer s.readTimer.Stop()
	}
	byteCount, err := s.Conn.Read(buffer)
	if byteCount > 0 {
		s.progress.recordRead(byteCount)
	}
	return byteCount, err
}
