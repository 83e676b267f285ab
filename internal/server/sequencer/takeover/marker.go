package takeover

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/archive"
)

const markerRetryInterval = 500 * time.Millisecond

// markerCheck compares the state with the archive's newest marker. If every node has returned to an earlier disk,
// that marker is the only evidence of the lost commits.
type markerCheck struct {
	isReading, isDone bool
	retryAt           time.Duration
	failure           error
}

// checkMarker returns "" if the leader may serve. A voter that an earlier leader has confirmed has not stopped since, and is a witness.
func (c *Controller) checkMarker() (waitReason string) {
	view, t := c.State.View, c.pending
	isConfirmed := func(id cluster.NodeID) bool { return c.getHighWaterMark(id).IsConfirmed }
	if view.ArchiveURL == "" || slices.ContainsFunc(view.ListVoters(), isConfirmed) {
		return ""
	}
	if t.marker == nil {
		t.marker = new(markerCheck)
	}
	if t.marker.isDone {
		return ""
	}
	if !t.marker.isReading && c.Now >= t.marker.retryAt {
		c.startMarkerRead(t)
	}
	waitReason = "it waits for the commit marker in " + view.ArchiveURL
	if t.marker.failure != nil {
		waitReason += fmt.Sprintf(": %v; if the sequencers' disks are current, `cutlog node override-gate %s --force` starts without it",
			t.marker.failure, c.GetNodeName(c.Self))
	}
	return waitReason
}

func (c *Controller) startMarkerRead(t *attempt) {
	historyID, known := c.State.View.HistoryID, c.State.CheckpointState
	var marker checkpoint.Checkpoint
	read := func(ctx context.Context, store archive.Store) (err error) {
		marker, err = store.ReadOwnMarker(ctx, historyID, known.Committed.MarkerNumber, known.HasCheckpoint())
		return err
	}
	t.marker.isReading = true
	c.host.StartArchiveTask(read, func(err error) {
		t.marker.isReading, t.marker.retryAt = false, c.Now+markerRetryInterval
		switch {
		case c.pending != t:
		case errors.Is(err, archive.ErrForeign): // another history's markers say nothing about this one
			t.marker.isDone = true
		case err != nil:
			t.marker.failure = err
		case known.IncludesMarker(marker):
			t.marker.isDone = true
		default: // the proposal of a deposed leader, which has read its successor's marker, cannot commit
			c.proposeLoss(fmt.Sprintf("they end at position %d, and %s %d that they lack",
				c.State.LastPosition, archive.AheadDescription, marker.Head.Position))
		}
	})
}

// OverrideMarkerCheck lets a leader that now waits for the archive serve without it. An earlier call has no effect.
func (c *Controller) OverrideMarkerCheck() {
	if t := c.pending; t != nil && t.marker != nil && !t.marker.isDone {
		c.Logger.Warn("the operator overrides the check of the archive's commit marker")
		t.marker.isDone = true
	}
}
