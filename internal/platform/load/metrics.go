package load

import (
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/civet-labs/cutlog/internal/platform/tcpstats"
)

// outputBlockBytes is the unit of the block counts of getrusage.
const outputBlockBytes = 512

var startTime = time.Now()

// machineTimes are sums over the processors on which this process may run. They include the kernel and every other process.
type machineTimes struct{ busySeconds, stealSeconds, idleSeconds float64 }

// RegisterMetrics adds the metrics that describe any process, node or client.
func RegisterMetrics(registerer prometheus.Registerer) {
	registerer.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.CollectorFunc(collectResources), prometheus.CollectorFunc(collectQueues))
}

func collectResources(metrics chan<- prometheus.Metric) {
	addCounter := func(name, help string, labels prometheus.Labels, value float64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.CounterValue, value)
	}
	addCounter("cutlog_uptime_seconds_total", "Monotonic time since the start of the process.", nil, time.Since(startTime).Seconds())
	metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("cutlog_start_time_seconds", "Changes only at a restart.", nil, nil),
		prometheus.GaugeValue, float64(startTime.UnixMicro())/1e6)
	times := readMachineTimes()
	for mode, seconds := range map[string]float64{"busy": times.busySeconds, "steal": times.stealSeconds, "idle": times.idleSeconds} {
		addCounter("cutlog_machine_cpu_seconds_total", "Time of the processors in this process's affinity, over all processes. Linux only.",
			prometheus.Labels{"mode": mode}, seconds)
	}
	totals := tcpstats.ReadTotals()
	addCounter("cutlog_tcp_connections_total", "TCP connections dialed or accepted.", nil, float64(totals.ConnectionCount))
	addCounter("cutlog_tcp_writes_total", "Writes to TCP sockets.", nil, float64(totals.WriteCount))
	addCounter("cutlog_tcp_packets_total", "TCP segments sent and received. Linux only.", nil, float64(totals.PacketCount))
	addCounter("cutlog_tcp_sent_bytes_total", "TCP payload that peers have acknowledged. Linux only.", nil, float64(totals.SentBytes))
	addCounter("cutlog_tcp_received_bytes_total", "TCP payload received. Linux only.", nil, float64(totals.ReceivedBytes))
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	addCounter("cutlog_disk_written_bytes_total", "Bytes written to storage. Linux only.", nil, float64(usage.Oublock)*outputBlockBytes)
}

var queueDescription = prometheus.NewDesc("cutlog_queue_wait_seconds", "Waiting time in a queue.", []string{"queue"}, nil)

// collectQueues omits the queues that this process has never used.
func collectQueues(metrics chan<- prometheus.Metric) {
	updateScheduler()
	for _, queue := range Queues {
		histogram, buckets, total := queue.GetHistogram(), map[float64]uint64{}, uint64(0)
		for index, count := range histogram.Counts {
			total += count
			buckets[(firstBucketBound << index).Seconds()] = total
		}
		if total > 0 || queue == Scheduler {
			metrics <- prometheus.MustNewConstHistogram(queueDescription, total, histogram.TotalSeconds, buckets, queue.Name)
		}
	}
}
