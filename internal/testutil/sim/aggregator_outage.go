package sim

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
)

// injectAggregatorOutage requires that the standby carries the headers of a failed aggregator's shards.
// Completed saves alone would not show it, because resolvers can also fetch headers, at a limited rate.
func (s *simulation) injectAggregatorOutage() {
	const saveCount = 30
	s.waitUntil("a status without problems", s.computeConvergenceTimeout(), s.checkUndisturbed, s.restoreRedundancy, s.checkProblems)
	s.waitUntil("earlier opens", s.computeConvergenceTimeout(), s.checkSaves) // a late one would fence the new writer
	s.reopenEveryAgent()
	s.waitUntil("opens", s.computeConvergenceTimeout(), s.checkSaves)
	failed := s.getNode(drawElement(s, s.newestView.ListActiveNodes(cluster.Aggregator)))
	undo := drawElement(s, []func(*process) func(){pause, func(p *process) func() { return crashProcesses(p) }})(failed)
	acknowledgedCount, headerCount := len(s.observer.acknowledged), s.observer.standbyHeaderCount
	hasStandbys := s.hasStandbyAggregators() // the promotion of a resolver can end the rounds, and with them the standbys
	for range saveCount {
		s.saveOnEveryLog()
		s.runUntil(s.now + round.HedgeDelay)
		hasStandbys = hasStandbys && s.hasStandbyAggregators()
	}
	affectedCount := 0
	for _, acknowledged := range s.observer.acknowledged[acknowledgedCount:] {
		if s.newestView.ListAggregators(s.observer.segmentShards[acknowledged.segment])[0] == failed.address.GetNode() {
			affectedCount++
		}
	}
	s.waitUntil("saves while "+failed.name+" has failed", failoverTimeout, s.checkSaves)
	expectsHeaders := hasStandbys && affectedCount >= saveCount && s.scenario.limits.logServer.ReportedHeaderBytes == 0
	if expectsHeaders && s.observer.standbyHeaderCount == headerCount {
		s.fail("no standby sent a header of the %d saves on the shards of %s", affectedCount, failed.name)
	}
	s.scheduleDisturbance(0, undo)
}

func (s *simulation) hasStandbyAggregators() bool {
	return round.ComputeIntervals(s.newestView).FindStandbyAggregator(s.newestView, s.newestView.Shards[0].ID) != 0
}
