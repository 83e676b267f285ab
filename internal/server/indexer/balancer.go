package indexer

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/load"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
	"github.com/civet-labs/cutlog/internal/server/indexer/balancing"
	"github.com/civet-labs/cutlog/internal/server/node"
)

// probeCount timers in each update measure the wait for a processor, which precedes the admission queue.
const probeCount = 5

// balancer measures this node's load, and runs its balancing.Controller.
type balancer struct {
	environment *node.Environment
	feedHost    *feedHost
	// shedPercent is for the metrics.
	shedPercent atomic.Uint64

	mutex      sync.Mutex
	controller balancing.Controller
}

func (b *balancer) handleReport(report *protocol.ReportLoad) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.controller.HandleReport(b.environment.Now(), report)
}

func (b *balancer) isExchanging() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.controller.IsExchanging(b.environment.Now())
}

func (b *balancer) run(ctx context.Context) error {
	previousTimes, previousReadCount, isMeasuring := load.ReadProcessorTimes(), load.PointCalls.GetHistogram().GetCount(), false
	for ctx.Err() == nil {
		var sample balancing.Sample
		startTime := time.Now()
		var queuedCount float64
		if isMeasuring {
			sample.TimerDelay, queuedCount = b.probeQueues(ctx)
		} else {
			retry.Sleep(ctx, time.Until(node.FindNextTick(balancing.UpdateInterval/2, balancing.UpdateInterval)))
		}
		readCount := load.PointCalls.GetHistogram().GetCount()
		previousReadCount, sample.ReadRate = readCount, float64(readCount-previousReadCount)/time.Since(startTime).Seconds()
		if isMeasuring = sample.ReadRate >= balancing.MinReadRate || b.isExchanging(); !isMeasuring {
			b.environment.Calls.SetGroupLoad(nil)
			continue
		}
		// The waits of the reads that have started would be seconds out of date, and miss those that yield to newer ones.
		sample.PermitDelay = time.Duration(queuedCount / max(sample.ReadRate, balancing.MinReadRate) * float64(time.Second))
		times := load.ReadProcessorTimes()
		sample.UsedCores, sample.AvailableCores = times.ComputeUsage(previousTimes)
		previousTimes = times
		b.publishLoad(sample)
	}
	return nil
}

// probeQueues waits for about balancing.UpdateInterval. It returns the means of its timers' lateness and of the queued point reads.
func (b *balancer) probeQueues(ctx context.Context) (timerDelay time.Duration, queuedCount float64) {
	const interval = balancing.UpdateInterval / probeCount
	startTime := time.Now()
	for range probeCount {
		retry.Sleep(ctx, interval)
		runtime.Gosched() // a timer's goroutine passes the others
		queuedCount += float64(b.environment.Calls.Admission.CountReadyTasks(protocol.PointClass)) / probeCount
	}
	return max(time.Since(startTime)/probeCount-interval, 0), queuedCount
}

func (b *balancer) publishLoad(sample balancing.Sample) {
	self := b.environment.Self.ID
	group, _ := b.environment.Views.Get().FindGroupOf(self)
	peers := slices.DeleteFunc(slices.Clone(group.Members), func(member cluster.NodeID) bool { return member == self })
	status := b.feedHost.status.Load()
	sample.IsLagging = status.IsLagging() || !status.CurrentSlots.ContainsAll(group.Slots)
	b.mutex.Lock()
	report, loads := b.controller.Update(b.environment.Now(), self, peers, sample)
	subscriptionPercent := b.controller.GetSubscriptionShedPercent()
	b.mutex.Unlock()
	b.feedHost.outcomes.SetShedPercent(subscriptionPercent)
	b.environment.Calls.SetGroupLoad(loads)
	if report == nil {
		return
	}
	b.shedPercent.Store(uint64(report.Load.ShedPercent))
	for _, peer := range peers {
		b.environment.Sender.Send(protocol.AddressOf(peer), report)
	}
}
