package sim

import (
	"errors"
	"fmt"
	"io"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/resolver/anchoring"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
)

// This file models an upgraded cluster. Its first scenario.unhashedCount positions count as having no running hash.

// runUpgraded is Run for such a cluster, with a rebuild of every resolver. It returns the number of refused histories.
func runUpgraded(seed uint64, trace io.Writer) (refusalCount int, err error) {
	_, err = runSeed(seed, trace, func(s *simulation) {
		s.scenario = drawScenario(s)
		s.scenario.unhashedCount = 1 + s.random.Uint64N(200)
		if s.runFaultPhases(); s.failure != nil {
			return
		}
		s.waitUntil("an anchor", s.computeConvergenceTimeout(), s.checkAnchor)
		for _, p := range s.listMembers() {
			if m := p.getResolver(); m != nil {
				p.execute(m.discardHistory)
			}
		}
		s.waitUntil("the rebuild", s.computeConvergenceTimeout(), s.checkNodes, s.checkAnchor)
		refusalCount = s.refusedHistoryCount
		if s.failure == nil {
			s.injectFinalFault()
		}
	})
	return refusalCount, err
}

// checkAnchor requires that every member knows the published hash at the last position without a running hash.
func (s *simulation) checkAnchor() error {
	expected := cluster.Anchor{Position: min(s.scenario.unhashedCount, s.observer.getHead())}
	if expected.Position > 0 {
		expected.HistoryHash = s.observer.history[expected.Position-1].HistoryHash
	}
	for _, p := range s.listMembers() {
		if anchor := p.views.Get().Anchor; anchor != expected {
			return fmt.Errorf("%s has the anchor %+v, expected %+v", p.name, anchor, expected)
		}
	}
	return nil
}

// GetRange implements anchoring.History.
func (m *memoryResolver) GetRange() (base, last uint64) {
	return m.store.base.head.Position, m.getPosition()
}

// ReadHead implements anchoring.History.
func (m *memoryResolver) ReadHead(position uint64) (change.Head, error) {
	return change.Head{Position: position, HistoryHash: m.History[position-1].HistoryHash}, nil
}

func (m *memoryResolver) verifyAnchor() error {
	return m.anchorVerifier.Verify(m.process.views.Get().Anchor)
}

// splitRecords may replace a header that only the anchor fixes, as a replica with another record would.
func (m *memoryResolver) splitRecords(changes []ordering.Change) {
	s := m.process.simulation
	for index := range changes {
		if changes[index].Position <= m.startAnchorPosition && s.drawChance(0.3/float64(m.startAnchorPosition)) {
			changes[index].Header, changes[index].Prepared = nil, nil
		}
	}
}

func (m *resolverMachine) addAnchorHealth(health *cluster.Health) {
	if err := m.verifyAnchor(); err != nil {
		health.Ready, health.Detail = false, cluster.JoinDetails(err.Error(), health.Detail)
	}
	unhashedPosition := min(m.process.simulation.scenario.unhashedCount, m.getPosition())
	report, err := m.anchorVerifier.BuildReport(m.process.views.Get().Anchor, unhashedPosition)
	panicOnError(err)
	health.Anchor = report
}

// discardRefusedHistory stands for the copy of a peer's history: the next attempt reads other replicas.
func (m *resolverMachine) discardRefusedHistory() {
	if errors.Is(m.verifyAnchor(), anchoring.ErrMismatch) {
		m.process.simulation.refusedHistoryCount++
		m.discardHistory()
	}
}

func (m *resolverMachine) discardHistory() {
	m.process.simulation.log("%s discards its history", m.process.name)
	*m.store = memoryStore{}
	*m = *startResolver(m.process, m.store)
}
