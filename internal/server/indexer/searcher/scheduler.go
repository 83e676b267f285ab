package searcher

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/civet-labs/cutlog/internal/platform/cputime"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// journal/search.md has the measurements behind these values.
const (
	// While changes arrived in the last saveWindow, a page takes two permits, and searches
	// get a sustainedShare-th of the processors after a burst of burstDuration for each permit.
	saveWindow     = time.Second
	sustainedShare = 8
	burstDuration  = time.Second
	// Work is charged its processor time, but at most waitChargeFactor times as long as it waited. So an idle processor is free.
	// Beside a backlog of point reads it is charged its waits too, because the processors may then give far less than their count.
	waitChargeFactor = 2
	// maxFetchCount pages of each kind wait for the logs or the archive at a time.
	maxFetchCount = 8
)

// scheduler keeps searches from delaying other work. They run outside the admission's permits, on at most half of the processors.
type scheduler struct {
	processors  *semaphore.Weighted
	permitCount int
	// One first page, one later page and one load wait for processors at a time, so a short search does not queue behind all of the scans.
	firstPages, laterPages, loads *semaphore.Weighted
	// recentFetches is for positions that the index has, so that they never wait behind reads of the archive.
	recentFetches, oldFetches *semaphore.Weighted
	progress                  transport.QueueProgress
	hasBacklog                func() bool
	// budget counts microseconds of work.
	budget                      *rate.Limiter
	lastWriteTime, workDuration atomic.Int64
}

func newScheduler(hasBacklog func() bool) *scheduler {
	processorCount := cputime.ProcessorLimit
	permitCount := max(processorCount/2, 1)
	return &scheduler{
		processors: semaphore.NewWeighted(int64(permitCount)), permitCount: permitCount, hasBacklog: hasBacklog,
		firstPages: semaphore.NewWeighted(1), laterPages: semaphore.NewWeighted(1), loads: semaphore.NewWeighted(1),
		recentFetches: semaphore.NewWeighted(maxFetchCount), oldFetches: semaphore.NewWeighted(maxFetchCount),
		budget: rate.NewLimiter(rate.Limit(1e6*processorCount/sustainedShare), permitCount*int(burstDuration.Microseconds())),
	}
}

// acquirePermit keeps the caller's timeouts from expiring while the queue advances.
func (s *scheduler) acquirePermit(ctx context.Context, permits *semaphore.Weighted, count int64) error {
	if permits.TryAcquire(count) {
		return nil
	}
	defer s.progress.ForwardProgress(ctx)()
	return permits.Acquire(ctx, count)
}

func (s *scheduler) hasRecentSaves() bool {
	return time.Now().UnixNano()-s.lastWriteTime.Load() < int64(saveWindow)
}

// releaseProcessor returns count permits once the budget covers chargedTime.
func (s *scheduler) releaseProcessor(count int64, chargedTime time.Duration) {
	var delay time.Duration
	if now := time.Now(); s.hasRecentSaves() {
		delay = s.budget.ReserveN(now, min(int(chargedTime.Microseconds()), s.budget.Burst())).DelayFrom(now)
	}
	if s.progress.RecordProgress(); delay == 0 {
		s.processors.Release(count)
	} else {
		time.AfterFunc(delay, func() { s.processors.Release(count) })
	}
}

// permits are those of one page or load. While it has a processor, its goroutine is locked to a thread, which measures its time.
type permits struct {
	scheduler *scheduler
	// startTime is zero without a processor.
	startTime            time.Time
	workDuration         time.Duration
	processorPermitCount int64
	// processorTime is that since startTime, minus the thread's clock while the thread is locked.
	processorTime time.Duration
	// sawBacklog means that point reads had a backlog at a yield since startTime.
	sawBacklog bool
	// fetches, if not nil, is held until the page ends, which bounds the memory of fetched content.
	fetches *semaphore.Weighted
}

func (p *permits) startPage(ctx context.Context, isFirst bool) error {
	if isFirst {
		return p.waitForTurn(ctx, p.scheduler.firstPages)
	}
	return p.waitForTurn(ctx, p.scheduler.laterPages)
}

func (p *permits) waitForTurn(ctx context.Context, queue *semaphore.Weighted) error {
	if err := p.scheduler.acquirePermit(ctx, queue, 1); err != nil {
		return err
	}
	defer queue.Release(1)
	return p.acquireProcessor(ctx)
}

func (p *permits) acquireProcessor(ctx context.Context) error {
	if p.processorPermitCount = 1; p.scheduler.hasRecentSaves() {
		p.processorPermitCount = int64(min(2, p.scheduler.permitCount))
	}
	err := p.scheduler.acquirePermit(ctx, p.scheduler.processors, p.processorPermitCount)
	if err == nil {
		p.startTime, p.processorTime, p.sawBacklog = time.Now(), 0, false
		p.lockThread()
	}
	return err
}

func (p *permits) lockThread() {
	runtime.LockOSThread()
	p.processorTime -= cputime.GetThreadTime()
}

func (p *permits) unlockThread() {
	p.processorTime += cputime.GetThreadTime()
	runtime.UnlockOSThread()
}

// yieldProcessor lets the runnable goroutines run first. The runtime would preempt this one only after 10 ms.
func (p *permits) yieldProcessor() {
	p.unlockThread()
	p.sawBacklog = p.sawBacklog || p.scheduler.hasBacklog()
	runtime.Gosched()
	p.lockThread()
}

func (p *permits) computeCharge(elapsedTime time.Duration) time.Duration {
	if p.sawBacklog {
		return elapsedTime
	}
	return min(p.processorTime, waitChargeFactor*max(elapsedTime-p.processorTime, 0))
}

func (p *permits) releaseProcessor() {
	if !p.startTime.IsZero() {
		p.unlockThread()
		p.scheduler.workDuration.Add(int64(p.processorTime))
		p.scheduler.releaseProcessor(p.processorPermitCount, p.computeCharge(time.Since(p.startTime)))
		p.workDuration, p.startTime = p.getWorkDuration(), time.Time{}
	}
}

func (p *permits) getWorkDuration() time.Duration { return p.workDuration + time.Since(p.startTime) }

// runFetch lets another page have the processor during fetch.
func (p *permits) runFetch(ctx context.Context, fetches *semaphore.Weighted, fetch func() error) error {
	if p.releaseProcessor(); p.fetches == nil {
		if err := p.scheduler.acquirePermit(ctx, fetches, 1); err != nil {
			return err
		}
		p.fetches = fetches
	}
	if err := fetch(); err != nil {
		return err
	}
	return p.acquireProcessor(ctx)
}

func (p *permits) releaseAll() {
	if p.releaseProcessor(); p.fetches != nil {
		p.fetches.Release(1)
		p.fetches = nil
	}
}
