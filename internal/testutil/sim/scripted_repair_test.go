package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// runWithZones runs script on an idle cluster of three zones that has an archive, no spare, and one save.
func runWithZones(t *testing.T, indexerCount int, script func(*simulation, scriptedAgent)) {
	counts := clusterfile.Counts{Zones: 3, LogServers: 6, Sequencers: 3, Indexers: indexerCount, Resolvers: 2, Gateways: 2}
	runWithScenario(t, counts, func(configured *scenario) {
		configured.replaceAfter = time.Second
		configured.archive = archiveScenario{url: "s3://simulation", maxLatency: time.Millisecond}
		configured.limits.sequencer.CheckpointInterval = time.Second
	}, func(s *simulation) {
		s.waitForCleanStatus()
		agent := s.openScriptedAgent("scripted")
		s.waitUntil("settled groups", s.computeConvergenceTimeout(), s.checkNodes, s.checkSlots)
		if s.failure == nil {
			script(s, agent)
		}
	})
}

// waitForRedundantGroups requires running members in two zones for every slot.
func (s *simulation) waitForRedundantGroups() {
	s.waitUntil("redundant groups", s.computeConvergenceTimeout(), func() error {
		for _, group := range s.newestView.Groups {
			running := slices.DeleteFunc(slices.Clone(group.Members), func(id cluster.NodeID) bool { return s.getNode(id).machine == nil })
			if zones := s.newestView.ListZones(running); !group.Slots.IsEmpty() && len(zones) < 2 {
				return fmt.Errorf("group %d runs only in the zones %q", group.ID, zones)
			}
		}
		return nil
	})
}

func TestScriptedRepairOfAGroupWithOneMember(t *testing.T) {
	runWithZones(t, 9, func(s *simulation, _ scriptedAgent) {
		for _, id := range s.newestView.Groups[0].Members[1:] {
			s.getNode(id).destroy()
		}
		s.waitForRedundantGroups()
	})
}

func TestScriptedRepairOfAGroupInOneZone(t *testing.T) {
	runWithZones(t, 7, func(s *simulation, _ scriptedAgent) {
		view := s.newestView
		members := slices.MaxFunc(view.Groups, func(a, b cluster.Group) int { return len(a.Members) - len(b.Members) }).Members
		for _, id := range members {
			if p := s.getNode(id); len(view.ListNodesInZone(members, p.zone)) == 1 {
				s.removeNode(p, func() bool { return false }, nil)
				s.waitForRemoval(p, "of an indexer")
			}
		}
		s.waitForRedundantGroups()
	})
}

func TestScriptedRepairReplacesARetiredShard(t *testing.T) {
	runWithZones(t, 3, func(s *simulation, agent scriptedAgent) {
		lost := agent.listReplicas()[0]
		lost.destroy()
		s.waitForRemoval(lost, "of a shard without a spare")
		s.addSpareFor(lost)
		s.waitUntil("a new shard", s.computeConvergenceTimeout(), func() error {
			if _, remains := s.newestView.FindShard(lost.shard); remains || len(s.newestView.Shards) != 2 {
				return fmt.Errorf("the shards are %v", s.newestView.Shards)
			}
			return nil
		})
	})
}

// The two survivors have the last other copies of the records, and delete them when their shard is retired.
func TestScriptedRepairRetiresNoShardWhileTheArchiveLacksAnObject(t *testing.T) {
	requireRebuildBeforeRetirement(t, false)
}

func TestScriptedRepairRetiresNoShardWhileAnObjectIsCorrupt(t *testing.T) {
	requireRebuildBeforeRetirement(t, true)
}

func requireRebuildBeforeRetirement(t *testing.T, isCorrupt bool) {
	runWithZones(t, 3, func(s *simulation, agent scriptedAgent) {
		lost := agent.listReplicas()[0]
		s.startBackup()
		s.waitUntil("a backup", s.computeConvergenceTimeout(), s.checkArchiveCommands)
		entries := s.checkpoints.entries[s.checkpoints.marked.Number]
		// The next checkpoint reads no layer of a slot, so only a check finds this loss.
		index := slices.IndexFunc(entries, func(entry checkpoint.Entry) bool { return entry.Kind == checkpoint.RowLayer })
		key := listKeys(entries)[index]
		s.archive.losses[key], s.archive.hasLostObject = objectLoss{s.now, isCorrupt}, true
		s.scenario.archive.maxLatency = time.Second // so that the leader plans repairs during the rebuild
		lost.destroy()
		// Within pollInterval, a rebuild could follow the retirement and hide it.
		for deadline := s.now + s.computeConvergenceTimeout(); !lost.getMember().Removed && s.failure == nil; {
			if s.runUntil(s.now + time.Millisecond); s.now > deadline {
				s.fail("%s is not removed: %v", lost.name, s.checkProblems())
			}
		}
		if number := s.checkpoints.marked.Number; slices.Contains(listKeys(s.checkpoints.entries[number]), key) {
			s.fail("shard %d is retired, but checkpoint %d names the lost %s", lost.shard, number, key)
		}
	})
}
