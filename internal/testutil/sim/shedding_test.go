package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

var sheddingSeedCount = flag.Uint64("shedding-seeds", 30, "the number of seeds of TestSheddingUnderFaults")

var sheddingMutations = []mutation{
	{"outcomes: a writer ignores that its indexer sheds", "access/writer/indexers.go", "now < member.shedExpiry &&", "false &&"},
}

// setShedPercents models the balancer of each running indexer.
func (s *simulation) setShedPercents(getPercent func(cluster.NodeID) uint8) {
	for _, p := range s.nodes {
		if m, isIndexer := p.machine.(*indexerMachine); isIndexer {
			m.outcomes.ShedPercent = getPercent(p.address.GetNode())
		}
	}
}

func TestSheddingIndexerLosesItsSubscription(t *testing.T) {
	runWithNodeCounts(t, clusterfile.Counts{LogServers: 3, Sequencers: 3, Indexers: 2, Gateways: 1}, func(s *simulation) {
		s.injectSegmentFault(func(s *simulation, agent scriptedAgent) {
			shedding := s.newestView.ListPreferredIndexers(agent.log.GetAgent())[0]
			s.setShedPercents(func(node cluster.NodeID) uint8 { return map[cluster.NodeID]uint8{shedding: 100}[node] })
			for range 5 {
				agent.waitForOutcome(agent.submitSave())
				s.runUntil(s.now + time.Second)
			}
			index := slices.IndexFunc(s.nodes, func(p *process) bool { return p.address.GetNode() == shedding })
			defer s.blockRoutes(s.nodes[index:index+1], []*process{agent.client}, true)()
			submitted := agent.submitSave()
			// A failover would take at least 50 ms.
			agent.waitUntil("an outcome from the other member", 40*time.Millisecond,
				func() bool { return agent.log.FindAttachment(submitted.sequence) == nil })
		})
	})
}

func TestSheddingUnderFaults(t *testing.T) {
	runSeeds(t, *sheddingSeedCount, 800, func(seed uint64) error {
		_, err := runSeed(seed, nil, func(s *simulation) {
			var changePercents func()
			changePercents = func() {
				s.setShedPercents(func(cluster.NodeID) uint8 { return uint8(50 * s.random.IntN(3)) })
				s.schedule(s.drawDuration(100*time.Millisecond, 5*time.Second), changePercents)
			}
			s.scenario = drawScenario(s)
			changePercents()
			s.runFaultPhases()
		})
		return err
	})
}
