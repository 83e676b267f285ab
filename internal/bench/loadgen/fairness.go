package loadgen

import (
	"cmp"
	"sync"
	"time"
)

// AgentReport describes how the single agents of the main load were served.
type AgentReport struct {
	Count int `json:"count"`
	// UnservedCount agents offered a save and got no outcome. Each of the others had one after AllSavedSeconds.
	UnservedCount   int     `json:"unserved"`
	AllSavedSeconds float64 `json:"all_saved_s"`
	// MaxFailedFraction is the highest share of one agent's saves that were refused or unanswered.
	MaxFailedFraction float64 `json:"max_failed_fraction"`
	// MaxStarvation is the longest time in which an agent had work in progress and got no outcome.
	MaxStarvation float64 `json:"max_starvation_ms"`

	DeathCount uint64 `json:"deaths"`
	// StartCount, Start and Errors describe the agents that connected and opened during the run.
	StartCount uint64  `json:"starts"`
	Start      Latency `json:"start_ms"`
	Errors
}

func (r *AgentReport) merge(other AgentReport) {
	r.Count += other.Count
	r.UnservedCount += other.UnservedCount
	r.AllSavedSeconds = max(r.AllSavedSeconds, other.AllSavedSeconds)
	r.MaxFailedFraction = max(r.MaxFailedFraction, other.MaxFailedFraction)
	r.MaxStarvation = max(r.MaxStarvation, other.MaxStarvation)
	r.DeathCount += other.DeathCount
	r.StartCount += other.StartCount
	r.Start.merge(other.Start)
	r.Errors.merge(other.Errors)
}

// agentMeter measures the service that one agent gets. Times are offsets from the start of the run.
type agentMeter struct {
	mutex                                    sync.Mutex
	offeredCount, refusedCount, outcomeCount uint64
	// An agent waits from an offer until its next outcome. A refusal does not end the wait.
	isWaiting                            bool
	waitStart, maxWait, firstOutcomeTime time.Duration
}

func (m *agentMeter) countOffer(now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.offeredCount++; !m.isWaiting {
		m.isWaiting, m.waitStart = true, now
	}
}

func (m *agentMeter) countRefusal() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refusedCount++
}

func (m *agentMeter) countOutcome(now time.Duration, stream *saveMeter) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.endWait(now, stream)
	m.outcomeCount++
	m.firstOutcomeTime = cmp.Or(m.firstOutcomeTime, now)
	m.isWaiting, m.waitStart = m.outcomeCount+m.refusedCount < m.offeredCount, now
}

// endWait needs the mutex.
func (m *agentMeter) endWait(now time.Duration, stream *saveMeter) {
	if !m.isWaiting {
		return
	}
	m.maxWait = max(m.maxWait, now-m.waitStart)
	for second := m.waitStart.Truncate(time.Second) + time.Second; second+time.Second <= now; second += time.Second {
		stream.getSecond(second).starvedAgents.Add(1)
	}
}

// finishReport ends the last wait at elapsed.
func (m *agentMeter) finishReport(elapsed time.Duration, stream *saveMeter) AgentReport {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.endWait(elapsed, stream)
	report := AgentReport{
		Count: 1, AllSavedSeconds: m.firstOutcomeTime.Seconds(), MaxStarvation: convertToMilliseconds(uint64(m.maxWait.Microseconds())),
		MaxFailedFraction: computeRatio(float64(m.offeredCount-m.outcomeCount), float64(m.offeredCount)),
	}
	if m.offeredCount > 0 && m.outcomeCount == 0 {
		report.UnservedCount = 1
	}
	return report
}
