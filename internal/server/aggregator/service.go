// Package aggregator turns the replicas' tails into durable tails, and removes
// the duplicates among their headers. It holds only soft state: log servers
// repeat every tail until it is cut.
package aggregator

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/wakeup"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/aggregator/aggregation"
	"github.com/civet-labs/cutlog/internal/server/node"
)

type service struct {
	environment *node.Environment
	reportCount prometheus.Counter

	mutex       sync.Mutex
	machine     *aggregation.Machine
	reportTimer *wakeup.DeadlineTimer
}

// Start starts a dedicated aggregator node.
func Start(environment *node.Environment) (node.Service, error) {
	s := &service{
		environment: environment, machine: aggregation.NewMachine(environment.Self.ID, environment.Views, environment.Sender),
		reportCount: promauto.With(environment.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "cutlog_aggregator_reports_total", Help: "Reports of durable tails sent to the resolvers.",
		}),
	}
	s.reportTimer = wakeup.NewDeadlineTimer(func() { s.HandleMessages(0, nil) })
	return s, nil
}

func (s *service) HandleMessages(from protocol.Address, messages []protocol.Message) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.environment.Now()
	for _, message := range messages {
		s.machine.Step(now, from, message)
	}
	s.sendReport(now)
}

func (s *service) sendReport(now time.Duration) {
	if s.machine.SendReport(now) {
		s.reportCount.Inc()
	}
	deadline, isPending := s.machine.GetDeadline()
	s.reportTimer.Set(now, deadline, isPending)
}

func (*service) HandleDisconnect(protocol.Address) {}

func (*service) GetHealth() cluster.Health { return cluster.Health{Ready: true} }

func (*service) Run(ctx context.Context) error {
	<-ctx.Done()
	return nil
}
