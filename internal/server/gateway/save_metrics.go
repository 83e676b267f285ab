package gateway

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
)

type saveMetrics struct {
	saveSeconds *prometheus.HistogramVec
}

func newSaveMetrics(registerer prometheus.Registerer, saver *save.Saver) *saveMetrics {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "cutlog_gateway_writers", Help: "Agent logs that this gateway writes."},
		func() float64 { return float64(saver.GetStatistics().WriterCount) })
	factory.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "cutlog_gateway_unacknowledged_bytes", Help: "Bytes of the changes that are not durable yet."},
		func() float64 { return float64(saver.GetStatistics().Usage.UnacknowledgedBytes) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "cutlog_gateway_forwarded_saves_total", Help: "Saves sent to another gateway."},
		func() float64 { return float64(saver.GetStatistics().ForwardedCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "cutlog_gateway_takeovers_total", Help: "Logs taken over within their epoch."},
		func() float64 { return float64(saver.GetStatistics().TakeoverCount) })
	return &saveMetrics{factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "cutlog_gateway_save_seconds", Help: "Duration of save requests, by receipt status or error code.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 16),
	}, []string{"result"})}
}

func (m *saveMetrics) observeSave(receipt change.Receipt, err error, duration time.Duration) {
	result := receipt.Status.String()
	if err != nil {
		result = string(apierror.From(err).Code)
	}
	m.saveSeconds.WithLabelValues(result).Observe(duration.Seconds())
}
