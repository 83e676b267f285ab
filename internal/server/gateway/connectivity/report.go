// Package connectivity measures which roles a gateway reaches, and relays its
// requests to another gateway while that one reaches more (journal/role-partitions.md).
package connectivity

import "time"

// settleTime is how long probes must agree before they count. It exceeds a probe's timeout and interval together, so the
// failure or return of a whole role never shows as unreachable on one gateway while it shows as reachable on another.
const settleTime = time.Second

// The dependencies of a gateway.
const (
	logServers = iota
	indexers
	sequencerLeader
	everyGroup
	dependencyCount
)

var dependencyNames = [dependencyCount]string{
	"two log servers of any shard", "an indexer", "the sequencer leader", "every group of indexers",
}

// requestKind names the requests that need the same dependencies, and so share a route.
type requestKind int

const (
	saveRequest requestKind = iota
	readRequest
	leaderRequest
	requestKindCount
)

// dependencyOrders lists the dependencies of each kind, most important first.
var dependencyOrders = [requestKindCount][dependencyCount]int{
	saveRequest:   {logServers, indexers, sequencerLeader, everyGroup},
	readRequest:   {indexers, everyGroup, sequencerLeader, logServers},
	leaderRequest: {sequencerLeader, logServers, indexers, everyGroup},
}

type reachability uint8

const (
	unsettled reachability = iota
	reachable
	unreachable
)

// report holds the reachability of each dependency.
type report [dependencyCount]reachability

// isBetterThan reports whether r reaches a dependency that other does not, and equals other in those that matter more to kind.
func (r report) isBetterThan(other report, kind requestKind) bool {
	for _, dependency := range dependencyOrders[kind] {
		if r[dependency] != other[dependency] {
			return r[dependency] == reachable && other[dependency] == unreachable
		}
	}
	return false
}

// probeStreak is the latest run of probes with the same result.
type probeStreak struct {
	hasSucceeded        bool
	firstTime, lastTime time.Time
}

func (s *probeStreak) addResult(now time.Time, hasSucceeded bool) {
	if s.firstTime.IsZero() || hasSucceeded != s.hasSucceeded {
		s.hasSucceeded, s.firstTime = hasSucceeded, now
	}
	s.lastTime = now
}

func (s *probeStreak) getReachability() reachability {
	switch {
	case s.lastTime.Sub(s.firstTime) < settleTime:
		return unsettled
	case s.hasSucceeded:
		return reachable
	}
	return unreachable
}
