package sim

import (
	"strconv"
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
)

var zoneCheckpointMutations = []mutation{
	{"archive: a job goes to a node that is down", sequencerDirectory + "checkpoints/jobs.go",
		"return a.Peers.IsResponsive(id) && (", "return true || ("},
	{"archive: a job stays on a silent node", sequencerDirectory + "checkpoints/jobs.go",
		"due.unansweredCount >= maxUnansweredCount", "false"},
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
