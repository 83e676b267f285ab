package loadgen

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// maxRatePerPacer leaves one goroutine enough time to dispatch its arrivals.
	maxRatePerPacer = 100_000
	// minSleep bounds the system calls of a pacer, and is the most that it adds to a latency by design.
	minSleep = 50 * time.Microsecond
	// maxSleep bounds the time that a pacer takes to notice cancellation.
	maxSleep = 50 * time.Millisecond
)

// schedule is an arrival process whose rate is piecewise constant. Times are
// offsets from the start of the run.
type schedule struct {
	rate          float64
	duration      time.Duration
	burstRate     float64
	burstStart    time.Duration
	burstDuration time.Duration
	burstPeriod   time.Duration
	// isPeriodic replaces Poisson arrivals by evenly spaced ones, from firstArrival on.
	isPeriodic   bool
	firstArrival time.Duration
}

func (s *schedule) getPeakRate() float64 { return max(s.rate, s.burstRate) }

// getPhase reports whether offset is in a burst, and when that changes.
func (s *schedule) getPhase(offset time.Duration) (isBurst bool, end time.Duration) {
	start := s.burstStart
	if s.burstPeriod > 0 && offset > start {
		start += (offset - start) / s.burstPeriod * s.burstPeriod
	}
	switch {
	case offset < start:
		return false, start
	case offset < start+s.burstDuration:
		return true, start + s.burstDuration
	case s.burstPeriod > 0:
		return false, start + s.burstPeriod
	default:
		return false, math.MaxInt64
	}
}

func (s *schedule) getPhaseIndex(offset time.Duration) int {
	if isBurst, _ := s.getPhase(offset); isBurst {
		return burstPhase
	} else if s.burstDuration > 0 && offset >= s.burstStart {
		return afterBurstPhase
	}
	return steadyPhase
}

// drawArrival returns the next arrival after offset of a process with share of
// the rate. It is s.duration or more if there is none.
func (s *schedule) drawArrival(offset time.Duration, share float64) time.Duration {
	for offset < s.duration {
		isBurst, end := s.getPhase(offset)
		rate, gap := s.rate, 1.0
		if isBurst {
			rate = s.burstRate
		}
		if !s.isPeriodic {
			gap = rand.ExpFloat64()
		}
		// A Poisson process has no memory, so it may restart at the end of a phase.
		end = min(end, s.duration)
		if gap *= float64(time.Second) / (rate * share); gap < float64(end-offset) {
			return offset + time.Duration(math.Round(gap))
		}
		offset = end
	}
	return offset
}

// runArrivals calls dispatch at each arrival, from several goroutines, until the
// schedule or ctx ends. dispatch must not block: the load is open loop.
func (s *schedule) runArrivals(ctx context.Context, start time.Time, dispatch func(intendedTime time.Duration)) error {
	var group errgroup.Group
	pacerCount := math.Ceil(s.getPeakRate() / maxRatePerPacer)
	for range int(pacerCount) {
		group.Go(func() error { return s.runPacer(ctx, start, 1/pacerCount, dispatch) })
	}
	return group.Wait()
}

func (s *schedule) runPacer(ctx context.Context, start time.Time, share float64, dispatch func(time.Duration)) error {
	timer, err := newPreciseTimer()
	if err != nil {
		return err
	}
	defer timer.close()
	next := s.firstArrival
	if !s.isPeriodic {
		next = s.drawArrival(0, share)
	}
	for next < s.duration && ctx.Err() == nil {
		if remaining := next - time.Since(start); remaining <= 0 {
			dispatch(next)
			next = s.drawArrival(next, share)
		} else if err := timer.sleep(min(max(remaining, minSleep), maxSleep)); err != nil {
			return err
		}
	}
	return nil
}

// sleepFor returns false if ctx ends first.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
