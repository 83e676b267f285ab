package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// At frequentSaveRate saves a second, each report of an aggregator has several headers.
const frequentSaveRate = 1000

const pauseDuration = 2 * time.Second

// headerTraffic counts the headers for all resolvers, and the messages that obtain them from elsewhere than the primary aggregator.
type headerTraffic struct{ headerCount, fetchCount, watchCount int }

func (h *headerTraffic) addMessage(sent sentMessage) {
	switch message, _ := protocol.DecodeMessage(sent.encoded); message := message.(type) {
	case *protocol.ReportDurable:
		for _, report := range slices.Concat(message.Segments, message.StandbySegments) {
			h.headerCount += len(report.Headers)
		}
	case *protocol.Headers:
		h.fetchCount++
		for _, run := range message.Runs {
			h.headerCount += len(run.Headers)
		}
	case *protocol.WatchHeaders:
		h.watchCount++
	}
}

// RunAggregatorPause simulates one seed in which every resolver is busy, and an aggregator pauses. The results are as for RunOverload.
func RunAggregatorPause(seed uint64, ledger io.Writer) (report string, err error) {
	return runWithBottleneck(seed, ledger, bottleneck{role: cluster.Resolver}, (*overloadRun).checkAggregatorPause)
}

// calibrateBusyResolvers makes the resolvers 70% busy at frequentSaveRate and the aggregators 40%. Some fetches exceed their timeout.
func (r *overloadRun) calibrateBusyResolvers() {
	r.scenario.maxFlushLatency = 50 * time.Millisecond
	for _, p := range r.nodes {
		p.processor.times, p.processor.usage = measuredTimes, usage{}
	}
	r.offerLoad(frequentSaveRate, time.Second)
	scaleSecond := func(utilization float64) time.Duration {
		return time.Duration(utilization / nominalUtilization * float64(time.Second))
	}
	r.slowDownNodes(r.slowNodes, scaleSecond(0.7))
	r.slowDownNodes(r.listNodes(cluster.Aggregator), scaleSecond(0.4))
	r.offerLoad(frequentSaveRate, time.Second)
}

func (r *overloadRun) checkAggregatorPause(bottleneck) {
	r.calibrateBusyResolvers()
	var traffic headerTraffic
	r.network.recordMessage = traffic.addMessage
	if r.offerLoad(frequentSaveRate, 3*time.Second); traffic.watchCount > 0 {
		r.fail("%d WatchHeaders were sent before the pause", traffic.watchCount)
	}
	healthyLatency, paused := r.getMaxLatency(), drawElement(r.simulation, r.listNodes(cluster.Aggregator))
	paused.processor.addTask(mainQueue, func() { paused.processor.busyUntil += pauseDuration })
	traffic = headerTraffic{}
	earlierSaveCount := len(r.observer.saves)
	r.offerLoad(frequentSaveRate, pauseDuration+2*time.Second)
	longestLatency := r.getMaxLatency()
	traffic.watchCount = 0
	if r.offerLoad(frequentSaveRate, time.Second); traffic.watchCount > 0 {
		r.fail("%d WatchHeaders were sent over 2 s after %s resumed", traffic.watchCount, paused.name)
	}
	longestLatency = max(longestLatency, r.getMaxLatency())
	duplicateCount := traffic.headerCount/len(r.slowNodes) - (len(r.observer.saves) - earlierSaveCount)
	fmt.Fprintf(&r.report, "longest wait %s, and %s without the pause; %d duplicate headers and %d fetches for each resolver",
		longestLatency, healthyLatency, duplicateCount, traffic.fetchCount/len(r.slowNodes))
	if longestLatency > healthyLatency+200*time.Millisecond {
		r.fail("a pause of %s raised the longest wait from %s to %s", paused.name, healthyLatency, longestLatency)
	}
	// Each aggregator is the primary for at least a third of the saves, so the backlog of either would exceed the limit.
	if limit := int(frequentSaveRate * pauseDuration.Seconds() / 3); duplicateCount > limit {
		r.fail("each resolver was sent %d duplicate headers, expected at most %d", duplicateCount, limit)
	}
}
