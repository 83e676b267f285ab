package feed

import (
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// These are all durations of the indexer's side of the feed. Package protocol has the lease and the keep-alive interval.
const (
	// TickInterval is how often the host calls Tick.
	TickInterval = 25 * time.Millisecond
	// A stream leaves its source for a resolver that has had the missing positions for lagAllowance.
	lagAllowance = 70 * time.Millisecond
	// While a stream has no usable source, probes are at most failoverInterval apart: an alternative may catch up at any time.
	failoverInterval = 250 * time.Millisecond
	// A resolver that has sent nothing for silenceTimeout after a WatchFeed is not responsive. That alone moves no stream.
	silenceTimeout = 500 * time.Millisecond
	// Every resolver gets a WatchFeed each watchInterval.
	watchInterval = protocol.FeedLease / 4
	// A slot is dropped dropDelay after its assignment ends. A starting node may
	// get an old committed view first, which must not cost it a slot that it owns.
	dropDelay = 2 * time.Second
	// A resolver that has failed, lagged or disagreed is tried again after returnDelay. That spreads the indexers again.
	returnDelay = 3 * time.Second
	// After checkpointTimeout without a sequencer, empty slots start from the feed or a peer.
	checkpointTimeout = 10 * time.Second
	// A peer whose copy has failed is tried again after a backoff in this range.
	minCopyBackoff, maxCopyBackoff = 2 * time.Second, time.Minute
)

// No outcome waits for the catch-up stream, and each of its messages is a read of the history.
var minStallTimeouts = [protocol.LaneCount]time.Duration{protocol.LiveLane: lagAllowance, protocol.CatchUpLane: silenceTimeout}
