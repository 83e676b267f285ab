package loadgen

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/bench/checker"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
)

const (
	// A worker compares the content of about maxContentCheckCount rebased edits.
	maxContentCheckCount = 10_000
	checkConcurrency     = 32
)

// rebaser continues the saves of the main load that lose, with --rebase. A client rebases only its newest
// change, and the edits of an agent overlap, so each edit in progress has a log of its own.
type rebaser struct {
	benchmark    *Benchmark
	meter        editMeter
	logCount     atomic.Int64
	runningCount atomic.Int64

	mutex sync.Mutex
	edits []checker.RebasedEdit
	// violations and checkError are the result of checkEdits.
	violations []checker.Violation
	checkError error
}

// logPool has the logs of one process. Its zero value has only the log of the process's own session.
type logPool struct {
	mutex          sync.Mutex
	hasTakenOwnLog bool
	idle           []*session
}

func (p *logPool) takeIdleLog(own *session) (log *session) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.hasTakenOwnLog {
		p.hasTakenOwnLog = true
		return own
	}
	if len(p.idle) > 0 {
		log, p.idle = p.idle[len(p.idle)-1], p.idle[:len(p.idle)-1]
	}
	return log
}

func (p *logPool) returnLog(log *session) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, log)
}

func (r *rebaser) openLog(ctx context.Context, source connection) (*session, error) {
	name := r.benchmark.formatAgentName("log", int(r.logCount.Add(1)))
	writer, _, err := source.openAgent(ctx, name)
	return &session{name: name, index: r.benchmark.recorder.AddAgent(name), writer: writer}, err
}

// reserveLog gives current one of owner's logs. It precedes the edit's read, which would go stale during an open.
func (r *rebaser) reserveLog(ctx context.Context, owner *session, current *save) (err error) {
	if current.session, current.log = owner, owner.logs.takeIdleLog(owner); current.log == nil {
		current.log, err = r.openLog(ctx, owner.connection)
	}
	return err
}

// prepareSave makes current, which has its log, continue after a conflict.
func (r *rebaser) prepareSave(ctx context.Context, current *save) {
	owner := current.session
	edit, finishEdit := current.convertToChange(), current.notifyFinished
	current.keepsContents = true
	current.onOutcome = func(first client.Receipt) {
		if first.Status != change.StatusConflict {
			r.meter.countEdit(current.intendedTime, r.benchmark.getElapsed(), first, first, nil)
			owner.logs.returnLog(current.log)
			finishEdit(first.Status)
			return
		}
		r.runningCount.Add(1)
		go func() {
			defer r.runningCount.Add(-1)
			finishEdit(r.rebaseEdit(ctx, current, edit, first))
		}()
	}
}

// rebaseEdit returns 0 after an error. The log is then not used again, because its last attempt may still appear.
func (r *rebaser) rebaseEdit(ctx context.Context, current *save, edit client.Change, first client.Receipt) change.Status {
	b := r.benchmark
	last, err := current.log.writer.retryWithRebase(ctx, edit, first)
	r.meter.countEdit(current.intendedTime, b.getElapsed(), first, last, err)
	if last.Sequence > first.Sequence {
		first.Conflicts = nil
		r.mutex.Lock()
		r.edits = append(r.edits, checker.RebasedEdit{Agent: current.log.index, First: first, Last: last})
		r.mutex.Unlock()
	}
	if err != nil {
		return 0
	}
	storeMaximum(&b.seenPosition, last.Position)
	storeMaximum(&current.session.seenPosition, last.Position)
	b.tree.learnOutcome(&current.request, &last.Outcome)
	current.session.logs.returnLog(current.log)
	return last.Status
}

// checkEdits completes the records with the attempts that only the history has. No rebase may be running.
func (r *rebaser) checkEdits(ctx context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(checkConcurrency)
	for index, edit := range r.edits {
		group.Go(func() error {
			violation, err := r.checkEdit(ctx, edit, index%(len(r.edits)/maxContentCheckCount+1) == 0)
			if violation != nil {
				r.mutex.Lock()
				defer r.mutex.Unlock()
				r.violations = append(r.violations, *violation)
			}
			if errors.Is(err, apierror.PositionExpired) || errors.Is(err, apierror.SequenceExpired) || errors.Is(err, apierror.ContentRedacted) {
				return nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		r.checkError = fmt.Errorf("verify the rebases: %w", err)
	}
}

func (r *rebaser) checkEdit(ctx context.Context, edit checker.RebasedEdit, checksContent bool) (*checker.Violation, error) {
	store := r.benchmark.source.Client
	if edit.Last.Position == 0 { // an open decides whether the last attempt appears
		if _, err := store.OpenAgent(ctx, edit.First.Agent); err != nil {
			return nil, err
		}
	}
	return checker.CheckRebase(ctx, store, r.benchmark.recorder, edit, checksContent)
}
