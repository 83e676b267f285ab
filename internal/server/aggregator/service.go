// Package aggregator turns the replicas' tails into durable tails, and removes
// the duplicates among their headers. It holds only soft state: log servers
// repeat every tail until it is cut.
package aggregator

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/platform/wakeup"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/aggregator/aggregation"
	"github.com/civet-labs/cutlog/internal/server/node"
)

const (
	// reportSpacing times the number of aggregators is the least time between one
	// aggregator's reports, so a resolver receives at most 10,000 a second in all.
	reportSpacing = 100 * time.Microsecond
	// Shards flush at different times. Each after the first adds mergeDelay, up to maxMergeDelay, so that they share a report.
	mergeDelay, maxMergeDelay = 500 * time.Microsecond, 2 * time.Millisecond
)

type service struct {
	environment *node.Environment
	reportCount prometheus.Counter
	progress    chan struct{}

	mutex      sync.Mutex
	aggregator *aggregation.Aggregator
}

// Start starts a dedicated aggregator node.
func Start(environment *node.Environment) (node.Service, error) {
	return &service{
		environment: environment, aggregator: aggregation.New(), progress: make(chan struct{}, 1),
		reportCount: promauto.With(environment.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "cutlog_aggregator_reports_total", Help: "Reports of durable tails sent to the resolvers.",
		}),
	}, nil
}

func (s *service) HandleMessages(from protocol.Address, messages []protocol.Message) {
	now := s.environment.Now()
	s.mutex.Lock()
	s.aggregator.Tick(now)
	for _, message := range messages {
		if report, ok := message.(*protocol.ReportTails); ok {
			s.aggregator.Add(from.GetNode(), report)
		}
	}
	hasProgress := s.aggregator.HasReport()
	s.mutex.Unlock()
	if hasProgress {
		wakeup.Notify(s.progress)
	}
}

func (*service) HandleDisconnect(protocol.Address) {}

func (*service) GetHealth() cluster.Health { return cluster.Health{Ready: true} }

// Run sends a report as soon as there is one, unless the last was too recent.
func (s *service) Run(ctx context.Context) error {
	var view *cluster.View
	var resolvers []cluster.NodeID
	var interval time.Duration
	for {
		select {
		case <-s.progress:
		case <-ctx.Done():
			return nil
		}
		if current := s.environment.Views.Get(); current != view {
			view, resolvers = current, current.ListResolvers()
			interval = reportSpacing * time.Duration(len(view.ListNodes(cluster.Aggregator)))
			interval = max(interval, min(mergeDelay*time.Duration(len(view.Shards)-1), maxMergeDelay))
		}
		s.mutex.Lock()
		report := s.aggregator.TakeReport()
		s.mutex.Unlock()
		if report != nil {
			for _, resolver := range resolvers {
				s.environment.Sender.Send(protocol.AddressOf(resolver), report)
			}
			s.reportCount.Inc()
			runtime.Gosched() // lets the senders run before this thread blocks
			disk.SleepUntil(time.Now().Add(interval))
		}
	}
}
