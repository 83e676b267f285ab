package loadgen

import (
	"context"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/bench/checker"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
)

// agentWriter is an open agent log, over either interface.
type agentWriter interface {
	// submit has the contract of client.Agent.SubmitObserved, but it may block.
	submit(ctx context.Context, request *request, observer client.Observer) (sequence uint64, err error)
}

// save is a request in flight.
type save struct {
	request
	intendedTime time.Duration
	fingerprint  uint64
	seenPosition uint64
	// The agent's mutex guards the remaining fields.
	sequence       uint64
	isAcknowledged bool
}

// agent sends the saves of one stream in order, and accounts for each exactly once.
type agent struct {
	stream *saveStream
	writer agentWriter
	index  checker.AgentIndex
	// The agent's previous change put lastPutFile, if lastPutSequence is not 0.
	lastPutFile     int
	lastPutSequence uint64

	mutex    sync.Mutex
	inFlight map[*save]struct{}
}

// arrival is a save that is due.
type arrival struct {
	agentIndex   int32
	intendedTime time.Duration
}

// startSave generates and sends a save. Once ctx has ended, it only counts it.
func (a *agent) startSave(ctx context.Context, intendedTime time.Duration) {
	meter, delay := a.stream.meter, a.stream.benchmark.getElapsed()-intendedTime
	if ctx.Err() != nil {
		meter.countUnanswered(intendedTime, delay, false)
		return
	}
	meter.sendDelay.add(delay)
	current := &save{intendedTime: intendedTime}
	if err := a.stream.generate(ctx, a, &current.request); err != nil {
		meter.countRefusal(intendedTime, err)
	} else {
		a.sendSave(ctx, current)
	}
	current.releaseContents()
}

func (a *agent) sendSave(ctx context.Context, current *save) {
	current.fingerprint, current.seenPosition = checker.FingerprintRequest(&current.Header), a.stream.benchmark.seenPosition.Load()
	a.mutex.Lock()
	a.inFlight[current] = struct{}{}
	a.mutex.Unlock()
	sequence, err := a.writer.submit(ctx, &current.request, func(receipt client.Receipt, err error) { a.observe(current, &receipt, err) })
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err != nil {
		delete(a.inFlight, current)
		a.stream.meter.countRefusal(current.intendedTime, err)
		return
	}
	current.sequence, a.lastPutSequence = sequence, 0
	if current.Operations[0].Kind == change.Put {
		a.lastPutFile, a.lastPutSequence = current.files[0], sequence
	}
}

func (a *agent) getWait(current *save) time.Duration {
	return a.stream.benchmark.getElapsed() - current.intendedTime - current.readDuration
}

func (a *agent) observe(current *save, receipt *client.Receipt, err error) {
	meter, benchmark, wait := a.stream.meter, a.stream.benchmark, a.getWait(current)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if _, isInFlight := a.inFlight[current]; !isInFlight {
		return
	}
	if err != nil {
		if current.isAcknowledged || apierror.From(err).Code == apierror.Unavailable {
			meter.errors.add(err) // the change may still appear, so it ends as unanswered
		} else {
			delete(a.inFlight, current)
			meter.countRefusal(current.intendedTime, err)
		}
		return
	}
	if !current.isAcknowledged {
		current.isAcknowledged = true
		meter.countAck(current.intendedTime, wait)
	}
	if receipt.Status != change.StatusDurable {
		delete(a.inFlight, current)
		benchmark.recordOutcome(a.index, current, receipt)
		meter.countOutcome(current.intendedTime, wait, receipt.Status)
	}
}

// abandonSaves records the saves in flight as unanswered. No startSave may be running.
func (a *agent) abandonSaves() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for current := range a.inFlight {
		var outcome change.Outcome
		if current.isAcknowledged {
			outcome.Status = change.StatusDurable
		}
		a.stream.benchmark.recorder.Record(checker.ObserveSave(a.index, current.sequence, current.fingerprint, current.seenPosition, outcome))
		a.stream.meter.countUnanswered(current.intendedTime, a.getWait(current), current.isAcknowledged)
	}
	clear(a.inFlight)
}

func (b *Benchmark) recordOutcome(agent checker.AgentIndex, current *save, receipt *client.Receipt) {
	storeMaximum(&b.seenPosition, receipt.Position)
	b.tree.learnOutcome(&current.request, &receipt.Outcome)
	b.recorder.Record(checker.ObserveSave(agent, receipt.Sequence, current.fingerprint, current.seenPosition, receipt.Outcome))
}
