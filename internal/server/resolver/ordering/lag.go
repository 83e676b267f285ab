package ordering

import (
	"math"
	"time"

	"github.com/civet-labs/cutlog/internal/model/round"
)

// A resolver is behind once a published position has waited maxLag for it. So that a wait for one header at a low rate
// stops no cuts, it must also lack Config.WindowPositions. It is far behind at farLagFactor times both.
const farLagFactor = 4

// lagSample says that the positions through last, and after the previous sample's, were published after publishedAfter.
type lagSample struct {
	last                       uint64
	publishedAfter, observedAt time.Duration
}

// lagMeter converts positions into their age. Those that were published before its first observation count as very old.
type lagMeter struct {
	samples    []lagSample
	observedAt time.Duration
	hasHistory bool
}

// observeLatest merges the observations of one round.RenewInterval, so that a backlog of messages after a pause keeps its age.
func (l *lagMeter) observeLatest(now time.Duration, position uint64) {
	if !l.hasHistory {
		l.observedAt, l.hasHistory = math.MinInt64/2, true
	}
	if count := len(l.samples); count > 0 && now < l.samples[count-1].observedAt+round.RenewInterval {
		l.samples[count-1].last = position
	} else {
		l.samples = append(l.samples, lagSample{position, l.observedAt, now})
	}
	for l.observedAt = now; len(l.samples) > 1 && now > l.samples[1].observedAt+round.Retention; {
		l.samples[1].publishedAfter, l.samples = l.samples[0].publishedAfter, l.samples[1:]
	}
}

// measureLag returns an upper bound for the age of the position after taken, or 0 if none is published.
func (l *lagMeter) measureLag(now time.Duration, taken uint64) time.Duration {
	for _, sample := range l.samples {
		if sample.last > taken {
			return now - sample.publishedAfter
		}
	}
	return 0
}

func (m *Machine) isBehindBy(now time.Duration, factor uint64) bool {
	taken := m.cuts.takenPosition
	return m.watcher.latestPosition > taken+factor*m.config.WindowPositions &&
		m.watcher.lag.measureLag(now, taken) > time.Duration(factor)*maxLag
}

// isBehind reports whether the resolver leaves the cut requests to the others or, if all are behind, to later.
func (m *Machine) isBehind(now time.Duration) bool { return m.isBehindBy(now, 1) }

// isFarBehind reports whether present reports are useless to this resolver.
func (m *Machine) isFarBehind(now time.Duration) bool { return m.isBehindBy(now, farLagFactor) }
