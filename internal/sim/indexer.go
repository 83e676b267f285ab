package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/change"
	"github.com/civet-labs/cutlog/internal/cluster"
	"github.com/civet-labs/cutlog/internal/ordering"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/resolver"
)

// indexStorage stands in for Pebble, which is never flushed: a crash keeps any prefix.
type indexStorage struct {
	changes []ordering.Change
	random  *rand.Rand
}

func (s *indexStorage) crash()         { s.changes = s.changes[:s.random.IntN(len(s.changes)+1)] }
func (s *indexStorage) clone() storage { return &indexStorage{slices.Clone(s.changes), s.random} }

type subscription struct {
	client protocol.Address
	log    protocol.LogID
}

// headQuery is a head read, and the highest position that was published when it began.
type headQuery struct{ round, minPosition uint64 }

// indexerMachine is the production ordering machine and resolver. Outcome
// subscriptions are modelled, because the real ones read from Pebble.
type indexerMachine struct {
	*ordering.Machine
	process       *process
	storage       *indexStorage
	resolver      *resolver.Resolver
	outcomes      map[protocol.LogID][]protocol.LogOutcome
	subscriptions []subscription
	headQueries   []headQuery
}

func newIndexer(p *process) machine {
	w := p.world
	if p.storage == nil {
		p.storage = &indexStorage{random: w.random}
	}
	m := &indexerMachine{process: p, storage: p.storage.(*indexStorage), resolver: resolver.New(), outcomes: map[protocol.LogID][]protocol.LogOutcome{}}
	cursor := ordering.Cursor{Sequences: make([]uint64, maxAgentCount+1)}
	for _, stored := range m.storage.changes {
		m.resolveChange(stored)
		cursor.Position, cursor.CutNumber, cursor.Sequences[stored.Log] = stored.Position, stored.CutNumber, stored.Sequence
	}
	m.Machine = ordering.New(ordering.Config{
		Sender: p, Views: p.views, Random: w.newRandom(), Cursor: cursor,
		HeaderBudgetBytes: w.scenario.headerBudgetBytes, WindowPositions: w.scenario.windowPositions,
	})
	return m
}

func (m *indexerMachine) Step(now time.Duration, from protocol.Address, message protocol.Message) {
	watch, ok := message.(*protocol.WatchOutcomes)
	if !ok {
		m.Machine.Step(now, from, message)
		return
	}
	m.subscriptions = slices.DeleteFunc(m.subscriptions, func(s subscription) bool { return s.client == from && slices.Contains(watch.Stop, s.log) })
	for _, cursor := range watch.Start {
		if added := (subscription{from, cursor.Log}); !slices.Contains(m.subscriptions, added) {
			m.subscriptions = append(m.subscriptions, added)
		}
		if known := m.outcomes[cursor.Log]; cursor.Next <= uint64(len(known)) {
			m.process.Send(from, &protocol.Outcomes{Outcomes: known[cursor.Next-1:]})
		}
	}
}

func (m *indexerMachine) Tick(now time.Duration) {
	if w := m.process.world; len(m.headQueries) < 3 && w.drawChance(0.05) {
		m.headQueries = append(m.headQueries, headQuery{m.RequestHead(now), uint64(len(w.observer.history))})
	}
	m.Machine.Tick(now)
}

func (m *indexerMachine) HandleDisconnect(_ time.Duration, peer protocol.Address) {
	m.subscriptions = slices.DeleteFunc(m.subscriptions, func(s subscription) bool { return s.client == peer })
}

func (m *indexerMachine) GetHealth() cluster.Health {
	return cluster.Health{Ready: true, Position: m.resolver.GetHead().Position}
}

func (m *indexerMachine) resolveChange(next ordering.Change) protocol.LogOutcome {
	var parsed resolver.Parsed
	parsed.Parse(next.Header, next.Sequence)
	result := m.resolver.Resolve(next.Log, next.Agent, next.Sequence, &parsed)
	m.process.world.observer.observeChange(m.process, m.resolver.GetLog(next.Log).Agent, next, result)
	outcome := protocol.LogOutcome{Log: next.Log, Sequence: next.Sequence, Outcome: change.Outcome{Status: result.Status, Position: result.Position}}
	m.outcomes[next.Log] = append(m.outcomes[next.Log], outcome)
	return outcome
}

func (m *indexerMachine) finishEvent(now time.Duration) time.Duration {
	for m.HasChanges() {
		for _, next := range m.TakeChanges(now, nil, 1<<20) {
			next.Header = slices.Clone(next.Header)
			m.storage.changes = append(m.storage.changes, next)
			outcome := m.resolveChange(next)
			for _, s := range m.subscriptions {
				if s.log == next.Log {
					m.process.Send(s.client, &protocol.Outcomes{Outcomes: []protocol.LogOutcome{outcome}})
				}
			}
		}
	}
	round, position := m.GetHeadAnswer()
	for ; len(m.headQueries) > 0 && m.headQueries[0].round <= round; m.headQueries = m.headQueries[1:] {
		if minPosition := m.headQueries[0].minPosition; position < minPosition {
			m.process.world.fail("%s got head %d, but position %d was published before it asked", m.process.name, position, minPosition)
		}
	}
	if m.IsBusy() {
		return now + ordering.BusyTickInterval
	}
	return now + ordering.IdleTickInterval
}
