package transport

import (
	"os"
	"slices"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// directFailures tracks a client's failed connections to nodes.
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

// needsTunnel reports whether the client reaches neither node nor a substitute. The leader has none, and an indexer has its group.
func (f *directFailures) needsTunnel(now time.Time, view *cluster.View, node cluster.Node) bool {
	isReachable := func(id cluster.NodeID) bool {
		member, _ := view.FindNode(id)
		return !f.isUnreachable(now, member.Address)
	}
	if node.Role != cluster.Sequencer && node.Role != cluster.Indexer || isReachable(node.ID) {
		return false
	}
	return !slices.ContainsFunc(view.Groups, func(group cluster.Group) bool {
		return slices.Contains(group.Members, node.ID) && slices.ContainsFunc(group.Members, isReachable)
	})
}
