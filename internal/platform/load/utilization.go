package load

import (
	"time"

	"github.com/civet-labs/cutlog/internal/platform/cputime"
)

// ProcessorTimes are totals since the start of the process.
type ProcessorTimes struct {
	uptime, processTime time.Duration
	machine             machineTimes
}

// ReadProcessorTimes returns the current totals.
func ReadProcessorTimes() ProcessorTimes {
	return ProcessorTimes{time.Since(startTime), cputime.GetProcessTime(), readMachineTimes()}
}

// ComputeUsage returns the cores that the process has used since earlier, and the most that it could have used.
// availableCores excludes what the hypervisor, interrupts and other processes took.
func (t ProcessorTimes) ComputeUsage(earlier ProcessorTimes) (usedCores, availableCores float64) {
	seconds := max(t.uptime-earlier.uptime, 1).Seconds()
	usedCores, availableCores = (t.processTime-earlier.processTime).Seconds()/seconds, float64(cputime.ProcessorLimit)
	if t.machine != (machineTimes{}) {
		availableCores = min(availableCores, usedCores+max(t.machine.idleSeconds-earlier.machine.idleSeconds, 0)/seconds)
	}
	return usedCores, max(availableCores, usedCores)
}
