package loadgen

import (
	"context"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// The keys of Report.UsagePerSave that are not roles.
const (
	clientUsageName = "client"
	totalUsageName  = "total"
)

// Usage is the resources that some processes used. A packet or a connection counts at both of its ends.
type Usage struct {
	CPUMicroseconds float64 `json:"cpu_us"`
	Packets         float64 `json:"packets"`
	Connections     float64 `json:"new_connections"`
	WrittenBytes    float64 `json:"disk_written_bytes"`
	// StoredBytes is the growth of the data directories.
	StoredBytes float64 `json:"disk_stored_bytes"`
}

func (u Usage) add(other Usage) Usage {
	return Usage{
		u.CPUMicroseconds + other.CPUMicroseconds, u.Packets + other.Packets, u.Connections + other.Connections,
		u.WrittenBytes + other.WrittenBytes, u.StoredBytes + other.StoredBytes,
	}
}

func (u Usage) multiply(factor float64) Usage {
	return Usage{u.CPUMicroseconds * factor, u.Packets * factor, u.Connections * factor, u.WrittenBytes * factor, u.StoredBytes * factor}
}

func computeUsage(initial, final sample) Usage {
	growth := final.subtract(initial)
	return Usage{
		CPUMicroseconds: growth.sumCounters("process_cpu_seconds_total", "") * 1e6,
		Packets:         growth.sumCounters("cutlog_tcp_packets_total", ""),
		Connections:     growth.sumCounters("cutlog_tcp_connections_total", ""),
		WrittenBytes:    growth.sumCounters("cutlog_disk_written_bytes_total", ""),
		StoredBytes:     final.gauges["cutlog_disk_used_bytes"] - initial.gauges["cutlog_disk_used_bytes"],
	}
}

// countElections returns the elections that one sequencer has seen. Raft terms would not do, because a restart skips many.
func countElections(initial, final sample) uint64 {
	count := final.subtract(initial).sumCounters("cutlog_sequencer_leader_changes_total", "")
	if final.hasRestartedSince(initial) && final.gauges["cutlog_sequencer_term"] == initial.gauges["cutlog_sequencer_term"] {
		return 0 // it has only found the same leader again
	}
	return uint64(count)
}

// usageMeter measures the resources of a whole run.
type usageMeter struct {
	nodeScraper
	initialNodes  map[string]sample
	initialClient sample
}

func (m *usageMeter) connect(ctx context.Context, config client.Config) (err error) {
	m.dialer, err = transport.Connect(ctx, transport.ClientConfig{
		Servers: config.Servers, Token: config.Token, CAFile: config.CAFile, IsOperator: true,
	})
	return err
}

// fillReport needs the counts of report.
func (m *usageMeter) fillReport(ctx context.Context, report *Report) {
	report.Usage = map[string]Usage{clientUsageName: computeUsage(m.initialClient, sampleProcess())}
	report.ClientCPUSeconds, report.ServerCPUSeconds = report.Usage[clientUsageName].CPUMicroseconds/1e6, map[cluster.Role]float64{}
	finalNodes := m.sampleNodes(ctx, scrapeTimeout)
	for _, node := range m.listNodes() {
		initial, hasInitial := m.initialNodes[node.Name]
		final, hasFinal := finalNodes[node.Name]
		if !hasInitial || !hasFinal {
			report.UnsampledNodes = append(report.UnsampledNodes, node.Name)
			continue
		}
		usage := computeUsage(initial, final)
		report.Usage[string(node.Role)] = report.Usage[string(node.Role)].add(usage)
		report.ServerCPUSeconds[node.Role] += usage.CPUMicroseconds / 1e6
		report.Elections = max(report.Elections, countElections(initial, final))
	}
	report.computeCostsPerSave()
}

func (r *Report) computeCostsPerSave() {
	perSave := computeRatio(1, float64(r.GetOutcomeCount()))
	r.ClientCPUPerSave, r.ServerCPUPerSave, r.UsagePerSave = r.ClientCPUSeconds*1e6*perSave, map[string]float64{}, map[string]Usage{}
	for role, seconds := range r.ServerCPUSeconds {
		r.ServerCPUPerSave[string(role)] = seconds * 1e6 * perSave
		r.ServerCPUPerSave[totalUsageName] += seconds * 1e6 * perSave
	}
	for role, usage := range r.Usage {
		if r.UsagePerSave[role] = usage.multiply(perSave); role != clientUsageName {
			r.UsagePerSave[totalUsageName] = r.UsagePerSave[totalUsageName].add(r.UsagePerSave[role])
		}
	}
}
