package transport

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/internal/platform/pacing"
)

const (
	// The interval is at most the time in which a link starts maxPacedCallCount calls. Fewer than minPacedCallCount are not worth a wait.
	minPacedCallCount, maxPacedCallCount = 2, 8
	maxGap, gapSmoothingDivisor          = time.Second, 16
	// transferTimePerByte keeps a large response from counting as late.
	transferTimePerByte = 100 * time.Nanosecond
	// responseHoldTime bounds the wait of a response for those of the point reads that arrived with it.
	responseHoldTime = 20 * time.Millisecond
)

var processStart = time.Now()

// concurrencyTracker tells whether a client's point reads overlap.
type concurrencyTracker struct {
	callCount, concurrentUntil atomic.Int64
}

// startCall reports whether two calls have overlapped recently.
func (t *concurrencyTracker) startCall() bool {
	now := time.Since(processStart)
	if t.callCount.Add(1) > 1 {
		t.concurrentUntil.Store(int64(now + pacing.ConcurrencyRetention))
	}
	return int64(now) < t.concurrentUntil.Load()
}

func (t *concurrencyTracker) finishCall() { t.callCount.Add(-1) }

// callPacer batches the point reads of one link. Its times are offsets from processStart.
type callPacer struct {
	pacing.Pacer
	// batchAt is the time of the last batch, or of the next one while calls wait for it.
	batchAt             time.Duration
	lastCallAt, meanGap time.Duration
}

// getNextBatchTime returns when a call that starts now would be sent.
func (p *callPacer) getNextBatchTime(now time.Duration) time.Duration {
	if now < p.batchAt {
		return p.batchAt
	}
	if interval := p.GetInterval(now); interval >= minPacedCallCount*p.meanGap {
		return max(now, p.batchAt+min(interval, maxPacedCallCount*p.meanGap))
	}
	return now
}

// scheduleCall returns how long a call waits for its batch.
func (p *callPacer) scheduleCall(now time.Duration) time.Duration {
	if p.lastCallAt == 0 {
		p.meanGap = pacing.MaxInterval
	}
	p.meanGap += (min(now-p.lastCallAt, maxGap) - p.meanGap) / gapSmoothingDivisor
	p.lastCallAt, p.batchAt = now, p.getNextBatchTime(now)
	return p.batchAt - now
}

func (s *linkState) isLate(now time.Time) bool { return s.pacer.GetInterval(now.Sub(processStart)) > 0 }

func (s *linkState) getRecentLatency(now time.Time) time.Duration {
	if now.Sub(s.latencyAt) >= latencyRetention {
		return 0
	}
	return s.latency
}

// rankLateNode ranks a late node after a timely one, and before one that needs a connection. Between
// nodes of similar latency it prefers the one with a batch to join: using them in turn would batch nothing.
func (s *linkState) rankLateNode(now time.Time) int {
	const lateRank, latencyUnit = 512, 100 * time.Millisecond
	rank := lateRank + 2*bits.Len(uint(max(s.latency, 0)/latencyUnit))
	if offset := now.Sub(processStart); s.pacer.getNextBatchTime(offset) > offset {
		rank--
	}
	return rank
}

// recordLatency takes a point read that succeeded.
func (l *link) recordLatency(now time.Time, winner *attempt) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.latency, l.latencyAt = now.Sub(winner.startedAt)-winner.response.WaitTime, now
	// A held call may leave early with a message, and the transfer time is a guess, so neither may lower the shortest delay.
	floor := l.pacer.GetMinDelay()
	if !winner.wasHeld && (floor == 0 || l.latency < floor) {
		floor = l.latency
	}
	l.pacer.AddSample(now.Sub(processStart), max(l.latency-time.Duration(len(winner.response.Body))*transferTimePerByte, floor))
}
