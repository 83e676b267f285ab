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
	// RequestTimeout repairs a lost query or response.
	RequestTimeout = 500 * time.Millisecond
	// outcomeTimeout is how long a durable record waits for its outcome before the indexers are compared.
	outcomeTimeout = 80 * time.Millisecond
	// failoverTimeout exceeds the failover of any one node. Only a longer wait shows an outage or an overload.
	failoverTimeout = 400 * time.Millisecond
	// slowReplicaTimeout exceeds the pauses that the cluster is expected to tolerate.
	slowReplicaTimeout = 3 * time.Second
	// transferTimePerByte, 10 MB/s, extends timeouts while large records are in flight.
	transferTimePerByte = 100 * time.Nanosecond

	// A peer is clearly worse than another if it takes slownessFactor times as long.
	slownessFactor = 4
)

// Requests to the leader.
const (
	// searchInterval is the least time between two steps of a search, times the control stride: thousands of clients may search at once.
	searchInterval = 40 * time.Millisecond
	// leaseTimeout exceeds the time for which a follower still names a leader that has stopped.
	leaseTimeout = 200 * time.Millisecond
	// idleTimeout closes the connections to the sequencers, which a healthy log never needs. A client that needs
	// them again within maxIdleTimeout keeps them that long, so that repeated probes cause no handshakes.
	idleTimeout    = 200 * time.Millisecond
	maxIdleTimeout = time.Minute
)

// Segments that are idle or degraded.
const (
	defaultRenewalInterval = 15 * time.Second
	// registrationDelay lets a log's first record register it, and paces the attempts while a replica is down.
	registrationDelay = time.Second
	// maxProbeInterval bounds the backoff between the probes of a segment that is degraded, but works.
	maxProbeInterval   = 8 * time.Second
	slowFlushRetention = time.Minute
)

// computeRetryDelay is the backoff of anything that sends a message.
func (c *Client) computeRetryDelay(waited time.Duration) time.Duration {
	return backoff.ComputeDelay(waited, MinRetryInterval, MaxRetryInterval, c.config.Random)
}

// computeCheckDelay is the interval at which a log examines a wait. That alone sends nothing.
func computeCheckDelay(waited time.Duration) time.Duration {
	return backoff.ComputeDelay(waited, MinRetryInterval, failoverTimeout/2, nil)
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
