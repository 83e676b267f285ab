package indexer

import (
	"cmp"
	"context"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/load"
	"github.com/civet-labs/cutlog/internal/platform/wakeup"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/node"
)

const (
	// lagGracePeriod covers an indexer's usual lag, so that a position that a client has just seen needs no head query.
	lagGracePeriod = 3 * time.Millisecond
	// latestGracePeriod is longer, because a read at the latest position should not depend on a leader.
	latestGracePeriod = 500 * time.Millisecond
	// lagTimeout without any progress ends the wait for a position that is known to be published.
	lagTimeout = 2 * time.Second
	// A read does not wait for a slot that is catching up and lacks more than maxAwaitedLag positions.
	maxAwaitedLag = 2000
)

// positionResolver turns a protocol.PositionSelector into a position that is readable here.
type positionResolver struct {
	environment *node.Environment
	follower    *follower
	heads       *headReader
}

// waitForMark reports whether mark reaches target within timeout.
func waitForMark(ctx context.Context, mark *wakeup.Watermark, target uint64, timeout time.Duration) bool {
	if mark.Get() >= target {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return mark.Wait(ctx, target) == nil
}

// waitWhileAdvancing reports whether mark reaches target before it stalls. With a fixed
// timeout, each retry of a read at the head would ask a lagging indexer for a later position.
func waitWhileAdvancing(ctx context.Context, mark *wakeup.Watermark, target uint64) bool {
	for previous := mark.Get(); !waitForMark(ctx, mark, target, lagTimeout); previous = mark.Get() {
		if ctx.Err() != nil || mark.Get() <= previous {
			return false
		}
	}
	return true
}

// runSuspended calls wait inside transport.Suspend.
func runSuspended[T any](ctx context.Context, wait func() (T, error)) (result T, err error) {
	suspendError := transport.Suspend(ctx, func() { result, err = wait() })
	return result, cmp.Or(suspendError, err)
}

// getReadablePosition returns the last position that all of slots have or, without slots, that of the live stream.
func (p *positionResolver) getReadablePosition(slots cluster.SlotSet) uint64 {
	if slots.IsEmpty() {
		return p.follower.livePosition.Get()
	}
	return p.follower.getLowestPosition(slots)
}

// resolvePosition returns the position that at selects, once slots are complete through it.
func (p *positionResolver) resolvePosition(ctx context.Context, at protocol.PositionSelector, slots cluster.SlotSet) (uint64, error) {
	if at.Mode == protocol.AtLatest {
		status := p.follower.status.Load()
		if !status.HasStartPosition {
			return 0, apierror.New(apierror.Unavailable, "%s has not heard from a current resolver since it started", p.environment.Self.Name)
		}
		at.Position, at.Wait = max(at.Position, status.StartPosition, p.getReadablePosition(slots)), max(at.Wait, latestGracePeriod)
		if status.IsLagging() || !status.CurrentSlots.ContainsAll(slots) {
			if transport.HasAlternative(ctx) {
				return 0, apierror.New(apierror.Unavailable, "%s lags, at position %d", p.environment.Self.Name, p.getReadablePosition(slots))
			}
			at.Position = max(at.Position, p.follower.livePosition.Get())
		}
	}
	if at.Mode != protocol.AtHead && p.getReadablePosition(slots) >= at.Position {
		return at.Position, nil
	}
	return runSuspended(ctx, func() (uint64, error) {
		position, err := p.waitForPublication(ctx, at)
		if err != nil {
			return 0, err
		}
		return position, p.waitForSlots(ctx, position, slots)
	})
}

// waitForPublication returns the position that at selects, once it is known to be published.
func (p *positionResolver) waitForPublication(ctx context.Context, at protocol.PositionSelector) (uint64, error) {
	if at.Mode != protocol.AtHead && waitForMark(ctx, &p.follower.livePosition, at.Position, max(at.Wait, lagGracePeriod)) {
		return at.Position, nil
	}
	head, err := p.heads.queryHead(ctx)
	switch {
	case err != nil || at.Mode == protocol.AtHead:
		return head, err
	case at.Position > head:
		return 0, apierror.New(apierror.PositionNotPublished, "position %d is not published; the head is %d", at.Position, head).
			WithPosition(head)
	}
	return at.Position, nil
}

func (p *positionResolver) waitForSlots(ctx context.Context, position uint64, slots cluster.SlotSet) error {
	if p.getReadablePosition(slots) >= position {
		return nil
	}
	defer load.Positions.ObserveSince(time.Now())
	isReadable := waitWhileAdvancing(ctx, &p.follower.livePosition, position)
	current := p.follower.status.Load().CurrentSlots
	for slot := range slots.All() {
		mark := &p.follower.positions[slot]
		isNear := current.Contains(slot) || mark.Get()+maxAwaitedLag >= position
		isReadable = isReadable && isNear && waitWhileAdvancing(ctx, mark, position)
	}
	if isReadable {
		return nil
	}
	return apierror.New(apierror.Unavailable,
		"%s is at position %d and has not caught up with position %d", p.environment.Self.Name, p.getReadablePosition(slots), position)
}

// ResolvePosition implements history.Slots.
func (p *positionResolver) ResolvePosition(ctx context.Context, at protocol.PositionSelector) (uint64, error) {
	return p.resolvePosition(ctx, at, cluster.SlotSet{})
}

// IsLagging implements history.Slots.
func (p *positionResolver) IsLagging() bool { return p.follower.status.Load().IsLagging() }

func (p *positionResolver) readState(ctx context.Context, request *protocol.ReadState) (*protocol.State, error) {
	position, err := p.ResolvePosition(ctx, request.At)
	if err != nil {
		return nil, err
	}
	head, err := p.follower.history.GetState(ctx, position)
	return &protocol.State{Head: head}, err
}
