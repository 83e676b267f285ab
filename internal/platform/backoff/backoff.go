// Package backoff computes the delay before a retry. It reads no clock, so state machines can use it.
package backoff

import (
	"math/rand/v2"
	"time"
)

// ComputeDelay returns a quarter of waited, the time since the first failure, bounded by minimum and maximum. Retries
// then lengthen an outage by a fixed fraction, and their number grows with its logarithm. A loop without a clock
// passes the sum of its earlier delays.
//
// If random is not nil, the result varies by 25% each way, so that clients that failed together do not retry together.
func ComputeDelay(waited, minimum, maximum time.Duration, random *rand.Rand) time.Duration {
	delay := min(max(waited/4, minimum), maximum)
	if random == nil {
		return delay
	}
	return delay*3/4 + time.Duration(random.Int64N(int64(delay/2)+1))
}
