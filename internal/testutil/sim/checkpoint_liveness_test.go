package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

var diskBudgetSeedCount = flag.Uint64("disk-budget-seeds", 12, "the number of seeds of TestBacklogAboveTheDiskBudget")

// livenessMutations are caught by TestArchive.
var livenessMutations = []mutation{
	{"archive: a head needs two resolvers", sequencerDirectory + "checkpoints/heads.go",
		"!a.isConfirmationExpected(source)", "len(a.listOtherResolvers(source)) == 0"},
	{"archive: a marker needs a deletion", "server/archive/marker.go", "stored := marker\n",
		`stored := marker; if err := s.Bucket.Delete(ctx, key+".x"); err != nil { return err };`},
}

var diskBudgetMutations = []mutation{
	{"archive: every attempt is at the last cut", sequencerDirectory + "checkpoints/archiver.go", "a.detectStall()", ""},
	{"archive: a partial checkpoint covers later records", sequencerDirectory + "state/partial_attempt.go",
		"!isKnown && entry.Segment <= found.lastSegment", "!isKnown && false"},
	{"archive: a partial checkpoint has later evictions", sequencerDirectory + "state/partial_attempt.go",
		"a.EvictionCount = previous.EvictionCount", ""},
}

// A backlog of several budgets accumulates while the archive is unreachable, or while every indexer is paused.
func TestBacklogAboveTheDiskBudget(t *testing.T) {
	runSeeds(t, *diskBudgetSeedCount, 800, func(seed uint64) error {
		_, err := runSeed(seed, nil, func(s *simulation) {
			s.scenario = newScriptedScenario(clusterfile.Counts{LogServers: 6, Sequencers: 3, Resolvers: 2, Indexers: 4, Gateways: 1})
			s.scenario.archive = archiveScenario{
				url: "s3://simulation", maxLatency: 20 * time.Millisecond, trimRate: 1, positionBudget: 15 + s.random.Uint64N(10),
			}
			limits := &s.scenario.limits
			limits.feedMessageBytes, limits.queuedWriteCount, limits.blockBytes = 1, 4, 1
			limits.sequencer.CheckpointInterval, limits.sequencer.JobTimeout = time.Second, 5*time.Second
			limits.sequencer.IdleLogCount = 1
			if s.failure = s.createCluster(); s.failure == nil {
				s.isHealed = true
				s.injectSegmentFault(injectBacklog)
			}
		})
		return err
	})
}

func injectBacklog(s *simulation, first scriptedAgent) {
	agents := []scriptedAgent{first}
	for index := range 5 {
		agents = append(agents, s.openScriptedAgent(fmt.Sprint("scripted", index)))
	}
	s.requireCheckpoint("before the backlog")
	undos := []func(){func() { s.archive.failureRate = 0 }}
	if s.drawChance(0.5) {
		s.archive.failureRate = 1
	} else {
		for _, indexer := range s.listNodes(cluster.Indexer) {
			undos = append(undos, pause(indexer))
		}
	}
	var last *save
	for index := range 100 {
		selected := s.random.IntN(len(agents))
		last = agents[selected].saveDurably("during the backlog", failoverTimeout)
		if s.runUntil(s.now + 20*time.Millisecond); index%20 == 19 && len(agents) > 1 {
			released := agents[selected]
			released.client.execute(func() { released.log.Release(released.client.getClock()) })
			agents = slices.Delete(agents, selected, selected+1)
		}
	}
	for _, undo := range undos {
		undo()
	}
	first.waitUntil("a checkpoint of the backlog", checkpointTimeout, func() bool { return s.checkpoints.coversPosition(last.position) })
	if s.pathCounts[partialPath] == 0 {
		s.fail("the backlog needed no partial checkpoint")
	}
}
