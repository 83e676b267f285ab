// Package outcomes sends outcomes from an indexer to clients, and finds a change by its agent and sequence.
package outcomes

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/indexer/history"
	"github.com/civet-labs/cutlog/internal/server/indexer/outcomes/delivery"
	"github.com/civet-labs/cutlog/internal/server/node"
)

const (
	// receiptTimeout returns a lookup's turn to other subscriptions while its group is down.
	receiptTimeout = time.Second
	// conflictTimeout is long, because a winner may take a scan of the history.
	conflictTimeout = 10 * time.Minute
)

// Service runs a Machine and its lookups. It is safe for concurrent use.
type Service struct {
	sender  protocol.Sender
	logger  *slog.Logger
	slots   history.Slots
	history *history.History
	// lifetime ends when Run returns.
	lifetime     context.Context
	stop         context.CancelFunc
	queryPermits *semaphore.Weighted

	mutex   sync.Mutex
	machine *delivery.Machine
	// waits holds, by agent, the queries that wait for a change to be published.
	waits map[string][]*changeWait
}

// New returns a service that sends nothing before the first Reset.
func New(environment *node.Environment, slots history.Slots, source *history.History) *Service {
	s := &Service{
		sender: environment.Sender, logger: environment.Logger, slots: slots, history: source,
		queryPermits: semaphore.NewWeighted(maxChangeQueryCount), waits: map[string][]*changeWait{},
	}
	s.lifetime, s.stop = context.WithCancel(context.Background())
	s.machine = delivery.NewMachine(delivery.Config{
		Sender: environment.Sender, StartLookup: func(lookup *delivery.Lookup) { go s.runLookup(lookup) }, ObserveOutcome: s.wakeQueries,
	})
	return s
}

// Run works until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	defer s.stop()
	node.RunPeriodically(ctx, delivery.TickInterval, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.machine.Tick()
	})
	return nil
}

// HandleWatch starts, moves and stops a client's subscriptions.
func (s *Service) HandleWatch(from protocol.Address, watch *protocol.WatchOutcomes) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.machine.HandleWatch(from, watch)
}

// HandleDisconnect ends a client's subscriptions.
func (s *Service) HandleDisconnect(peer protocol.Address) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.machine.HandleDisconnect(peer)
}

// Reset says that the live feed starts, or continues, after position.
func (s *Service) Reset(position uint64) {
	s.history.ClearCaches()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.machine.Reset(position)
}

// HandleFeed sends the outcomes of the live feed's next positions. It never blocks.
func (s *Service) HandleFeed(message *protocol.Feed) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.machine.HandleFeed(message); err != nil {
		s.logger.Error("cannot decode a resolver's outcomes", "error", err)
	}
}

func (s *Service) runLookup(lookup *delivery.Lookup) {
	outcomes, err := s.readOutcomes(lookup)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.machine.FinishLookup(lookup, outcomes, err)
}

func (s *Service) readOutcomes(lookup *delivery.Lookup) (_ []change.Outcome, err error) {
	receipts := lookup.Receipts
	if len(receipts) == 0 {
		ctx, cancel := context.WithTimeout(s.lifetime, receiptTimeout)
		defer cancel()
		cursor := protocol.ReceiptCursor{Agent: lookup.Agent, Next: lookup.Next, Limit: protocol.MaxReceiptsPerCursor}
		if receipts, err = s.slots.ListReceipts(ctx, lookup.Position, cursor); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(s.lifetime, conflictTimeout)
	defer cancel()
	return s.history.ListOutcomes(ctx, receipts)
}
