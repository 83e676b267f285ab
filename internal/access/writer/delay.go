package writer

import "time"

// delayHalfLife is how fast a client forgets that the cluster was slow.
const delayHalfLife = time.Second

// recentDelay is the decaying peak of a delay. Timeouts follow it, so that a cluster that is slow does not also get the work of a failure.
type recentDelay struct {
	peak, peakAt time.Duration
}

func (d *recentDelay) getPeak(now time.Duration) time.Duration {
	return d.peak >> (max(now-d.peakAt, 0) / delayHalfLife)
}

func (d *recentDelay) addSample(now, delay time.Duration) {
	if delay >= d.getPeak(now) {
		d.peak, d.peakAt = delay, now
	}
}

// computeTimeout returns twice the peak, within bounds.
func (d *recentDelay) computeTimeout(now, minimum, maximum time.Duration) time.Duration {
	return min(max(2*d.getPeak(now), minimum), maximum)
}
