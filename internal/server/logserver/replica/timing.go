package replica

import "time"

// Rounds and reports.
const (
	// roundLength is the period of all retransmission and background work.
	roundLength = 100 * time.Millisecond
	// A tail that has not moved is queried after one round and, if it is still
	// not cut, repeated after two. Most are cut by then and are never repeated.
	repeatDelay = 2 * roundLength
	// Both then back off to maxRepeatInterval.
	maxRepeatInterval = 3 * roundLength
	// reportedStallRounds is the length from which a stall is part of the health.
	reportedStallRounds = int(10 * time.Second / roundLength)
)

// Appends and pulls.
const (
	// bufferTimeout frees the records behind a gap that nobody fills.
	bufferTimeout      = 5 * time.Second
	loadSampleInterval = 500 * time.Millisecond
	// The timeout doubles with each failure, because one record can take seconds to arrive.
	minPullTimeout = 3 * roundLength
	maxPullTimeout = 10 * time.Second
	// A backfill may run backfillBurst ahead of its bandwidth budget. That exceeds a round, at which a paused one resumes.
	backfillBurst = 2 * roundLength
)
