package coordinator

import (
	"time"

	"github.com/civet-labs/cutlog/internal/access/writer"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// This file holds the rules for a save at one writer. An error other than Unavailable says that the
// change will never appear, so each one depends on a committed fact, never on the writer's memory alone.

// Append starts c as a save at the next sequence, and sets c.Sequence. An error consumes no sequence, and c gets no event.
func (w *Writer) Append(now time.Duration, c *Call) error {
	if !w.Log.IsWritable() {
		return w.newEndError()
	}
	c.Kind, c.Sequence, c.machine, c.deadline, c.isAccepted = saveNext, w.Log.GetNextSequence(), w.machine, writer.Never, true
	return w.appendRecord(now, c)
}

func (w *Writer) appendRecord(now time.Duration, c *Call) error {
	if _, err := w.Log.Append(now, c.Record, c); err != nil {
		return err
	}
	c.stopWait()
	c.Writer, c.appendTime, w.lastAppended = w, now, c
	c.markAccepted()
	if successors := w.blocked[c.Sequence+1]; successors != nil {
		successors.wakeAll()
	}
	return nil
}

func (c *Call) markAccepted() {
	if c.Kind == SaveAt && !c.isAccepted {
		c.isAccepted = true
		c.emitEvent(Event{})
	}
}

// submit runs a save at an explicit sequence on a writer of its epoch.
func (c *Call) submit(now time.Duration, w *Writer) {
	existing, _ := w.Log.FindAttachment(c.Sequence).(*Call)
	switch next := w.Log.GetNextSequence(); {
	case existing != nil && c.Sequence > w.Log.GetDurableSequence():
		// The sequence is not taken until the other change is durable.
		c.follow(existing)
		if existing.Digest == c.Digest {
			c.markAccepted()
		}
	case c.Sequence < next || !w.Log.IsWritable():
		c.startLookup(now)
	case c.NewChangeError != nil:
		c.finish(c.NewChangeError)
	case c.Sequence > next:
		c.block(now, w, nil)
	default:
		if err := w.appendRecord(now, c); err != nil {
			c.block(now, w, err)
		}
	}
}

// checkIdentity returns nil if state, which describes the durable change at the save's sequence, is the save's own change.
func (c *Call) checkIdentity(state *protocol.ChangeState) error {
	switch {
	case c.Kind == saveNext:
		// Only an explicit sequence makes a later writer's equal change the same change.
		if state.Segment == 0 || state.Segment > c.Writer.Log.GetSegmentID() {
			return c.Writer.newEndError()
		}
	case state.Digest != c.Digest:
		return apierror.New(apierror.SequenceReused, "agent %s: sequence %d exists with other files or another message",
			c.Agent, c.Sequence)
	case state.Epoch > c.Epoch:
		return apierror.New(apierror.Fenced, "agent %s: epoch %d is fenced, and epoch %d saved sequence %d",
			c.Agent, c.Epoch, state.Epoch, c.Sequence)
	}
	return nil
}

// blockedSave is the condition of a save that is ahead of the next sequence, or of the window. It ends in SequenceGap or Overloaded
// only after the leader has confirmed the writer: one that was replaced would give them for sequences that its successor has saved.
type blockedSave struct {
	call        *Call
	writer      *Writer
	refuseAt    time.Duration
	isConfirmed bool
}

// block waits or refuses. overloadError is nil for a gap.
func (c *Call) block(now time.Duration, w *Writer, overloadError error) {
	if c.wait == nil {
		c.startBlockedWait(now, w)
		if overloadError == nil {
			c.setTimer(now + ownershipCheckDelay)
			return
		}
	}
	switch b := c.wait.condition.(*blockedSave); {
	case !b.isConfirmed:
		c.queryLeader(now)
		c.setTimer(now + writer.RequestTimeout)
	case overloadError != nil:
		c.finish(overloadError)
	case now < b.refuseAt:
		c.setTimer(b.refuseAt)
	default:
		err := apierror.New(apierror.SequenceGap, "agent %s: got sequence %d, expected %d", c.Agent, c.Sequence, w.Log.GetNextSequence())
		err.NextSequence = w.Log.GetNextSequence()
		c.finish(err)
	}
}

func (c *Call) startBlockedWait(now time.Duration, w *Writer) {
	if w.blocked == nil {
		w.blocked = map[uint64]*waitList{}
	}
	if w.blocked[c.Sequence] == nil {
		w.blocked[c.Sequence] = new(waitList)
	}
	timeout := gapTimeout
	if c.IsBacklogged {
		timeout = c.deadline - now
	}
	c.startWait(&blockedSave{call: c, writer: w, refuseAt: c.limitWait(now, timeout)}, w.blocked[c.Sequence])
}

func (b *blockedSave) handleTimeout(now time.Duration) {
	if b.writer.Log.IsWritable() {
		b.call.submit(now, b.writer)
	} else {
		b.call.wake()
	}
}

func (b *blockedSave) handleDescription(now time.Duration, description *protocol.LogDescription) {
	b.writer.Log.ObserveOwner(now, description.Owner.Epoch, description.Owner.Generation, description.Recovering)
	b.isConfirmed = true
	b.handleTimeout(now)
}

func (b *blockedSave) describeDelay() string {
	if b.isConfirmed {
		return "waiting for the preceding sequences"
	}
	return "this writer cannot append it yet, and no sequencer leader has confirmed its ownership"
}
