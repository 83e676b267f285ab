package coordinator

import "time"

// Saves and lookups.
const (
	// gapTimeout is how long a save waits for its pipelined predecessors.
	gapTimeout = time.Second
	// After ownershipCheckDelay, a gap more likely means that another gateway has written the predecessors.
	ownershipCheckDelay = 10 * time.Millisecond
	// roundInterval is the least time between two rounds of queries.
	roundInterval = 50 * time.Millisecond
)

// Forwarding and takeovers.
const (
	// The owner drops a save that waits forwardLease after the last query, so it holds no record of a cancelled save for long.
	forwardLease = 4 * time.Second
	// probeTimeout is the silence after which a gateway has failed.
	probeTimeout = 100 * time.Millisecond
	// takeoverWait bounds a save's wait for a takeover, so that it still reaches a live owner while the sequencers are down.
	takeoverWait = 300 * time.Millisecond
	// takeoverTimeout covers the recovery of a segment that holds a large change.
	takeoverTimeout = 30 * time.Second
)
