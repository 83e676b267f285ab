package loadgen

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
)

// errorCounter counts errors by code and keeps the first message.
type errorCounter struct {
	mutex      sync.Mutex
	counts     map[apierror.Code]uint64
	firstError string
}

func (c *errorCounter) add(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts == nil {
		c.counts, c.firstError = map[apierror.Code]uint64{}, err.Error()
	}
	c.counts[apierror.From(err).Code]++
}

func (c *errorCounter) getErrors() Errors {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return Errors{maps.Clone(c.counts), c.firstError}
}

// windowMeter measures the saves whose intended send time is in one window.
type windowMeter struct {
	offered, refused, unanswered               atomic.Uint64
	maxAckMicroseconds, maxOutcomeMicroseconds atomic.Uint64
}

// saveMeter measures one stream of saves. Times are offsets from the start of the run.
type saveMeter struct {
	schedule       schedule
	windowDuration time.Duration
	windows        []windowMeter
	seconds        secondSeries[secondMeter]
	phases         [phaseCount]phaseMeter

	offered, acknowledged, applied, conflicts, refused, unanswered atomic.Uint64
	sendDelay                                                      histogram
	errors                                                         errorCounter
}

func newSaveMeter(schedule schedule, config *Config) *saveMeter {
	lastIntendedTime := schedule.duration
	if config.hasEditors() {
		lastIntendedTime += maxThinkTime
	}
	return &saveMeter{
		schedule: schedule, windowDuration: config.WindowDuration, windows: make([]windowMeter, lastIntendedTime/config.WindowDuration+1),
		seconds: newSecondSeries[secondMeter](config),
	}
}

func (m *saveMeter) getWindow(intendedTime time.Duration) *windowMeter {
	return &m.windows[intendedTime/m.windowDuration]
}

func (m *saveMeter) countOffer(intendedTime time.Duration) {
	m.offered.Add(1)
	m.getWindow(intendedTime).offered.Add(1)
	m.getSecond(intendedTime).offered.Add(1)
	m.getPhase(intendedTime).offered.Add(1)
}

func (m *saveMeter) getPhase(offset time.Duration) *phaseMeter {
	return &m.phases[m.schedule.getPhaseIndex(offset)]
}

func (m *saveMeter) addAckWait(intendedTime, wait time.Duration) {
	m.getPhase(intendedTime).ack.add(wait)
	storeMaximum(&m.getWindow(intendedTime).maxAckMicroseconds, uint64(max(wait.Microseconds(), 0)))
}

func (m *saveMeter) addOutcomeWait(intendedTime, wait time.Duration) {
	m.getPhase(intendedTime).outcome.add(wait)
	storeMaximum(&m.getWindow(intendedTime).maxOutcomeMicroseconds, uint64(max(wait.Microseconds(), 0)))
	m.getSecond(intendedTime).outcome.add(wait)
}

func (m *saveMeter) countAck(intendedTime, wait time.Duration) {
	m.acknowledged.Add(1)
	m.addAckWait(intendedTime, wait)
}

func (m *saveMeter) countOutcome(intendedTime, wait time.Duration, status change.Status) {
	if status == change.StatusApplied {
		m.applied.Add(1)
		m.getSecond(intendedTime + wait).applied.Add(1)
		m.getPhase(intendedTime + wait).applied.Add(1)
	} else {
		m.conflicts.Add(1)
		m.getSecond(intendedTime + wait).conflicts.Add(1)
		m.getPhase(intendedTime + wait).conflicts.Add(1)
	}
	m.addOutcomeWait(intendedTime, wait)
}

func (m *saveMeter) countRefusal(intendedTime time.Duration, err error) {
	m.refused.Add(1)
	m.getWindow(intendedTime).refused.Add(1)
	m.errors.add(err)
}

// countUnanswered adds the wait so far to the latencies, as a lower bound:
// leaving the save out would hide the slowest ones.
func (m *saveMeter) countUnanswered(intendedTime, wait time.Duration, isAcknowledged bool) {
	m.unanswered.Add(1)
	m.getWindow(intendedTime).unanswered.Add(1)
	if !isAcknowledged {
		m.addAckWait(intendedTime, wait)
	}
	m.addOutcomeWait(intendedTime, wait)
}

func (m *saveMeter) getCounts() SaveCounts {
	return SaveCounts{m.offered.Load(), m.acknowledged.Load(), m.applied.Load(), m.conflicts.Load(), m.refused.Load(), m.unanswered.Load()}
}

func (m *saveMeter) getReport(seconds float64) *SaveReport {
	report := &SaveReport{SaveCounts: m.getCounts(), Errors: m.errors.getErrors(), SendDelay: m.sendDelay.getLatency()}
	for index := range m.phases {
		waits := &Waits{m.phases[index].ack.getLatency(), m.phases[index].outcome.getLatency()}
		if report.Waits.merge(waits); index == burstPhase && m.schedule.burstRate > 0 {
			report.Burst = waits
		}
	}
	report.computeRates(seconds)
	return report
}

func (m *saveMeter) getTimeline(elapsed time.Duration) []Window {
	timeline := make([]Window, min(len(m.windows), int(elapsed/m.windowDuration)+1))
	for index := range timeline {
		window := &m.windows[index]
		timeline[index] = Window{
			StartSeconds: (time.Duration(index) * m.windowDuration).Seconds(),
			Offered:      window.offered.Load(), Refused: window.refused.Load(), Unanswered: window.unanswered.Load(),
			MaxAck: convertToMilliseconds(window.maxAckMicroseconds.Load()), MaxOutcome: convertToMilliseconds(window.maxOutcomeMicroseconds.Load()),
		}
	}
	return timeline
}

// readMeter measures one kind of read. An item is a file or a change.
type readMeter struct {
	// schedule is that of the main load.
	schedule         schedule
	completed, items atomic.Uint64
	phases           [phaseCount]histogram
	seconds          secondSeries[coarseHistogram]
	errors           errorCounter
}

func newReadMeter(config *Config) *readMeter {
	return &readMeter{schedule: config.getSchedule(), seconds: newSecondSeries[coarseHistogram](config)}
}

// countRead counts a failed read too, with the time that it took to fail.
func (m *readMeter) countRead(intendedTime, endTime time.Duration, itemCount int, err error) {
	m.phases[m.schedule.getPhaseIndex(intendedTime)].add(endTime - intendedTime)
	m.seconds.getElement(intendedTime).add(endTime - intendedTime)
	m.items.Add(uint64(itemCount))
	if err != nil {
		m.errors.add(err)
	} else {
		m.completed.Add(1)
	}
}

func (m *readMeter) getLatency() (latency Latency) {
	for index := range m.phases {
		latency.merge(m.phases[index].getLatency())
	}
	return latency
}

func (m *readMeter) getReport(elapsed time.Duration) *ReadReport {
	return &ReadReport{
		m.completed.Load(), computeRatio(float64(m.items.Load()), elapsed.Seconds()), m.getLatency(), m.errors.getErrors(),
	}
}

// computeRatio returns 0 for a zero denominator, because JSON has no NaN.
func computeRatio(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}
