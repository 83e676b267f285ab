package resolver

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/load"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
)

type metrics struct {
	changeCounts map[change.Status]prometheus.Counter
	rebuildCount prometheus.Counter
}

func (m *metrics) addBatch(counts *batchCounts) {
	for status, count := range counts.byStatus {
		if count > 0 {
			m.changeCounts[change.Status(status)].Add(float64(count))
		}
	}
}

func (s *service) registerMetrics() {
	factory := promauto.With(s.environment.Metrics)
	changeCounts := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "cutlog_resolver_changes_total", Help: "Changes resolved, by outcome.",
	}, []string{"status"})
	s.metrics.changeCounts = map[change.Status]prometheus.Counter{}
	for _, status := range []change.Status{change.StatusApplied, change.StatusConflict, change.StatusInvalid} {
		s.metrics.changeCounts[status] = changeCounts.WithLabelValues(status.String())
	}
	s.metrics.rebuildCount = factory.NewCounter(prometheus.CounterOpts{
		Name: "cutlog_resolver_rebuilds_total", Help: "Histories discarded as damaged or diverged.",
	})
	load.UncutTails.WatchOldestAge(func() time.Duration {
		if current := s.instance.Load(); current != nil {
			return current.getStatus().OldestUncutAge
		}
		return 0
	})
	addGauge := func(name, help string, getValue func(*instance, ordering.Status) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if current := s.instance.Load(); current != nil {
				return getValue(current, current.getStatus())
			}
			return 0
		})
	}
	addGauge("cutlog_resolver_position", "The last resolved position.",
		func(_ *instance, status ordering.Status) float64 { return float64(status.Position) })
	addGauge("cutlog_resolver_lag_positions", "Published positions that this resolver has not resolved.",
		func(_ *instance, status ordering.Status) float64 {
			return float64(status.LatestPosition - status.Position)
		})
	addGauge("cutlog_resolver_uncut_seconds", "How long the oldest durable tail has waited for its cut.",
		func(_ *instance, status ordering.Status) float64 { return status.OldestUncutAge.Seconds() })
	addGauge("cutlog_resolver_header_bytes", "Headers in memory that wait for their position.",
		func(_ *instance, status ordering.Status) float64 { return float64(status.HeaderBytes) })
	addGauge("cutlog_resolver_queue_bytes", "Resolved changes that wait for the disk.",
		func(current *instance, _ ordering.Status) float64 { return float64(current.store.GetQueueBytes()) })
	addGauge("cutlog_resolver_live_streams", "Indexers that take their live feed from this resolver.",
		func(current *instance, _ ordering.Status) float64 {
			return float64(current.feed.countStreams(protocol.LiveLane))
		})
	addGauge("cutlog_resolver_catch_up_streams", "Indexers whose slots catch up from this resolver.",
		func(current *instance, _ ordering.Status) float64 {
			return float64(current.feed.countStreams(protocol.CatchUpLane))
		})
	addGauge("cutlog_resolver_diverged", "1 if this resolver's history differs from a peer's.",
		func(current *instance, _ ordering.Status) float64 {
			if current.disagreement.Load() != nil {
				return 1
			}
			return 0
		})
}
