package transport

import (
	"os"
	"sync"
	"time"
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
	if stored, found := f.byAddress.Load(address); found && now.Sub(stored.(addressFailures).firstTime) < refreshInterval {
		return stored.(addressFailures)
	}
	return addressFailures{firstTime: now}
}

func (f *directFailures) addFailure(now time.Time, address string, err error) {
	failures := f.getRecent(now, address)
	failures.isUnreachable = failures.isUnreachable || os.IsTimeout(err) || now.Sub(failures.firstTime) >= connectTimeout
	f.byAddress.Store(address, failures)
}

func (f *directFailures) isUnreachable(now time.Time, address string) bool {
	return f.getRecent(now, address).isUnreachable
}
