package save

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/access/save/coordinator"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/content"
)

// Observer gets a change's durable receipt and then its outcome, or an error,
// which is the last call. It must not block.
type Observer = func(change.Receipt, error)

// stage is how far a call has come. One that concerns no change ends at stageAccepted.
type stage uint8

const (
	stageAccepted stage = iota + 1
	stageDurable
	stagePublished
)

// Pending is a call in progress, such as a submitted change.
type Pending struct {
	saver *Saver
	call  coordinator.Call
	// writerName is the scope of the sequence under which savedFiles become bases.
	writerName string
	savedFiles []content.SavedFile
	observer   Observer

	// mutex also orders the observer's calls, which come from several connections.
	mutex   sync.Mutex
	stage   stage
	outcome change.Outcome
	err     error
	// isOwnRecord is false for a retry that found an equal change, whose stored bytes may differ.
	isOwnRecord bool
	// reached[s-1] closes at stage s, or with an error. A waiter creates it; most changes never have one for each stage.
	reached [stagePublished]chan struct{}
}

func (s *Saver) newPending(call coordinator.Call) *Pending {
	p := &Pending{saver: s, call: call, writerName: call.Agent}
	p.call.Attachment = p
	return p
}

func getPending(call *coordinator.Call) *Pending { return call.Attachment.(*Pending) }

// Sequence returns the change's sequence.
func (p *Pending) Sequence() uint64 { return p.call.Sequence }

// GetRecordBytes returns the memory of the encoded change. The call must not have started.
func (p *Pending) GetRecordBytes() int { return cap(p.call.Record.Body) + cap(p.call.Record.Header) }

// getReceipt needs the mutex.
func (p *Pending) getReceipt() change.Receipt {
	return change.Receipt{Agent: p.call.Agent, Sequence: p.call.Sequence, Outcome: p.outcome}
}

// markOwnRecord makes the saved files usable as bases.
func (p *Pending) markOwnRecord() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isOwnRecord {
		p.isOwnRecord = true
		p.saver.config.Cache.NameBySequence(p.savedFiles, p.writerName, p.call.Sequence)
		p.nameAppliedFiles()
	}
}

// nameAppliedFiles needs the mutex.
func (p *Pending) nameAppliedFiles() {
	if p.isOwnRecord && p.outcome.Status == change.StatusApplied {
		p.saver.config.Cache.NameByVersion(p.savedFiles, p.outcome.Position)
	}
}

// handleEvent accepts the call's events in any order.
func (p *Pending) handleEvent(event *coordinator.Event) {
	if event.Segment != 0 {
		p.markOwnRecord()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.err != nil:
	case event.Err != nil:
		p.err = event.Err
		for _, channel := range p.reached[p.stage:] {
			closeIfCreated(channel)
		}
		if errors.Is(p.err, apierror.Fenced) { // a forced removal can void a durable receipt
			p.stage, p.outcome = min(p.stage, stageAccepted), change.Outcome{}
		}
		p.notifyObserver()
	default:
		p.enterStage(stageAccepted, change.Outcome{})
		if event.Outcome.Status >= change.StatusDurable {
			p.enterStage(stageDurable, change.Outcome{Status: change.StatusDurable})
		}
		if event.Outcome.Status > change.StatusDurable {
			p.enterStage(stagePublished, event.Outcome)
		}
	}
}

func (p *Pending) enterStage(next stage, outcome change.Outcome) {
	if p.stage >= next {
		return
	}
	p.stage, p.outcome = next, outcome
	// Whoever gets the receipt may save or read again at once.
	p.nameAppliedFiles()
	p.saver.config.Dialer.ObservePosition(outcome.Position)
	closeIfCreated(p.reached[next-1])
	if next >= stageDurable {
		p.notifyObserver()
	}
}

func closeIfCreated(channel chan struct{}) {
	if channel != nil {
		close(channel)
	}
}

func (p *Pending) notifyObserver() {
	if p.observer != nil {
		p.observer(p.getReceipt(), p.err)
	}
}

// WaitUntilDurable waits until the change is acknowledged.
func (p *Pending) WaitUntilDurable(ctx context.Context) (change.Receipt, error) {
	return p.waitForReceipt(ctx, stageDurable)
}

// WaitForOutcome waits until the change is published. With an error, the receipt
// has StatusDurable if the change is known to be durable, and no status otherwise.
func (p *Pending) WaitForOutcome(ctx context.Context) (change.Receipt, error) {
	return p.waitForReceipt(ctx, stagePublished)
}

// waitForStage reports whether the call reaches target, or fails, before done closes.
func (p *Pending) waitForStage(done <-chan struct{}, target stage) bool {
	p.mutex.Lock()
	if p.stage >= target || p.err != nil {
		p.mutex.Unlock()
		return true
	}
	if p.reached[target-1] == nil {
		p.reached[target-1] = make(chan struct{})
	}
	reached := p.reached[target-1]
	p.mutex.Unlock()
	select {
	case <-reached:
		return true
	case <-done:
		return false
	}
}

// waitForReceipt is waitForResult for the change's caller. Saver.Close does not repeat a failure that it returns.
func (p *Pending) waitForReceipt(ctx context.Context, target stage) (change.Receipt, error) {
	receipt, err := p.waitForResult(ctx, target)
	if _, isTimeout := errors.AsType[timeoutError](err); err != nil && !isTimeout {
		p.saver.step(func(time.Duration) { p.saver.machine.ForgetFailure(&p.call) })
	}
	return receipt, err
}

// waitForResult leaves the call running if ctx ends.
func (p *Pending) waitForResult(ctx context.Context, target stage) (change.Receipt, error) {
	if p.waitForStage(ctx.Done(), target) {
		return p.getResult(target, nil)
	}
	var timeout error
	p.saver.step(func(time.Duration) { timeout = p.newTimeoutError(ctx) })
	return p.getResult(target, timeout)
}

// runCall starts the call, and cancels it unless it reaches target before ctx ends.
func (p *Pending) runCall(ctx context.Context, target stage) (change.Receipt, error) {
	if deadline, isBounded := ctx.Deadline(); isBounded {
		p.call.Timeout = max(time.Until(deadline), 1)
	}
	p.saver.step(func(now time.Duration) { p.saver.machine.Start(now, &p.call) })
	return p.waitOrCancel(ctx, target)
}

func (p *Pending) waitOrCancel(ctx context.Context, target stage) (change.Receipt, error) {
	if !p.waitForStage(ctx.Done(), target) {
		p.saver.step(func(now time.Duration) { p.saver.machine.Cancel(now, &p.call, p.newTimeoutError(ctx)) })
		// If the call had finished already, another goroutine is about to deliver its last event.
		p.waitForStage(nil, target)
	}
	return p.getResult(target, nil)
}

// getResult returns timeout as the error of a call that has neither reached target nor failed.
func (p *Pending) getResult(target stage, timeout error) (change.Receipt, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.stage >= target:
		return p.getReceipt(), nil
	case p.err != nil:
		return p.getReceipt(), p.err
	}
	return p.getReceipt(), timeout
}

// timeoutError matches both Unavailable and the error of the context that ended.
type timeoutError struct {
	coded *apierror.Error
	cause error
}

func (e timeoutError) Error() string   { return e.coded.Error() }
func (e timeoutError) Unwrap() []error { return []error{e.coded, e.cause} }

// newTimeoutError needs the saver's mutex.
func (p *Pending) newTimeoutError(ctx context.Context) error {
	return timeoutError{apierror.New(apierror.Unavailable, "%s (%v)", p.call.DescribeDelay(), ctx.Err()), ctx.Err()}
}
