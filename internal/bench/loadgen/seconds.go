package loadgen

import (
	"sync/atomic"
	"time"
)

// Second describes one second of the main load.
type Second struct {
	StartSeconds int `json:"start_s"`
	// Offered and Outcome cover the saves that were due in this second.
	Offered uint64  `json:"offered"`
	Outcome Latency `json:"outcome_ms"`
	// Applied and Conflicts count the outcomes that arrived in this second.
	Applied   uint64 `json:"applied"`
	Conflicts uint64 `json:"conflicts"`
	// StarvedAgents waited throughout this second, and got no outcome.
	StarvedAgents uint64 `json:"starved_agents"`
}

type secondMeter struct {
	offered, applied, conflicts, starvedAgents atomic.Uint64
	outcome                                    coarseHistogram
}

func (m *saveMeter) getSecond(offset time.Duration) *secondMeter {
	element := &m.seconds[min(int(offset/time.Second), len(m.seconds)-1)]
	if element.Load() == nil {
		element.CompareAndSwap(nil, new(secondMeter))
	}
	return element.Load()
}

func (m *saveMeter) getSeconds(elapsed time.Duration) []Second {
	seconds := make([]Second, min(len(m.seconds)-1, int((elapsed+maxThinkTime)/time.Second)+1))
	for index := range seconds {
		second := m.getSecond(time.Duration(index) * time.Second)
		seconds[index] = Second{
			StartSeconds: index, Offered: second.offered.Load(), Outcome: second.outcome.getLatency(),
			Applied: second.applied.Load(), Conflicts: second.conflicts.Load(), StarvedAgents: second.starvedAgents.Load(),
		}
	}
	return seconds
}

func mergeSeconds(seconds, others []Second) []Second {
	for index, other := range others {
		if index == len(seconds) {
			seconds = append(seconds, Second{StartSeconds: index})
		}
		second := &seconds[index]
		second.Offered += other.Offered
		second.Applied += other.Applied
		second.Conflicts += other.Conflicts
		second.StarvedAgents += other.StarvedAgents
		second.Outcome.merge(other.Outcome)
	}
	return seconds
}
