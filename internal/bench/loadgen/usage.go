package loadgen

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/cputime"
	"github.com/civet-labs/cutlog/internal/platform/tcpstats"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	scrapeTimeout = 5 * time.Second
	// The keys of Report.UsagePerSave that are not roles.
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

// subtract returns the usage since initial. A process that restarted is counted from its restart.
func (u Usage) subtract(initial Usage) Usage {
	if u.CPUMicroseconds < initial.CPUMicroseconds || u.Packets < initial.Packets || u.Connections < initial.Connections ||
		u.WrittenBytes < initial.WrittenBytes {
		initial = Usage{StoredBytes: initial.StoredBytes}
	}
	return u.add(initial.multiply(-1))
}

func sampleProcess() Usage {
	return Usage{
		CPUMicroseconds: float64(cputime.GetProcessTime().Microseconds()),
		Packets:         float64(tcpstats.CountPackets()), Connections: float64(tcpstats.GetConnectionCount()),
	}
}

type nodeSample struct {
	usage Usage
	term  uint64
}

// usageMeter measures the resources of a run.
type usageMeter struct {
	// dialer is set only on worker 0, which samples the nodes for all.
	dialer        *transport.Dialer
	initialNodes  map[cluster.NodeID]nodeSample
	initialClient Usage
}

func (m *usageMeter) connect(ctx context.Context, config client.Config) (err error) {
	m.dialer, err = transport.Connect(ctx, transport.ClientConfig{Servers: config.Servers, Token: config.Token, CAFile: config.CAFile})
	return err
}

func (m *usageMeter) listNodes() []cluster.Node {
	if m.dialer == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(m.dialer.Views.Get().Nodes), func(node cluster.Node) bool { return node.Removed })
}

// sampleNodes omits the nodes that do not respond, as in a run that ends during a fault.
func (m *usageMeter) sampleNodes(ctx context.Context) map[cluster.NodeID]nodeSample {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	var scrapes sync.WaitGroup
	var mutex sync.Mutex
	samples := map[cluster.NodeID]nodeSample{}
	for _, node := range m.listNodes() {
		scrapes.Go(func() {
			if sample, err := m.scrapeNode(ctx, node.ID); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				samples[node.ID] = sample
			}
		})
	}
	scrapes.Wait()
	return samples
}

func (m *usageMeter) scrapeNode(ctx context.Context, node cluster.NodeID) (nodeSample, error) {
	response, err := m.dialer.Do(ctx, node, transport.Request{Method: http.MethodGet, Path: "/metrics"})
	if err != nil {
		return nodeSample{}, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	getValue := func(name string) (sum float64) {
		for _, metric := range families[name].GetMetric() {
			sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
		return sum
	}
	return nodeSample{term: uint64(getValue("cutlog_sequencer_term")), usage: Usage{
		CPUMicroseconds: getValue("process_cpu_seconds_total") * 1e6,
		Packets:         getValue("cutlog_tcp_packets_total"), Connections: getValue("cutlog_tcp_connections_total"),
		WrittenBytes: getValue("cutlog_disk_written_bytes_total"), StoredBytes: getValue("cutlog_disk_used_bytes"),
	}}, err
}

// fillReport needs the counts of report.
func (m *usageMeter) fillReport(ctx context.Context, report *Report) {
	report.Usage = map[string]Usage{clientUsageName: sampleProcess().subtract(m.initialClient)}
	report.ClientCPUSeconds, report.ServerCPUSeconds = report.Usage[clientUsageName].CPUMicroseconds/1e6, map[cluster.Role]float64{}
	finalNodes := m.sampleNodes(ctx)
	var initialTerm, finalTerm uint64
	for _, node := range m.listNodes() {
		initial, hasInitial := m.initialNodes[node.ID]
		final, hasFinal := finalNodes[node.ID]
		if !hasInitial || !hasFinal {
			report.UnsampledNodes = append(report.UnsampledNodes, node.Name)
			continue
		}
		usage := final.usage.subtract(initial.usage)
		report.Usage[string(node.Role)] = report.Usage[string(node.Role)].add(usage)
		report.ServerCPUSeconds[node.Role] += usage.CPUMicroseconds / 1e6
		initialTerm, finalTerm = max(initialTerm, initial.term), max(finalTerm, initial.term, final.term)
	}
	report.Elections = finalTerm - initialTerm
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
