package sequencer

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// registerMetrics returns the function for Config.ObserveCut.
func (s *service) registerMetrics(registry prometheus.Registerer) func(lag time.Duration) {
	factory := promauto.With(registry)
	lockReader := func(read func(*Machine) uint64) func() float64 {
		return func() float64 {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			return float64(read(s.machine))
		}
	}
	addCounter := func(name, help string, read func(*Machine) uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: "cutlog_sequencer_" + name, Help: help}, lockReader(read))
	}
	addGauge := func(name, help string, read func(*Machine) uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "cutlog_sequencer_" + name, Help: help}, lockReader(read))
	}
	addCounter("cuts_total", "Cuts since the cluster was created.", func(m *Machine) uint64 { return m.state.lastCut })
	addCounter("segments_total", "Segments opened since the cluster was created.", func(m *Machine) uint64 { return m.state.lastSegment })
	addCounter("leader_changes_total", "Elections whose result this sequencer has seen.", func(m *Machine) uint64 { return m.totals.LeaderChanges })
	addCounter("recoveries_total", "Segment recoveries that this sequencer has started.", func(m *Machine) uint64 { return m.totals.Recoveries })
	addCounter("replacements_total", "Dead nodes that this sequencer has replaced with spares.", func(m *Machine) uint64 { return m.totals.Replacements })
	addGauge("term", "The Raft term, which each election raises.", func(m *Machine) uint64 { return m.leadership.Term })
	addGauge("position", "The last position that this sequencer has applied.", func(m *Machine) uint64 { return m.state.lastPosition })
	addGauge("logs", "Agents that were ever opened.", func(m *Machine) uint64 { return uint64(len(m.state.logs)) })
	addGauge("live_segments", "Segments that are open or not fully cut.", func(m *Machine) uint64 { return uint64(len(m.state.segments)) })
	addGauge("is_leader", "1 on the leader.", func(m *Machine) uint64 { return convertBool(m.leader != nil) })
	addGauge("has_leader", "1 if this sequencer knows a leader.", func(m *Machine) uint64 { return convertBool(m.leadership.Leader != 0) })
	addGauge("recoveries", "Segment recoveries under way on the leader.", func(m *Machine) uint64 {
		if m.leader == nil {
			return 0
		}
		return uint64(len(m.leader.recoveries))
	})
	lag := factory.NewHistogram(prometheus.HistogramOpts{
		Name: "cutlog_ordering_lag_seconds", Help: "Time from the oldest request in a cut until the leader has applied the cut.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 17),
	})
	return func(elapsed time.Duration) { lag.Observe(elapsed.Seconds()) }
}

func convertBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}
