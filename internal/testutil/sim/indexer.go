package sim

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/indexer"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
)

type indexStorage struct{ *indexer.MemoryStore }

func (s indexStorage) crash()         { s.Crash() }
func (s indexStorage) clone() storage { return indexStorage{s.Clone()} }

// headQuery is a head read, and the highest position that was published when it began.
type headQuery struct{ round, minPosition uint64 }

type indexerMachine struct {
	*indexer.MemoryIndexer
	process       *process
	storage       indexStorage
	observedCount int
	headQueries   []headQuery
	// confirmedHead is the result of the last head read.
	confirmedHead uint64
}

func newIndexer(p *process) machine {
	s := p.simulation
	if p.storage == nil {
		p.storage = indexStorage{new(indexer.MemoryStore)}
	}
	storage := p.storage.(indexStorage)
	config := s.scenario.limits.ordering
	config.Sender, config.Views, config.Random = p, p.views, s.newRandom()
	return &indexerMachine{MemoryIndexer: indexer.NewMemoryIndexer(config, storage.MemoryStore), process: p, storage: storage}
}

func (m *indexerMachine) Tick(now time.Duration) {
	s := m.process.simulation
	if len(m.headQueries) < 3 && s.drawChance(0.05) {
		m.headQueries = append(m.headQueries, headQuery{m.Machine.RequestHead(now), uint64(len(s.observer.history))})
	}
	if s.drawChance(0.02) {
		m.storage.Flush()
	}
	m.MemoryIndexer.Tick(now)
}

func (m *indexerMachine) HandleDisconnect(_ time.Duration, peer protocol.Address) {
	m.MemoryIndexer.HandleDisconnect(peer)
}

func (m *indexerMachine) GetHealth() cluster.Health {
	return cluster.Health{Ready: true, Position: uint64(len(m.History))}
}

func (m *indexerMachine) finishEvent(now time.Duration) time.Duration {
	s := m.process.simulation
	for ; m.observedCount < len(m.History); m.observedCount++ {
		s.observer.observeChange(m.process, m.storage.Changes[m.observedCount], &m.History[m.observedCount])
	}
	round, position := m.Machine.GetHeadAnswer()
	for ; len(m.headQueries) > 0 && m.headQueries[0].round <= round; m.headQueries = m.headQueries[1:] {
		m.confirmedHead = position
		if minPosition := m.headQueries[0].minPosition; position < minPosition {
			s.fail("%s got head %d, but position %d was published before it asked", m.process.name, position, minPosition)
		}
	}
	if m.Machine.IsBusy() {
		return now + ordering.BusyTickInterval
	}
	return now + ordering.IdleTickInterval
}
