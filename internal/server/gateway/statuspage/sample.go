package statuspage

import (
	"context"
	"math"
	"net/http"
	"net/url"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	// maxScrapedNodes, for each role, keeps an open page cheap in a large cluster.
	maxScrapedNodes = 12
	// detailTimeout keeps a paused node from delaying the rest of a sample.
	detailTimeout = 400 * time.Millisecond
)

// Go clients bypass the gateway, so latencies come from the servers' own metrics.
var latencyMetrics = map[cluster.Role]string{
	cluster.LogServer: "cutlog_logserver_acknowledgement_seconds",
	cluster.Sequencer: "cutlog_ordering_lag_seconds",
}

// histogram is cumulative over time and over its buckets. The page subtracts consecutive samples.
type histogram struct {
	Role   cluster.Role `json:"role"`
	Bounds []float64    `json:"bounds"`
	Counts []uint64     `json:"counts"`
	Total  uint64       `json:"total"`
}

type sample struct {
	Status *cluster.Status `json:"status"`
	// Statistics and each histogram are omitted if their node does not respond; Status says why.
	Statistics *protocol.Statistics          `json:"statistics,omitempty"`
	Histograms map[cluster.NodeID]*histogram `json:"histograms"`
	// ContendedPaths has the exact path of each of Statistics.ContendedFiles, whose JSON replaces bytes that are not UTF-8.
	ContendedPaths []change.JSONPath `json:"contended_paths"`
	// PurgeGeneration rises when content is removed that an open view must not keep.
	PurgeGeneration uint64 `json:"purge_generation"`
}

func (p *page) takeSample(ctx context.Context, _ url.Values) (result sample, err error) {
	detailContext, cancel := context.WithTimeout(ctx, detailTimeout)
	defer cancel()
	result.PurgeGeneration = p.dialer.Views.Get().Retention.PurgeGeneration
	result.Histograms = map[cluster.NodeID]*histogram{}
	var group sync.WaitGroup
	var mutex sync.Mutex
	for role := range latencyMetrics {
		nodes := p.dialer.Views.Get().ListNodes(role)
		for index := 0; index < len(nodes); index += (len(nodes) + maxScrapedNodes - 1) / maxScrapedNodes {
			group.Go(func() {
				if scraped := p.scrapeLatency(detailContext, nodes[index], role); scraped != nil {
					mutex.Lock()
					defer mutex.Unlock()
					result.Histograms[nodes[index]] = scraped
				}
			})
		}
	}
	group.Go(func() {
		if statistics, err := p.indexers.GetStatistics(detailContext); err == nil {
			result.Statistics = &statistics
			for _, file := range statistics.ContendedFiles {
				result.ContendedPaths = append(result.ContendedPaths, change.NewJSONPath(file.Path))
			}
		}
	})
	result.Status, err = p.reader.GetStatus(ctx)
	group.Wait()
	return result, err
}

func (p *page) scrapeLatency(ctx context.Context, node cluster.NodeID, role cluster.Role) *histogram {
	format := expfmt.NewFormat(expfmt.TypeProtoDelim)
	response, err := p.dialer.Do(ctx, node,
		transport.Request{Method: http.MethodGet, Path: "/metrics", Header: http.Header{"Accept": {string(format)}}})
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	var result *histogram
	decoder := expfmt.NewDecoder(response.Body, format)
	for family := new(dto.MetricFamily); decoder.Decode(family) == nil; {
		if family.GetName() != latencyMetrics[role] {
			continue
		}
		scraped := family.GetMetric()[0].GetHistogram()
		result = &histogram{Role: role, Total: scraped.GetSampleCount()}
		for _, bucket := range scraped.GetBucket() {
			if !math.IsInf(bucket.GetUpperBound(), 1) {
				result.Bounds, result.Counts = append(result.Bounds, bucket.GetUpperBound()), append(result.Counts, bucket.GetCumulativeCount())
			}
		}
	}
	return result
}
