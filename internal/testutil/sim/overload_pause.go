package sim

import (
	"fmt"
	"io"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

const (
	// At busyRate, the busiest log server is about 80% busy.
	busyRate      = nominalRate * 0.8 / nominalUtilization
	pauseDuration = 2 * time.Second
	// A pause may add maxPauseDelay to the longest wait for an outcome, within pauseWindow of its start.
	maxPauseDelay, pauseWindow = 500 * time.Millisecond, 16 * time.Second
)

// RunPause simulates one seed in which every log server is busy, and one pauses. The results are as for RunOverload.
func RunPause(seed uint64, ledger io.Writer) (report string, err error) {
	return runWithBottleneck(seed, ledger, bottleneck{role: cluster.LogServer}, (*overloadRun).checkPause)
}

func (r *overloadRun) checkPause(bottleneck) {
	r.offerLoad(busyRate, pauseWindow)
	healthyLatency, paused := r.getMaxLatency(), drawElement(r.simulation, r.slowNodes)
	paused.processor.addTask(mainQueue, func() { paused.processor.busyUntil += pauseDuration })
	r.offerLoad(busyRate, pauseWindow)
	pullTime := paused.processor.busyTimes["PulledRecords"]
	fmt.Fprintf(&r.report, "longest wait %s, and %s without the pause; %s of pulled records; %d rolls",
		r.getMaxLatency(), healthyLatency, pullTime, len(r.observer.segmentShards)-overloadAgentCount)
	if pullTime > 0 {
		r.fail("%s spent %s on pulled records that its writers had sent", paused.name, pullTime)
	}
	if r.getMaxLatency() > healthyLatency+maxPauseDelay {
		r.fail("a pause of %s raised the longest wait from %s to %s", paused.name, healthyLatency, r.getMaxLatency())
	}
}
