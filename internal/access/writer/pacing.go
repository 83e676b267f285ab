package writer

import "time"

// A batch of this many records or bytes does not wait: a larger one would save little more.
const maxPacedCount, maxPacedBytes = 16, 256 << 10

type pacingState struct {
	// batchAt is set while records wait for it.
	batchAt, lastBatchAt time.Duration
	// pipeliningUntil follows the last append behind an unacknowledged record.
	pipeliningUntil time.Duration
}

// isOverloaded reports whether several acknowledgements before now were late.
func (c *Client) isOverloaded(now time.Duration) bool { return c.pacer.GetInterval(now) > 0 }

// postponeBatch reports whether the records after l.admitted must wait, and then sets the timer.
func (l *Log) postponeBatch(now time.Duration) bool {
	// The logs of one client already share their packets.
	dueAt := l.lastBatchAt + l.client.pacer.GetInterval(now)/time.Duration(max(l.client.CountLogs(), 1))
	isFull := l.records.getLast()-l.records.admitted >= maxPacedCount || l.records.usage.UnacknowledgedBytes >= maxPacedBytes
	if now < dueAt && now < l.pipeliningUntil && !isFull && !l.releaseRequested {
		l.setTimer(&l.batchAt, dueAt)
		return true
	}
	l.batchAt, l.lastBatchAt = Never, now
	return false
}
