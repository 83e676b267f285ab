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
	{"roll: a fast replica causes a second roll of one record", "access/writer/roll.go",
		"return isRollDue && ", "return (isRollDue || true) && "},
	{"roll: a fast replica never causes a second roll", "access/writer/roll.go",
		"<<r.flushTimeoutShift)/slownessFactor", "<<r.flushTimeoutShift)"},
	{"roll: a stall of all disks counts as uneven", "access/writer/roll.go", ":= r.client.isSlowFlushUneven && ", ":= "},
	{"outcomes: only the next group is compared", "access/writer/indexers.go",
		"isResponding && turnIndex > 0", "isResponding && groupCount > 1"},
	{"roll: a fast replica overrides the slow flush", "access/writer/roll.go", "&& !isKnownWait", "&& (!isKnownWait || true)"},
	{"resolvers: isolated ones get no substitute", sequencerDirectory + "reconcile/substitutes.go", "if r.isIsolated(id) {", "if false {"},
	{"resolvers: the proof of an isolated one ends the substitution", sequencerDirectory + "reconcile/substitutes.go",
		" && !r.isIsolated(id)", ""},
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

func TestPartialOutageOfAllGroupsButOneDelaysOutcomesBriefly(t *testing.T) {
	runWithNodeCounts(t, clusterfile.Counts{LogServers: 3, Sequencers: 3, Resolvers: 2, Indexers: 8, Gateways: 1}, func(s *simulation) {
		s.injectSegmentFault(func(s *simulation, agent scriptedAgent) {
			groups := slices.Collect(s.newestView.OrderIndexers(agent.log.GetAgent()))
			isolated := append(slices.Concat(groups[:len(groups)-1]...), s.newestView.ListResolvers()[0])
			isIsolated := func(p *process) bool { return slices.Contains(isolated, p.address.GetNode()) }
			defer s.blockRoutes(filterProcesses(s.nodes, isIsolated), slices.DeleteFunc(slices.Clone(s.nodes), isIsolated), true)()
			for range 5 {
				agent.waitForOutcome(agent.submitSave())
				s.runUntil(s.now + time.Second)
			}
		})
	})
}

func TestPartialOutageOfTwoDisksInTheNextShardCausesASecondRoll(t *testing.T) {
	runWithNodeCounts(t, clusterfile.Counts{LogServers: 9, Sequencers: 3, Indexers: 2, Gateways: 1}, func(s *simulation) {
		s.injectSegmentFault(func(s *simulation, agent scriptedAgent) {
			first, next := agent.log.GetSegment().ID, []*process(nil)
			others := filterProcesses(s.listNodes(cluster.LogServer), func(p *process) bool { return !slices.Contains(agent.listReplicas(), p) })
			defer hangFlushes(agent.listReplicas()[:cluster.Quorum])()
			save, startTime := agent.submitSave(), s.now
			for next == nil && s.failure == nil && s.now < startTime+failoverTimeout {
				if s.runUntil(s.now + 10*time.Microsecond); agent.log.GetSegment().ID > first {
					next = filterProcesses(others, func(p *process) bool { return slices.Contains(agent.listReplicas(), p) })
				}
			}
			defer hangFlushes(next[:cluster.Quorum])()
			if s.runUntil(s.now + 5*time.Second); save.segment <= first+1 {
				s.fail("%s is not acknowledged in a third segment 5 s after its first roll", save)
			}
		})
	})
}

func TestPartialOutageOfTwoDisksAfterAStallOfAllMovesTheWriter(t *testing.T) {
	runWithNodeCounts(t, clusterfile.Counts{LogServers: 6, Sequencers: 3, Indexers: 2, Gateways: 1}, func(s *simulation) {
		s.injectSegmentFault(func(s *simulation, agent scriptedAgent) {
			resumeFlushes := hangFlushes(s.listNodes(cluster.LogServer))
			stalled := agent.submitSave()
			s.runUntil(s.now + 8*time.Second)
			resumeFlushes()
			agent.waitForOutcome(stalled)
			s.runUntil(s.now + 10*time.Second)
			defer hangFlushes(agent.listReplicas()[:cluster.Quorum])()
			agent.saveDurably("after the stall", 2*time.Second)
		})
	})
}

func TestPartialOutageOfAllResolversEndsWithASubstitute(t *testing.T) {
	for _, role := range []cluster.Role{cluster.Indexer, cluster.LogServer} {
		runWithNodeCounts(t, clusterfile.Counts{LogServers: 3, Sequencers: 3, Resolvers: 2, Indexers: 4, Gateways: 1}, func(s *simulation) {
			s.injectSegmentFault(func(s *simulation, agent scriptedAgent) {
				defer s.blockRoutes(s.listNodes(cluster.Resolver), s.listNodes(role), true)()
				agent.waitForOutcome(agent.submitSave())
				version := s.newestView.Version
				for range 10 {
					agent.waitForOutcome(agent.submitSave())
					s.runUntil(s.now + time.Second)
				}
				if view := s.newestView; len(view.SubstituteResolvers) != 1 || view.Version != version {
					s.fail("view %d has the substitutes %v, expected one since view %d", view.Version, view.SubstituteResolvers, version)
				}
			})
		})
	}
}
