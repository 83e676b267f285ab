package load

import (
	"runtime"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/platform/cputime"
)

const (
	// SampleInterval is the period at which to call Monitor.Sample.
	SampleInterval = time.Second
	// A wait counts once it has recurred in sustainedSampleCount successive samples. A pause of the process can touch two.
	sustainedSampleCount = 3
	// Queues that are fair between clients keep the median short under overload.
	sustainedQuantile = 0.9
)

// Wait is the time for which a tenth of the work in Queue has kept waiting. The zero value means that nothing has.
type Wait struct {
	Queue    *Queue
	Duration time.Duration
}

// Sample is the recent load of the process.
type Sample struct {
	// MachineShare and ProcessShare are fractions of the processors on which the process may run.
	MachineShare, ProcessShare float64
	// Local is the longest wait for this process, and Remote the longest for another.
	Local, Remote Wait
}

type queueHistory struct {
	histogram Histogram
	waits     [sustainedSampleCount]time.Duration
}

// Monitor derives the recent load from the totals of the process. The zero value is ready for use.
type Monitor struct {
	// BackgroundQueue, if set, is one for which no request waits. Sample omits it.
	BackgroundQueue *Queue

	uptime, processTime time.Duration
	machine             machineTimes
	queues              []queueHistory
}

// Sample returns the load since its last call.
func (m *Monitor) Sample() (sample Sample) {
	uptime, processTime, machine := time.Since(startTime), cputime.GetProcessTime(), readMachineTimes()
	sample.ProcessShare = float64(processTime-m.processTime) / float64(max(uptime-m.uptime, 1)) / float64(runtime.NumCPU())
	usedSeconds := machine.busySeconds + machine.stealSeconds - m.machine.busySeconds - m.machine.stealSeconds
	if m.queues == nil {
		m.queues = make([]queueHistory, len(Queues))
	} else if usedSeconds > 0 {
		sample.MachineShare = usedSeconds / (usedSeconds + max(machine.idleSeconds-m.machine.idleSeconds, 0))
	}
	m.uptime, m.processTime, m.machine = uptime, processTime, machine
	updateScheduler()
	for index, queue := range Queues {
		longest := &sample.Local
		if queue.isRemote {
			longest = &sample.Remote
		}
		if wait := m.queues[index].sampleWait(queue); wait > longest.Duration && queue != m.BackgroundQueue {
			*longest = Wait{queue, wait}
		}
	}
	return sample
}

func (h *queueHistory) sampleWait(queue *Queue) time.Duration {
	if getOldestAge := queue.getOldestAge.Load(); getOldestAge != nil {
		if age := (*getOldestAge)(); age > 0 {
			queue.ObserveWait(age)
		}
	}
	current := queue.GetHistogram()
	copy(h.waits[1:], h.waits[:])
	h.waits[0], h.histogram = current.Subtract(h.histogram).ComputeQuantile(sustainedQuantile), current
	return slices.Min(h.waits[:])
}
