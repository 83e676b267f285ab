package loadgen

import (
	"sync/atomic"
	"time"
)

// Interval describes the main load and the reads during one second or one phase.
type Interval struct {
	// Offered, Outcome and Reads cover the saves and reads that were due in the interval.
	Offered uint64             `json:"offered"`
	Outcome Latency            `json:"outcome_ms"`
	Reads   map[string]Latency `json:"reads_ms,omitempty"`
	// Applied and Conflicts count the outcomes that arrived in it.
	Applied   uint64 `json:"applied"`
	Conflicts uint64 `json:"conflicts"`
}

func (i *Interval) merge(other Interval) {
	i.Offered += other.Offered
	i.Applied += other.Applied
	i.Conflicts += other.Conflicts
	i.Outcome.merge(other.Outcome)
	i.Reads = mergeMaps(i.Reads, other.Reads, func(target, other Latency) Latency {
		target.merge(other)
		return target
	})
}

func (i *Interval) removeBuckets() {
	i.Outcome.Buckets = nil
	for name, latency := range i.Reads {
		latency.Buckets = nil
		i.Reads[name] = latency
	}
}

// Second describes one second of the run.
type Second struct {
	StartSeconds int `json:"start_s"`
	Interval
	// StarvedAgents waited throughout this second, and got no outcome.
	StarvedAgents uint64 `json:"starved_agents"`
}

// secondSeries has a T for each second of a run, allocated at its first use.
// The last takes whatever follows the drain timeout, and is not reported.
type secondSeries[T any] []atomic.Pointer[T]

func newSecondSeries[T any](config *Config) secondSeries[T] {
	return make(secondSeries[T], (config.Duration+maxThinkTime+config.DrainTimeout)/time.Second+2)
}

func (s secondSeries[T]) getElement(offset time.Duration) *T {
	element := &s[min(max(int(offset/time.Second), 0), len(s)-1)]
	if element.Load() == nil {
		element.CompareAndSwap(nil, new(T))
	}
	return element.Load()
}

type secondMeter struct {
	offered, applied, conflicts, starvedAgents atomic.Uint64
	outcome                                    coarseHistogram
}

func (m *saveMeter) getSecond(offset time.Duration) *secondMeter { return m.seconds.getElement(offset) }

// collectReads omits the kinds of read whose latency is empty.
func (b *Benchmark) collectReads(getLatency func(*readMeter) Latency) map[string]Latency {
	latencies := map[string]Latency{}
	for name, meter := range b.reads {
		if latency := getLatency(meter); len(latency.Buckets) > 0 {
			latencies[name] = latency
		}
	}
	return latencies
}

func (m *saveMeter) getSeconds(elapsed time.Duration) []Second {
	seconds := make([]Second, min(len(m.seconds)-1, int((elapsed+maxThinkTime)/time.Second)+1))
	for index := range seconds {
		second := m.getSecond(time.Duration(index) * time.Second)
		seconds[index] = Second{StartSeconds: index, StarvedAgents: second.starvedAgents.Load(), Interval: Interval{
			Offered: second.offered.Load(), Outcome: second.outcome.getLatency(), Applied: second.applied.Load(), Conflicts: second.conflicts.Load(),
		}}
	}
	return seconds
}

func mergeSeconds(seconds, others []Second) []Second {
	for index, other := range others {
		if index == len(seconds) {
			seconds = append(seconds, Second{StartSeconds: index})
		}
		seconds[index].StarvedAgents += other.StarvedAgents
		seconds[index].merge(other.Interval)
	}
	return seconds
}
