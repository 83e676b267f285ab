package cuts

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

const (
	// cutOverheadCount is the memory of a cut without entries, in entries.
	cutOverheadCount = 1
	trailingInterval = round.HedgeDelay
)

// Feed sends applied cuts to the resolvers. Every sequencer has one.
type Feed struct {
	*controller.Environment
	// getRequester returns the value of protocol.Cuts.Requester.
	getRequester func() cluster.NodeID

	// recent holds consecutive cuts that end with the last applied one.
	recent           []protocol.Cut
	recentEntryCount int
	watchers         []*watcher
	intervals        round.Cache
}

type watcher struct {
	address protocol.Address
	// next is the first cut not yet sent, and through the last that may be sent.
	next, through  uint64
	expiry, sentAt time.Duration
	needsResponse  bool
	isReading      bool
}

// NewFeed returns a feed without watchers.
func NewFeed(env *controller.Environment, getRequester func() cluster.NodeID) *Feed {
	return &Feed{Environment: env, getRequester: getRequester}
}

// CountEntries returns the size of cut in the unit of the limits.
func CountEntries(cut *protocol.Cut) int { return len(cut.Entries) + cutOverheadCount }

// AddRecentCut takes each applied cut.
func (f *Feed) AddRecentCut(cut *protocol.Cut) {
	f.recent = append(f.recent, *cut)
	f.recentEntryCount += CountEntries(cut)
	for f.recentEntryCount > f.Limits.RecentEntryCount && len(f.recent) > 1 {
		// Queued messages alias recent, so the dropped element is not cleared.
		f.recentEntryCount -= CountEntries(&f.recent[0])
		f.recent = f.recent[1:]
	}
}

// ClearRecentCuts follows the load of a snapshot.
func (f *Feed) ClearRecentCuts() { f.recent, f.recentEntryCount = nil, 0 }

// HandleWatchCuts starts or renews a subscription.
func (f *Feed) HandleWatchCuts(from protocol.Address, watch *protocol.WatchCuts) {
	index := slices.IndexFunc(f.watchers, func(w *watcher) bool { return w.address == from })
	if index < 0 {
		index = len(f.watchers)
		f.watchers = append(f.watchers, &watcher{address: from})
	}
	w := f.watchers[index]
	if watch.Rewind || watch.Next > w.next {
		w.next = watch.Next
	}
	w.next, w.through, w.expiry, w.needsResponse = max(w.next, 1), watch.Through, f.Now+round.Lease, true
}

// ExpireWatchers ends the subscriptions that were not renewed.
func (f *Feed) ExpireWatchers() {
	f.watchers = slices.DeleteFunc(f.watchers, func(w *watcher) bool { return f.Now >= w.expiry })
}

// AnnounceLeader makes the next FeedWatchers send every watcher a message.
func (f *Feed) AnnounceLeader() {
	for _, w := range f.watchers {
		w.needsResponse = true
	}
}

// FeedWatchers sends each watcher the cuts that it lacks. isTrailing means that the leader has
// sent those already. In a cluster with standbys they are then collected for trailingInterval.
func (f *Feed) FeedWatchers(isTrailing bool) {
	isTrailing = isTrailing && f.intervals.GetIntervals(f.State.View).HasStandbys()
	for _, w := range f.watchers {
		if isTrailing && !w.needsResponse && f.Now < w.sentAt+trailingInterval {
			continue
		}
		for f.State.TrimmedCut < w.next && w.next <= min(w.through, f.State.LastCut) && f.feedWatcher(w) {
		}
		if w.needsResponse {
			f.sendCuts(w, nil)
		}
	}
}

// feedWatcher sends or starts to read the watcher's next cuts, and reports whether it sent any.
func (f *Feed) feedWatcher(w *watcher) bool {
	first, last := w.next, min(w.through, f.State.LastCut)
	if recent := f.recent; len(recent) > 0 && first >= recent[0].Number {
		cuts := recent[first-recent[0].Number : last-recent[0].Number+1]
		cutCount, entryCount := 0, 0
		for cutCount < len(cuts) && entryCount < f.Limits.MessageEntryCount {
			entryCount += CountEntries(&cuts[cutCount])
			cutCount++
		}
		return f.sendCuts(w, cuts[:cutCount:cutCount])
	}
	if !w.isReading {
		f.readCuts(w, first, last)
	}
	return w.next != first
}

func (f *Feed) readCuts(w *watcher, first, last uint64) {
	var cuts []protocol.Cut
	read := func() error {
		entryCount := 0
		return state.ScanCuts(f.Storage, first, func(cut *protocol.Cut) bool {
			cuts = append(cuts, *cut)
			entryCount += CountEntries(cut)
			return cut.Number < last && entryCount < f.Limits.MessageEntryCount
		})
	}
	finish := func() {
		w.isReading = false
		if w.next == first && len(cuts) > 0 && cuts[0].Number == first {
			f.sendCuts(w, cuts)
		}
	}
	w.isReading = true
	if !f.ReadInBackground(read, finish) {
		w.isReading = false
	}
}

// sendCuts sends cuts that start at w.next. If the queue is full or the state is not servable,
// it suspends the subscription until its renewal.
func (f *Feed) sendCuts(w *watcher, cuts []protocol.Cut) bool {
	w.needsResponse, w.sentAt = false, f.Now
	isSent := f.IsStateServable() && f.Sender.Send(w.address, &protocol.Cuts{
		Cuts: cuts, Leader: f.Leadership.Leader, Term: f.Leadership.Term,
		LastNumber: f.State.LastCut, LastPosition: f.State.LastPosition, Requester: f.getRequester(), Progress: f.State.Terms.Progress,
		TrimmedNumber: f.State.TrimmedCut, TrimmedPosition: f.State.TrimmedPosition,
	})
	if isSent {
		w.next += uint64(len(cuts))
	} else {
		w.through = 0
	}
	return isSent
}
