package follow

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

const (
	// A relayed page, or a timer, is late after lateDelay. Pacing alone delays a page by up to one pageInterval on each gateway.
	lateDelay = 5 * pageInterval / 2
	// lateSampleCount late samples among the recent ones are more than a single pause.
	lateSampleCount = 3
	// A gateway that was late or isolated is avoided for avoidancePeriod.
	avoidancePeriod = 10 * time.Second
)

// lateSamples has one bit for each of the last 16 samples.
type lateSamples uint16

// addSample reports whether this sample is late, and completes lateSampleCount late ones.
func (l *lateSamples) addSample(isLate bool) bool {
	if *l <<= 1; isLate {
		*l |= 1
	}
	return isLate && bits.OnesCount16(uint16(*l)) >= lateSampleCount
}

// startMonitors looks for the faults in which source still gets responses, until it ends.
func (s *server) startMonitors(source *stream) {
	go s.detectIsolation(source)
	go s.detectLateRelay(source)
	go s.detectStarvation(source)
}

// detectIsolation covers an idle stream, because a resolver that is cut off responds like one in an idle cluster.
func (s *server) detectIsolation(source *stream) {
	// The state of the previous stream has any age, so it is probed before the first request's wait ends.
	if source.isolation.Load() != notIsolated && source.next.Wait(source.lifetime, 1) == nil {
		s.updateIsolation(source, source.next.Get())
	}
	for next := source.next.Get(); retry.Sleep(source.lifetime, lagTimeout); next = source.next.Get() {
		s.updateIsolation(source, next)
	}
}

// updateIsolation does nothing unless source still waits for a resolver's position next.
func (s *server) updateIsolation(source *stream, next uint64) {
	isIdle := func() bool {
		return !source.isRelayed.Load() && source.next.Get() == next && source.lifetime.Err() == nil
	}
	if !isIdle() {
		return
	}
	if state := s.prober.probeIsolation(source.lifetime, next); isIdle() {
		if source.isolation.Store(state); state != notIsolated {
			s.degradation.extendPeriod()
		}
	}
}

// detectLateRelay measures how long a resolver's head takes to arrive through another gateway.
func (s *server) detectLateRelay(source *stream) {
	var samples lateSamples
	for retry.Sleep(source.lifetime, protocol.FollowWait) {
		if !source.isRelayed.Load() {
			samples = 0
		} else if head, err := s.prober.readHead(source.lifetime); err == nil && head >= source.next.Get() {
			source.next.WaitWithTimeout(source.lifetime, head+1, lateDelay)
			if samples.addSample(head >= source.next.Get()) {
				source.relayBypass.extendPeriod()
			}
		}
	}
}

// detectStarvation measures how long this process waits for a processor.
func (s *server) detectStarvation(source *stream) {
	var samples lateSamples
	for startTime := time.Now(); retry.Sleep(source.lifetime, pageInterval); startTime = time.Now() {
		if samples.addSample(time.Since(startTime) > pageInterval+lateDelay) {
			s.degradation.extendPeriod()
		}
	}
}

// avoidance is active for avoidancePeriod after each extendPeriod. It is safe for concurrent use.
type avoidance struct{ endTime atomic.Pointer[time.Time] }

func (a *avoidance) extendPeriod() { a.endTime.Store(new(time.Now().Add(avoidancePeriod))) }

func (a *avoidance) isActive() bool {
	endTime := a.endTime.Load()
	return endTime != nil && time.Now().Before(*endTime)
}
