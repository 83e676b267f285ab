package resolver

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

const peerHistoryRetryInterval = 100 * time.Millisecond

// A restore returns every resolver to position 0, so a peer that is not ahead may still have the only published header of an
// unhashed change. That matters only in copies without an anchor: with one, a wrong header is never served.

func (r *instance) mayBeRestored() bool {
	return cluster.IsRestoredHistoryID(r.environment.Views.Get().HistoryID) || r.environment.IsDirectoryUnconfirmed()
}

// copyAfterRestore reports whether it has copied a peer's history, or the instance has stopped.
// Otherwise no peer can supply the next position, the history is not a restored one, or the anchor covers that position.
func (r *instance) copyAfterRestore() bool {
	for position := r.feed.position.Get(); r.mayBeRestored() && !r.environment.Views.Get().IsAnchored(position+1); {
		queried, view := r.listPossibleSources(), r.environment.Views.Get()
		responsive := r.queryPeers(queried, math.MaxUint64)
		for _, other := range queried { // the removal of a silent resolver ends only once the others have resolved the history
			r.exhaustedPeers[other.ID] = view.IsDraining(other.ID)
		}
		for _, other := range responsive {
			isAhead := other.state.Position > position
			r.exhaustedPeers[other.ID] = isAhead && other.state.IsDisputed || !isAhead && !other.state.HasRetainedHistory
		}
		if r.copyLongestHistory(responsive); r.feed.position.Get() > position {
			return true
		}
		var names []string
		for _, other := range r.listPossibleSources() {
			names = append(names, other.Name)
		}
		if len(names) == 0 {
			break
		}
		r.verifier.waitReason.Store(new(fmt.Sprintf("position %d waits for the resolver history of %s, because that change has no running hash; "+
			`start them, with empty directories if they have no copy, or see "Split records" in docs/operations.md`,
			position+1, strings.Join(names, ", "))))
		if !retry.Sleep(r.lifetime, peerHistoryRetryInterval) {
			return true
		}
	}
	return false
}

func (r *instance) listPossibleSources() []peer {
	return slices.DeleteFunc(r.listPeers(), func(other peer) bool { return r.exhaustedPeers[other.ID] })
}

// copyLongestHistory reports whether one of peers, whose elements it may clear, is a source.
func (r *instance) copyLongestHistory(peers []peer) bool {
	sources := selectCopySources(peers, r.feed.position.Get())
	if len(sources) > 0 {
		longest := slices.MaxFunc(sources, func(a, b peer) int { return cmp.Compare(a.state.Position, b.state.Position) })
		r.copyHistory(r.makePeerSource(longest))
	}
	return len(sources) > 0
}
