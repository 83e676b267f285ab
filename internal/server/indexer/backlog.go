package indexer

import (
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	maxBacklogCursors = 256
	// backlogRetryDelay passes after a full connection or an index that is not open.
	backlogRetryDelay = 20 * time.Millisecond
)

// serveBacklog feeds one connection's old cursors from the index, off the save path.
func (s *service) serveBacklog(client *subscriber) {
	for s.lifetime.Err() == nil {
		s.subscriptionMutex.Lock()
		cursors := s.subscriptions.takeBacklog(client, maxBacklogCursors)
		s.subscriptionMutex.Unlock()
		if len(cursors) == 0 {
			return
		}
		outcomes, unread := s.readBacklog(cursors)
		s.subscriptionMutex.Lock()
		isSent := s.subscriptions.sendBacklog(client, outcomes, unread)
		s.subscriptionMutex.Unlock()
		if !isSent || len(unread) == len(cursors) {
			time.Sleep(backlogRetryDelay)
		}
	}
}

func (s *service) readBacklog(cursors []protocol.LogCursor) (outcomes []protocol.LogOutcome, unread []protocol.LogCursor) {
	current := s.replica.Load()
	if current == nil {
		return nil, cursors
	}
	// After an error every cursor is unread: the index is closing, and its successor serves them.
	outcomes, unread, _ = current.index.ListOutcomes(current.lifetime, cursors)
	return outcomes, unread
}
