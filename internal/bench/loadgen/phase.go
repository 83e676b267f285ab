package loadgen

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/internal/platform/load"
)

// The phases of a run. The time after a burst is apart from that before it, because it shows whether the cluster recovers.
const (
	steadyPhase = iota
	burstPhase
	afterBurstPhase
	phaseCount
)

var phaseNames = [phaseCount]string{"steady", "burst", "after_burst"}

// readerRoleName is the role of a worker that runs only builds and followers.
const readerRoleName = "reader"

// Phase describes the main load, the reads and every process during one phase.
type Phase struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	Interval
	// RecordBytes is the mean size of a save in a log server's files.
	RecordBytes float64       `json:"record_bytes"`
	Processes   []ProcessLoad `json:"processes"`
	// Messages has the sums over the processes of a role. A key is the role, "sent" or "received", and the type.
	Messages       map[string]MessageRate `json:"messages,omitempty"`
	UnsampledNodes []string               `json:"unsampled_nodes,omitempty"`
}

// MessageRate is traffic per second.
type MessageRate struct {
	Count float64 `json:"per_second"`
	Bytes float64 `json:"bytes_per_second"`
}

func (r MessageRate) add(other MessageRate) MessageRate {
	return MessageRate{r.Count + other.Count, r.Bytes + other.Bytes}
}

// ProcessLoad describes one node or worker during a phase. Counts are per second.
type ProcessLoad struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// MachineCPU is the percentage of its processors' time that was not idle. It includes StolenCPU, which a hypervisor withheld.
	MachineCPU       float64 `json:"machine_cpu_percent"`
	StolenCPU        float64 `json:"stolen_cpu_percent"`
	ProcessCores     float64 `json:"process_cores"`
	ReceivedMessages float64 `json:"received_messages"`
	SentMessages     float64 `json:"sent_messages"`
	ReceivedBytes    float64 `json:"received_bytes"`
	SentBytes        float64 `json:"sent_bytes"`
	SocketWrites     float64 `json:"socket_writes"`
	Packets          float64 `json:"packets"`
	DiskBytes        float64 `json:"disk_written_bytes"`
	// MemoryBytes is the resident memory at the end of the phase.
	MemoryBytes float64              `json:"memory_bytes"`
	Queues      map[string]QueueLoad `json:"queues,omitempty"`
}

// QueueLoad describes the waits in one queue. Count times Mean is the queue's mean length.
type QueueLoad struct {
	Count float64 `json:"per_second"`
	Mean  float64 `json:"mean_ms"`
	P99   float64 `json:"p99_ms"`
}

// merge adds another worker's part of the phase.
func (p *Phase) merge(other *Phase) {
	p.Name, p.Seconds, p.RecordBytes = other.Name, max(p.Seconds, other.Seconds), max(p.RecordBytes, other.RecordBytes)
	p.Interval.merge(other.Interval)
	p.Processes, p.UnsampledNodes = append(p.Processes, other.Processes...), append(p.UnsampledNodes, other.UnsampledNodes...)
	p.Messages = mergeMaps(p.Messages, other.Messages, MessageRate.add)
}

// addProcess divides by the process's own clock, so that a late scrape does not distort its rates.
func (p *Phase) addProcess(name, role string, growth sample) {
	seconds := growth.sumCounters("cutlog_uptime_seconds_total", "")
	getRate := func(metric, label string) float64 { return computeRatio(growth.sumCounters(metric, label), seconds) }
	getCPUPercent := func(mode string) float64 {
		return 100 * computeRatio(getRate("cutlog_machine_cpu_seconds_total", mode), getRate("cutlog_machine_cpu_seconds_total", ""))
	}
	process := ProcessLoad{
		Name: name, Role: role, MachineCPU: getCPUPercent("busy") + getCPUPercent("steal"), StolenCPU: getCPUPercent("steal"),
		ProcessCores:     getRate("process_cpu_seconds_total", ""),
		ReceivedMessages: getRate("cutlog_messages_total", "received"), SentMessages: getRate("cutlog_messages_total", "sent"),
		ReceivedBytes: getRate("cutlog_tcp_received_bytes_total", ""), SentBytes: getRate("cutlog_tcp_sent_bytes_total", ""),
		SocketWrites: getRate("cutlog_tcp_writes_total", ""), Packets: getRate("cutlog_tcp_packets_total", ""),
		DiskBytes: getRate("cutlog_disk_written_bytes_total", ""), MemoryBytes: growth.gauges["process_resident_memory_bytes"],
		Queues: map[string]QueueLoad{},
	}
	for _, queue := range load.Queues {
		if waits := growth.getWaits(queue); waits.GetCount() > 0 {
			count := float64(waits.GetCount())
			process.Queues[queue.Name] = QueueLoad{
				computeRatio(count, seconds), 1000 * waits.TotalSeconds / count, 1000 * waits.ComputeQuantile(0.99).Seconds(),
			}
		}
	}
	for key, count := range growth.counters {
		if key.name == "cutlog_messages_total" && count > 0 {
			name, byteCount := role+" "+key.labels, growth.counters[series{"cutlog_message_bytes_total", key.labels, 0}]
			p.Messages[name] = p.Messages[name].add(MessageRate{computeRatio(count, seconds), computeRatio(byteCount, seconds)})
		}
	}
	p.Processes = append(p.Processes, process)
}

// phaseMeter measures the saves of one phase.
type phaseMeter struct {
	offered, applied, conflicts atomic.Uint64
	ack, outcome                histogram
}

// phaseSamples has the length of a phase, and the growth of the metrics in it by process name.
type phaseSamples struct {
	duration time.Duration
	growths  map[string]sample
}

func (b *Benchmark) getWorkerName() string { return fmt.Sprint("worker-", b.config.WorkerIndex) }

// samplePhases samples this process and the nodes at each change of phase, until the load or ctx ends.
func (b *Benchmark) samplePhases(ctx context.Context) (phases [phaseCount]phaseSamples) {
	sampleProcesses := func(timeout time.Duration) map[string]sample {
		own := sampleProcess()
		samples := b.usage.sampleNodes(context.WithoutCancel(ctx), timeout)
		samples[b.getWorkerName()] = own
		return samples
	}
	arrivals, initial := b.config.getSchedule(), sampleProcesses(scrapeTimeout)
	for start, isRunning := time.Duration(0), true; isRunning && start < b.config.Duration; {
		_, end := arrivals.getPhase(start)
		if end = min(end, b.config.Duration); !sleepFor(ctx, end-b.getElapsed()) {
			end, isRunning = min(end, b.getElapsed()), false
		}
		// An overloaded node responds late, and is the one that matters.
		phase, final := &phases[arrivals.getPhaseIndex(start)], sampleProcesses(min(max((end-start)/4, scrapeTimeout), 3*scrapeTimeout))
		for name, later := range final {
			if earlier, found := initial[name]; found {
				phase.growths = mergeMaps(phase.growths, map[string]sample{name: later.subtract(earlier)}, sample.add)
			}
		}
		phase.duration += end - start
		start, initial = end, final
	}
	return phases
}

// listPhases omits the phases that the run did not have.
func (b *Benchmark) listPhases(samples [phaseCount]phaseSamples) (phases []*Phase) {
	for index, sampled := range samples {
		if sampled.duration == 0 {
			continue
		}
		saves := &b.streams[0].meter.phases[index]
		phase := &Phase{Name: phaseNames[index], Seconds: sampled.duration.Seconds(), Messages: map[string]MessageRate{}}
		phase.Interval = Interval{
			Offered: saves.offered.Load(), Applied: saves.applied.Load(), Conflicts: saves.conflicts.Load(),
			Outcome: saves.outcome.getLatency(), Reads: b.collectReads(func(meter *readMeter) Latency { return meter.phases[index].getLatency() }),
		}
		var recordBytes, recordCount float64
		for _, node := range b.usage.listNodes() {
			if growth, found := sampled.growths[node.Name]; found {
				phase.addProcess(node.Name, string(node.Role), growth)
				recordBytes += growth.sumCounters("cutlog_logserver_written_bytes_total", "")
				recordCount += growth.sumCounters("cutlog_logserver_batch_records_sum", "")
			} else {
				phase.UnsampledNodes = append(phase.UnsampledNodes, node.Name)
			}
		}
		role := clientUsageName
		if b.config.WorkerIndex >= b.config.countAgentWorkers() {
			role = readerRoleName
		}
		phase.addProcess(b.getWorkerName(), role, sampled.growths[b.getWorkerName()])
		phase.RecordBytes = computeRatio(recordBytes, recordCount)
		phases = append(phases, phase)
	}
	return phases
}
