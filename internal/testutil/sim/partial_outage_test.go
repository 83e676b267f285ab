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
	{"roll: a fast replica causes a second roll of one record", "access/writer/roll.go", ":= r.flushTimeoutShift == 0 && ", ":= "},
	{"roll: a fast replica overrides the slow flush", "access/writer/roll.go", " && waited >= slownessFactor*r.getSlowFlush()", ""},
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

func TestPartialOutageOfTwoDisksInEveryShardCausesOneRoll(t *testing.T) {
	for _, latency := range []time.Duration{700 * time.Millisecond, 1200 * time.Millisecond, 2 * time.Second} {
		for _, saveInterval := range []time.Duration{200 * time.Millisecond, 2500 * time.Millisecond} {
			runWithNodeCounts(t, clusterfile.Counts{LogServers: 6, Sequencers: 3, Indexers: 2, Gateways: 1}, func(s *simulation) {
				s.injectSegmentFault(func(s *simulation, agent scriptedAgent) {
					replicas := agent.listReplicas()
					others := filterProcesses(s.listNodes(cluster.LogServer), func(p *process) bool { return !slices.Contains(replicas, p) })
					for _, p := range slices.Concat(replicas[:cluster.Quorum], others[:cluster.Quorum]) {
						p.extraDiskLatency = latency
						defer func() { p.extraDiskLatency = 0 }()
					}
					first := agent.log.GetSegment().ID
					for end := s.now + 25*time.Second; s.now < end && s.failure == nil; s.runUntil(s.now + saveInterval) {
						agent.submitSave()
					}
					if rollCount := agent.log.GetSegment().ID - first; rollCount != 1 {
						s.fail("%d rolls with flushes of %s and a save every %s, expected 1", rollCount, latency, saveInterval)
					}
				})
			})
		}
	}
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
