package sim

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

var zoneCheckpointMutations = []mutation{
	{"archive: a job goes to a node that is down", sequencerDirectory + "checkpoints/jobs.go",
		"return a.Peers.IsResponsive(id) && (", "return true || ("},
	{"archive: a job stays on a silent node", sequencerDirectory + "checkpoints/jobs.go",
		"due.unansweredCount >= maxUnansweredCount", "false"},
	{"archive: a second head is not awaited", sequencerDirectory + "checkpoints/heads.go", "!a.isConfirmationExpected(source)", "true"},
	{"archive: a second head is awaited without a deadline", sequencerDirectory + "checkpoints/heads.go",
		"a.Now < a.attempt.confirmationDeadline", "true"},
}

func TestCheckpointsAdvanceDuringAndAfterTheLossOfAZone(t *testing.T) {
	// A job leaves a silent node after 3 s, and a stalled one after 20 s.
	const checkpointInterval, usualTimeout, detectionTimeout = 500 * time.Millisecond, 2500 * time.Millisecond, 10 * time.Second
	counts := clusterfile.Counts{LogServers: 3, Sequencers: 3, Resolvers: 3, Indexers: 12, Gateways: 3, Zones: 3}
	configure := func(drawn *scenario) {
		drawn.archive = archiveScenario{url: "s3://simulation", maxLatency: 20 * time.Millisecond}
		drawn.limits.sequencer.CheckpointInterval = checkpointInterval
	}
	for zoneNumber := 1; zoneNumber <= counts.Zones; zoneNumber++ {
		for _, isDuringUpload := range []bool{false, true} {
			runWithScenario(t, counts, configure, func(s *simulation) {
				s.injectSegmentFault(func(s *simulation, agent scriptedAgent) {
					zone := strconv.Itoa(zoneNumber)
					requireCheckpoint := func(condition string, timeout time.Duration, submitted *save) {
						agent.waitUntil("a checkpoint "+condition+" zone "+zone, timeout,
							func() bool { return s.checkpoints.coversPosition(submitted.position) })
					}
					first := agent.submitSave()
					requireCheckpoint("with", usualTimeout, first)
					if isDuringUpload {
						first = agent.submitSave()
						for attemptCount := len(s.checkpoints.headSources); len(s.checkpoints.headSources) == attemptCount && s.failure == nil; {
							s.runUntil(s.now + time.Millisecond)
						}
					}
					s.network.zoneBlockCounts[zone]++
					detectionTime := s.now + detectionTimeout
					requireCheckpoint("at the loss of", detectionTimeout, first)
					s.runUntil(detectionTime)
					for range 5 {
						requireCheckpoint("without", usualTimeout, agent.submitSave())
					}
					s.network.zoneBlockCounts[zone]--
					for range 5 {
						requireCheckpoint("after the return of", usualTimeout, agent.submitSave())
					}
				})
			})
		}
	}
}

func TestCheckpointsAdvanceAfterATimeoutForTheSecondResolver(t *testing.T) {
	const jobTimeout = 3 * time.Second
	counts := clusterfile.Counts{LogServers: 3, Sequencers: 3, Resolvers: 2, Indexers: 2, Gateways: 1}
	configure := func(drawn *scenario) {
		drawn.archive = archiveScenario{url: "s3://simulation", maxLatency: 20 * time.Millisecond}
		drawn.limits.sequencer.CheckpointInterval, drawn.limits.sequencer.JobTimeout = 100*time.Millisecond, jobTimeout
	}
	runWithScenario(t, counts, configure, func(s *simulation) {
		s.injectSegmentFault(func(s *simulation, agent scriptedAgent) {
			// This resolver still sends heartbeats, but gets no record.
			resolvers := s.listNodes(cluster.Resolver)
			sources := slices.Concat(s.listNodes(cluster.LogServer), s.listNodes(cluster.Aggregator), resolvers[:1])
			defer s.blockRoutes(resolvers[1:], sources, true)()
			submitted, startTime := agent.submitSave(), s.now
			agent.waitUntil("a checkpoint", 4*jobTimeout, func() bool { return s.checkpoints.coversPosition(submitted.position) })
			if s.now-startTime < jobTimeout*9/10 {
				s.fail("a checkpoint took one resolver's head after %v, expected at least %v", s.now-startTime, jobTimeout)
			}
		})
	})
}
