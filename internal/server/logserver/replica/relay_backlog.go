package replica

import "time"

const (
	// maxRelayDelay bounds how long a backlog of batches postpones a pull. It is below bufferTimeout.
	maxRelayDelay = 3 * time.Second
	// Two clocks may drift apart by 1/clockDriftDivisor of the elapsed time.
	clockDriftDivisor = 100
)

// relayBacklog measures how long a peer's batches wait before this server reads them. A server that
// is slow or was paused would otherwise pull the same records, and so double the work of its catch-up.
type relayBacklog struct {
	// minOffset is the least difference between a batch's arrival and its SentAt. delay is the last batch's excess over that.
	minOffset, delay time.Duration
	// receivedAt is 0 before the first batch.
	receivedAt time.Duration
}

func (b *relayBacklog) addBatch(now, sentAt time.Duration) {
	offset := now - sentAt
	if b.minOffset += (now - b.receivedAt) / clockDriftDivisor; offset < b.minOffset || b.receivedAt == 0 {
		b.minOffset = offset
	}
	b.delay, b.receivedAt = offset-b.minOffset, now
}

// getRelayDelay returns the longest wait of a batch that has arrived recently.
func (g *peerGroup) getRelayDelay(now time.Duration) (delay time.Duration) {
	for index := range g.members {
		if backlog := &g.members[index].backlog; now-backlog.receivedAt < max(backlog.delay, roundLength) {
			delay = max(delay, backlog.delay)
		}
	}
	return min(delay, maxRelayDelay)
}
