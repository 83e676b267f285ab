package transport

import (
	"os"
	"sync"
	"time"
)

const (
	// unreachableDelay exceeds an election, so the death of a leader sends no burst of connections to the gateways.
	unreachableDelay = 2 * time.Second
	// failureRetention is how long after its first failure an address is given another chance.
	failureRetention = 30 * time.Second
)

// directFailures tracks a client's failed connections to nodes. The client tunnels to
// a sequencer that it cannot reach, because no other node can stand in for the leader.
type directFailures struct {
	byAddress sync.Map // host:port to addressFailures
}

type addressFailures struct {
	firstTime     time.Time
	isUnreachable bool
}

func (f *directFailures) getRecent(now time.Time, address string) addressFailures {
	if stored, found := f.byAddress.Load(address); found && now.Sub(stored.(addressFailures).firstTime) < failureRetention {
		return stored.(addressFailures)
	}
	return addressFailures{firstTime: now}
}

func (f *directFailures) addFailure(now time.Time, address string, err error) {
	failures := f.getRecent(now, address)
	failures.isUnreachable = failures.isUnreachable || os.IsTimeout(err) || now.Sub(failures.firstTime) >= unreachableDelay
	f.byAddress.Store(address, failures)
}

func (f *directFailures) isUnreachable(now time.Time, address string) bool {
	return f.getRecent(now, address).isUnreachable
}
