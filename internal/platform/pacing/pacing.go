// Package pacing spaces a client's batches while the responses to them are late.
//
// A request costs a node three packets, and four once it waits there for 40 ms. An agent with its own connections shares them with
// nobody. If the queue forms at the client instead, requests share their packets (journal/campaign-tuning.md).
package pacing

import "time"

const (
	// MaxInterval bounds the time between batches.
	MaxInterval = 400 * time.Millisecond
	// ConcurrencyRetention is how long a caller is paced after two of its requests overlapped. Pacing any other would batch nothing.
	ConcurrencyRetention = 2 * time.Second

	// A response is late by the time beyond twice the shortest delay and delayAllowance. The interval tends to latenessFactor times that.
	delayAllowance = 12 * time.Millisecond
	latenessFactor = 16
	// Each sample moves the interval by 1/smoothingDivisor of the way.
	smoothingDivisor = 4
	// The shortest delay rises by 1/baselineDivisor of each difference, in case the disks or the network have changed.
	baselineDivisor = 1024
	sampleRetention = 3 * time.Second
)

// Pacer derives the interval between batches from the delays of responses. The zero value is ready for use.
type Pacer struct {
	minDelay, interval, sampledAt time.Duration
}

// GetMinDelay returns the delay of a response that did not queue.
func (p *Pacer) GetMinDelay() time.Duration { return p.minDelay }

// GetInterval returns 0 unless several recent responses were late. One alone, as after a failover, is not enough.
func (p *Pacer) GetInterval(now time.Duration) time.Duration {
	if now-p.sampledAt >= sampleRetention {
		return 0
	}
	return max(smoothingDivisor*p.interval-MaxInterval, 0) / (smoothingDivisor - 1)
}

// AddSample takes the time from sending a request to its response.
func (p *Pacer) AddSample(now, delay time.Duration) {
	if delay <= 0 {
		return
	}
	if p.minDelay == 0 || delay < p.minDelay {
		p.minDelay = delay
	}
	p.minDelay += min(delay-p.minDelay, MaxInterval) / baselineDivisor
	target := min(latenessFactor*(delay-2*p.minDelay-delayAllowance), MaxInterval)
	p.interval, p.sampledAt = max(p.interval+(target-p.interval)/smoothingDivisor, 0), now
}
