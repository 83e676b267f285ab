package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/access/writer"
	"github.com/civet-labs/cutlog/internal/model/agents"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/platform/backoff"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// Writer is one writer of an agent's log.
type Writer struct {
	// Log is for the owner to read.
	Log *writer.Log

	machine *Machine
	opener  *Call
	// firstAttemptAt is when the opener started its first writer.
	firstAttemptAt time.Duration
	// blocked holds, by sequence, the saves that are ahead of the log or of its window.
	blocked  map[uint64]*waitList
	releases waitList
	// lastAppended and lastUnresolved are the saves with the highest such sequences, or nil.
	lastAppended, lastUnresolved *Call
}

func getWriter(log *writer.Log) *Writer { return log.Attachment.(*Writer) }

func (c *Call) openWriter(now time.Duration) {
	m := c.machine
	w := &Writer{machine: m, opener: c, firstAttemptAt: now}
	if c.Writer != nil {
		w.firstAttemptAt = c.Writer.firstAttemptAt
	}
	switch c.Kind {
	case OpenAfter:
		w.Log = m.client.OpenAfter(now, c.Agent, c.Epoch)
	case takeover:
		w.Log = m.client.TakeOver(now, c.Agent, c.Epoch, c.generation)
	default:
		w.Log = m.client.Open(now, c.Agent)
	}
	w.Log.Attachment, c.Writer = w, w
	if c.Kind == takeover && !m.config.IsProxy {
		c.startWait(takeoverProgress{writerProgress{c, w}}, nil)
		c.setTimer(now + takeoverWait)
	} else {
		c.startWait(writerProgress{c, w}, nil)
	}
}

func (w *Writer) handleOpened(now time.Duration) {
	m, c := w.machine, w.opener
	if current := m.writers[c.Agent]; current == nil || current.Log.GetGeneration() < w.Log.GetGeneration() {
		m.writers[c.Agent] = w
		m.trackWriter(now, w)
	}
	w.opener, c.Epoch, c.Sequence = nil, w.Log.GetEpoch(), w.Log.GetNextSequence()
	c.finish(nil)
}

func (w *Writer) handleEnded(now time.Duration) {
	w.releases.wakeAll()
	for _, sequence := range slices.Sorted(maps.Keys(w.blocked)) {
		w.blocked[sequence].wakeAll()
	}
	switch c := w.opener; {
	case c == nil || c.isFinished:
	case w.machine.stopCause != nil:
		c.finish(w.machine.stopCause)
	case w.Log.GetEndReason() == writer.Suspended:
		c.finish(w.newEndError())
	case c.Kind == Open:
		// A concurrent open has fenced this one. A random delay lets that one finish, so that the two cannot livelock.
		maxDelay := backoff.ComputeDelay(now-w.firstAttemptAt, writer.MinRetryInterval, writer.MaxRetryInterval, nil)
		c.setTimer(now + time.Duration(w.machine.config.Random.Int64N(int64(maxDelay))))
	case c.Kind == OpenAfter:
		c.finish(apierror.New(apierror.Fenced, "agent %s has an epoch above previous_epoch %d", c.Agent, c.Epoch))
	default:
		c.finish(w.newEndError())
	}
}

// handleUnresolved resumes a save whose record the writer has stopped tracking.
// A Go client may have thousands without a caller, so it looks them up one at a time.
func (w *Writer) handleUnresolved(c *Call) {
	c.followers.wakeAll()
	if previous := w.lastUnresolved; c.isUnacknowledged() && previous != nil && previous.isUnacknowledged() {
		c.follow(previous)
	} else {
		c.wake()
	}
	w.lastUnresolved = c
}

// newEndError returns the error of a new change after the log stopped accepting them.
func (w *Writer) newEndError() error {
	switch agent, epoch := w.Log.GetAgent(), w.Log.GetEpoch(); {
	case w.Log.GetEndReason() == writer.Suspended:
		return agents.NewSuspendedError(agent)
	case w.Log.GetEndReason() == writer.Fenced:
		return apierror.New(apierror.Fenced, "agent %s: epoch %d is fenced by a later open", agent, epoch)
	case w.Log.GetEndReason() == writer.Superseded:
		return apierror.New(apierror.Fenced, "agent %s: a gateway took over epoch %d", agent, epoch)
	case w.machine.stopCause != nil:
		return w.machine.stopCause
	default:
		return apierror.New(apierror.Fenced, "agent %s: the writer of epoch %d is closed", agent, epoch)
	}
}

// FindUnacknowledged returns the writer's last save if that is in flight or has failed, or nil.
// Once it is durable, so are all before it.
func (w *Writer) FindUnacknowledged() *Call {
	if c := w.lastAppended; c != nil && c.status == 0 {
		return c
	}
	return nil
}

func (c *Call) releaseWriter(now time.Duration) {
	if w := c.Writer; w.Log.GetEndReason() == 0 {
		w.Log.Release(now)
		c.startWait(writerProgress{c, w}, &w.releases)
	} else {
		c.finish(nil)
	}
}

// epochQuery is the condition of a GetEpoch.
type epochQuery struct{ call *Call }

func (q epochQuery) handleTimeout(now time.Duration) {
	q.call.queryLeader(now)
	q.call.setTimer(now + writer.RequestTimeout)
}

func (q epochQuery) handleDescription(_ time.Duration, description *protocol.LogDescription) {
	q.call.Epoch = description.Owner.Epoch
	q.call.finish(nil)
}

func (epochQuery) describeDelay() string { return "waiting for the sequencer leader" }
