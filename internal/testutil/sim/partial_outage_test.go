package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// In these outages the failed nodes still respond to the writer's queries.

var partialOutageMutations = []mutation{
	{"roll: each acknowledgement extends the flush timeout", "access/writer/replication.go",
		"if source.firstAcknowledgedAt <= l.replicator.waitingSince {", "if true {"},
	{"outcomes: a stalled group is not compared with the next", "access/writer/indexers.go", " && !member.isStalled", ""},
}

func TestPartialOutageOfTwoDisksMovesAPipeliningWriter(t *testing.T) {
	// A writer with one unacknowledged record moves after about 500 ms.
	const saveInterval, saveCount = 100 * time.Millisecond, 10
	runWithNodeCounts(t, clusterfile.Counts{LogServers: 6, Sequencers: 3, Indexers: 2, Gateways: 1}, func(s *simulation) {
		s.injectSegmentFault(func(s *simulation, agent scriptedAgent) {
			defer hangFlushes(agent.listReplicas()[:cluster.Quorum])()
			first := agent.submitSave()
			for range saveCount {
				s.runUntil(s.now + saveInterval)
				agent.submitSave()
			}
			if first.segment == 0 {
				s.fail("%s is not acknowledged after %s, but another shard is healthy", first, saveCount*saveInterval)
			}
		})
	})
}

func TestPartialOutageOfAGroupAndAResolverDelaysNoOutcome(t *testing.T) {
	for _, resolverCount := range []int{0, 2} {
		counts := clusterfile.Counts{LogServers: 3, Sequencers: 3, Resolvers: resolverCount, Indexers: 4, Gateways: 1}
		runWithNodeCounts(t, counts, func(s *simulation) {
			s.injectSegmentFault(func(s *simulation, agent scriptedAgent) {
				isolated := s.newestView.ListPreferredIndexers(agent.log.GetAgent())
				if resolverCount > 0 {
					isolated = append(isolated, s.newestView.ListResolvers()[0])
				}
				isIsolated := func(p *process) bool { return slices.Contains(isolated, p.address.GetNode()) }
				others := slices.DeleteFunc(slices.Clone(s.nodes), isIsolated)
				defer s.blockRoutes(filterProcesses(s.nodes, isIsolated), others, true)()
				for range 5 {
					agent.waitForOutcome(agent.submitSave())
					s.runUntil(s.now + time.Second)
				}
			})
		})
	}
}
