package ordering

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/round"
)

// These are the durations of a resolver's ordering. Package round has those that other roles share.
const (
	// The caller ticks every BusyTickInterval while IsBusy, and every IdleTickInterval otherwise.
	BusyTickInterval = 5 * time.Millisecond
	IdleTickInterval = 50 * time.Millisecond
	// The last standby repeats a tail only after lastStandbyDelay, so that any other becomes the requester first.
	lastStandbyDelay = 4 * round.HedgeDelay
	// A primary aggregator is silent after primarySilenceTimeout without any report, or shardSilenceTimeout without a header of the shard.
	primarySilenceTimeout, shardSilenceTimeout = 4 * round.HedgeDelay, round.Lease / 4
	// silenceTimeout spans one renewal and its response. Beyond it the machine watches more sequencers, which costs only duplicates.
	silenceTimeout = 180 * time.Millisecond
	// All tails that bypass the aggregators are used once those have reported no new tail of the shard for bypassTimeout.
	bypassTimeout = round.Lease / 2
	// A resolver is not ready after maxReadyBlockedTime without a header, or when it is maxLag behind.
	maxReadyBlockedTime, maxLag = time.Second, time.Second
	// Idle segments are evicted each sweepInterval.
	sweepInterval = round.Retention / 10
)
