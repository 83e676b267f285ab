package writer

import (
	"time"

	"github.com/civet-labs/cutlog/internal/platform/backoff"
)

// Late is not dead: a timeout starts only a small query. A record is sent again only after a known loss, and a peer
// is left only if it is silent, or clearly worse than another at the same moment (journal/late-is-not-dead.md).
const (
	// MinRetryInterval and MaxRetryInterval bound every backoff.
	MinRetryInterval = 20 * time.Millisecond
	MaxRetryInterval = time.Second
	// HedgeDelay is the least time that one source has to respond before the next is asked too.
	HedgeDelay = 40 * time.Millisecond
	// outcomeTimeout is how long a durable record waits for its outcome before the indexers are compared.
	outcomeTimeout = 80 * time.Millisecond
	// FailoverTimeout exceeds the failover of any one node. Only a longer wait shows an outage, an overload or a lost message.
	FailoverTimeout = 400 * time.Millisecond
	// slowReplicaTimeout exceeds the pauses that the cluster is expected to tolerate.
	slowReplicaTimeout = 3 * time.Second
	// idleInterval paces what a log does while no save waits for it: renewals, probes of a
	// segment that is degraded but works, and the return from direct connections to the relays.
	idleInterval = 15 * time.Second
	// transferTimePerByte, 10 MB/s, extends timeouts while large records are in flight.
	transferTimePerByte = 100 * time.Nanosecond

	slownessFactor = 4
)

// isOvertaken is the failover rule for replicas and indexers alike. A peer is left once it has kept the
// client waiting for minWait, and slownessFactor times as long as an alternative takes.
func isOvertaken(waited, minWait, alternativeDelay time.Duration) bool {
	return waited >= max(minWait, slownessFactor*alternativeDelay)
}

// computeRetryDelay is the backoff of anything that sends a message.
func (c *Client) computeRetryDelay(waited time.Duration) time.Duration {
	return backoff.ComputeDelay(waited, MinRetryInterval, MaxRetryInterval, c.config.Random)
}

// computeCheckDelay is the interval at which a log examines a wait. That alone sends nothing.
func computeCheckDelay(waited time.Duration) time.Duration {
	return backoff.ComputeDelay(waited, MinRetryInterval, FailoverTimeout/2, nil)
}

// recentDelay is the peak of a delay, halved in each MaxRetryInterval. Timeouts follow it, so that a slow cluster gets few queries.
type recentDelay struct {
	minTimeout, maxTimeout time.Duration
	peak, peakAt           time.Duration
}

func (d *recentDelay) getPeak(now time.Duration) time.Duration {
	return d.peak >> (max(now-d.peakAt, 0) / MaxRetryInterval)
}

// addSample at most doubles the timeout, so that one slow save does not hide a failure.
func (d *recentDelay) addSample(now, delay time.Duration) {
	if delay = min(delay, d.computeTimeout(now-delay)); delay >= d.getPeak(now) {
		d.peak, d.peakAt = delay, now
	}
}

func (d *recentDelay) computeTimeout(now time.Duration) time.Duration {
	return min(max(2*d.getPeak(now), d.minTimeout), d.maxTimeout)
}
