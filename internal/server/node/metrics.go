package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/civet-labs/cutlog/internal/platform/version"
)

func (p *process) registerMetrics() {
	p.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(p.registry)
	registerUsageMetrics(factory, p.DataDirectory)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "cutlog_node_info", Help: "The node's name, role and release.",
		ConstLabels: prometheus.Labels{"name": p.Self.Name, "role": string(p.Self.Role), "version": version.Get()},
	}).Set(1)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "cutlog_disk_free_bytes", Help: "Free space in the data directory's file system."},
		func() float64 { return float64(p.diskFreeBytes.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "cutlog_node_ready", Help: "1 if the node can do its role's work."}, func() float64 {
		if p.getHealth().Ready {
			return 1
		}
		return 0
	})
}
