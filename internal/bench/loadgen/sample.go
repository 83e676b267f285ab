package loadgen

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/load"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	scrapeTimeout   = 5 * time.Second
	queueMetricName = "cutlog_queue_wait_seconds"
)

// series identifies one value. labels has the label values in the order of their names, separated by spaces.
type series struct {
	name, labels string
	bucketIndex  int
}

// sample holds the metrics of one process at one time, or their growth over an interval with the gauges at its end.
type sample struct {
	counters map[series]float64
	gauges   map[string]float64
}

func newSample() sample { return sample{map[series]float64{}, map[string]float64{}} }

func (s sample) addFamily(family *dto.MetricFamily) {
	for _, metric := range family.GetMetric() {
		var labelValues []string
		for _, label := range metric.GetLabel() {
			labelValues = append(labelValues, label.GetValue())
		}
		name, labels := family.GetName(), strings.Join(labelValues, " ")
		switch family.GetType() {
		case dto.MetricType_GAUGE:
			s.gauges[name] += metric.GetGauge().GetValue()
		case dto.MetricType_COUNTER:
			s.counters[series{name, labels, 0}] = metric.GetCounter().GetValue()
		case dto.MetricType_HISTOGRAM:
			s.counters[series{name + "_sum", labels, 0}] = metric.GetHistogram().GetSampleSum()
			var lowerCount uint64
			for index, bucket := range metric.GetHistogram().GetBucket() {
				s.counters[series{name, labels, index}] = float64(bucket.GetCumulativeCount() - lowerCount)
				lowerCount = bucket.GetCumulativeCount()
			}
		}
	}
}

// sumCounters adds up the series of a metric whose labels start with labelPrefix.
func (s sample) sumCounters(name, labelPrefix string) (sum float64) {
	for key, value := range s.counters {
		if key.name == name && strings.HasPrefix(key.labels, labelPrefix) {
			sum += value
		}
	}
	return sum
}

func (s sample) hasRestartedSince(initial sample) bool {
	return s.gauges["cutlog_start_time_seconds"] != initial.gauges["cutlog_start_time_seconds"]
}

// subtract returns the growth since initial. A process that restarted is counted from its restart.
func (s sample) subtract(initial sample) sample {
	if s.hasRestartedSince(initial) {
		initial = sample{}
	}
	growth := sample{map[series]float64{}, s.gauges}
	for key, value := range s.counters {
		growth.counters[key] = value - initial.counters[key]
	}
	return growth
}

func (s sample) add(later sample) sample {
	return sample{mergeMaps(s.counters, later.counters, addValues), later.gauges}
}

func (s sample) getWaits(queue *load.Queue) (waits load.Histogram) {
	for index := range waits.Counts {
		waits.Counts[index] = uint64(s.counters[series{queueMetricName, queue.Name, index}])
	}
	waits.TotalSeconds = s.counters[series{queueMetricName + "_sum", queue.Name, 0}]
	return waits
}

// sampleProcess measures this process with the collectors that a node uses.
func sampleProcess() sample {
	registry, result := prometheus.NewRegistry(), newSample()
	load.RegisterMetrics(registry)
	registry.MustRegister(transport.TrafficCollector{})
	families, _ := registry.Gather() // after an error it still returns the other metrics
	for _, family := range families {
		result.addFamily(family)
	}
	return result
}

// nodeScraper reads the nodes' metrics. Only that of worker 0 has a dialer; the others see no nodes.
type nodeScraper struct{ dialer *transport.Dialer }

func (s nodeScraper) listNodes() []cluster.Node {
	if s.dialer == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.dialer.Views.Get().Nodes), func(node cluster.Node) bool { return node.Removed })
}

// sampleNodes returns samples by node name. It omits the nodes that do not respond within timeout.
func (s nodeScraper) sampleNodes(ctx context.Context, timeout time.Duration) map[string]sample {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var scrapes sync.WaitGroup
	var mutex sync.Mutex
	samples := map[string]sample{}
	for _, node := range s.listNodes() {
		scrapes.Go(func() {
			if scraped, err := s.scrapeNode(ctx, node.ID); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				samples[node.Name] = scraped
			}
		})
	}
	scrapes.Wait()
	return samples
}

func (s nodeScraper) scrapeNode(ctx context.Context, node cluster.NodeID) (sample, error) {
	response, err := s.dialer.Do(ctx, node, transport.Request{Method: http.MethodGet, Path: "/metrics"})
	if err != nil {
		return sample{}, err
	}
	defer response.Body.Close()
	parser, result := expfmt.NewTextParser(model.UTF8Validation), newSample()
	families, err := parser.TextToMetricFamilies(response.Body)
	for _, family := range families {
		result.addFamily(family)
	}
	return result, err
}
