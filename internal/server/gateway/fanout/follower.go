package fanout

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// A follower without a match gets its progress after progressInterval, or after idleInterval if there is none.
const (
	progressInterval = 250 * time.Millisecond
	idleInterval     = time.Second
)

// Follower is a cursor in the history. One goroutine uses it.
type Follower struct {
	hub    *Hub
	filter protocol.Filter
	last   uint64
	wakeup chan struct{}
	// next is the first position that has not been delivered or excluded. The hub's mutex guards it.
	next uint64
}

// AddFollower returns a follower of the positions from first through last, of which 0 means no bound. The caller must remove it.
func (h *Hub) AddFollower(filter protocol.Filter, first, last uint64) *Follower {
	follower := &Follower{h, filter, cmp.Or(last, math.MaxUint64), make(chan struct{}, 1), max(first, 1)}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.followers[follower] = struct{}{}; len(h.followers) == 1 {
		var ctx context.Context
		ctx, h.stop = context.WithCancel(context.Background())
		go h.runUpstream(ctx)
	}
	return follower
}

// Remove ends the follower.
func (f *Follower) Remove() {
	h := f.hub
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if delete(h.followers, f); len(h.followers) == 0 {
		h.stop()
		h.window = window{}
	}
}

func (f *Follower) matchChange(candidate *Change) bool {
	return f.filter.Matches(candidate.Agent, candidate.Operations)
}

// State is a snapshot of a follower.
type State struct {
	// Progress is the position through which every match has been delivered. It may be unpublished, unless IsPublished.
	Progress                uint64
	IsPublished, IsFinished bool
	// If CatchUpTo exceeds Progress, the hub lacks the changes up to there. The caller reads them elsewhere, and calls Advance.
	CatchUpTo uint64
	// HeadPosition is the last position that the hub knows to be published.
	HeadPosition uint64

	hasChanges   bool
	progressTime time.Time
	lastError    error
}

// GetState returns the follower's state.
func (f *Follower) GetState() State {
	h := f.hub
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return State{
		Progress: min(f.next-1, f.last), IsPublished: f.next-1 <= h.position, IsFinished: f.next > f.last, HeadPosition: h.position,
		CatchUpTo: min(h.start, f.last), hasChanges: f.next <= h.position, progressTime: h.progressTime, lastError: h.lastError,
	}
}

// Advance says that every match through position has been delivered.
func (f *Follower) Advance(position uint64) {
	f.hub.mutex.Lock()
	defer f.hub.mutex.Unlock()
	f.next = max(f.next, position+1)
}

// VisitChanges delivers the matches that the hub holds, until visit returns false for one, which counts
// as delivered. visit must not block, or a stalled client would keep changes beyond the hub's limit.
func (f *Follower) VisitChanges(visit func(*Change) bool) {
	for {
		f.hub.mutex.Lock()
		changes := f.hub.findChanges(f.next)
		f.hub.mutex.Unlock()
		if len(changes) == 0 {
			return
		}
		for _, next := range changes {
			if next.Position > f.last || f.matchChange(next) && !visit(next) {
				f.Advance(next.Position)
				return
			}
		}
		f.Advance(changes[len(changes)-1].Position)
	}
}

// Wait returns when the follower has changes or is finished, or when progress is due.
// It fails when the upstream has not responded for timeout.
func (f *Follower) Wait(ctx context.Context, timeout time.Duration) error {
	initial, startTime := f.GetState(), time.Now()
	for state := initial; !state.hasChanges && !state.IsFinished; state = f.GetState() {
		waitTime := time.Since(startTime)
		isDue := waitTime >= idleInterval || waitTime >= progressInterval && state.Progress > initial.Progress
		if isDue && state.progressTime.After(initial.progressTime) {
			return nil
		}
		if min(waitTime, time.Since(state.progressTime)) >= timeout {
			return apierror.New(apierror.Unavailable,
				"this gateway has reached no resolver, or none that a sequencer leader shows to be current, for %s: %v",
				timeout, cmp.Or(state.lastError, context.DeadlineExceeded))
		}
		select {
		case <-f.wakeup:
		case <-time.After(progressInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
