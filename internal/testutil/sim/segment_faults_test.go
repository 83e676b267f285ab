package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func runSegmentFault(t *testing.T, inject segmentFault) {
	runOnIdleCluster(t, func(s *simulation) { s.injectSegmentFault(inject) })
}

// runOnIdleCluster runs script on an idle cluster with one shard, and the production limits.
func runOnIdleCluster(t *testing.T, script func(*simulation)) {
	runWithNodeCounts(t, clusterfile.Counts{LogServers: 3, Sequencers: 3, Indexers: 2, Gateways: 1}, script)
}

func runWithNodeCounts(t *testing.T, counts clusterfile.Counts, script func(*simulation)) {
	runWithScenario(t, counts, func(*scenario) {}, script)
}

func runWithScenario(t *testing.T, counts clusterfile.Counts, configure func(*scenario), script func(*simulation)) {
	_, err := runSeed(1, nil, func(s *simulation) {
		s.scenario = newScriptedScenario(counts)
		configure(&s.scenario)
		require.NoError(t, s.createCluster())
		s.isHealed = true
		script(s)
	})
	require.NoError(t, err)
}

func newScriptedScenario(counts clusterfile.Counts) scenario {
	return scenario{
		counts: counts, paths: collidingPaths, maxFlushLatency: time.Millisecond,
		limits: limits{
			queuedWriteCount: 256, lookupReceiptCount: protocol.MaxReceiptsPerCursor,
			recentFeedBytes: 128 << 20, blockBytes: 48 << 10, callTimeout: 5 * time.Second,
		},
	}
}

// The seeds omit this sequence, because it needs more saves than a replica keeps hashes of.
func TestDamageAtTheCutLosesNoUncutRecord(t *testing.T) {
	runSegmentFault(t, func(s *simulation, agent scriptedAgent) {
		replicas := agent.listReplicas()
		damaged, lagging, holder := replicas[0], replicas[1], replicas[2]
		revealCut := s.blockRoutes(s.listNodes(cluster.Sequencer), []*process{damaged}, false)
		cut := agent.submitSave()
		agent.waitForOutcome(cut)
		defer s.blockReports(replicas...)()
		reconnect := isolateProcess(lagging)
		for range 2 {
			for range protocol.MaxWindowHashes / 2 {
				agent.submitSave()
			}
			agent.saveDurably("by two replicas", failoverTimeout)
		}
		for _, sequence := range []uint64{cut.sequence, cut.sequence + 1} {
			damaged.hasLostDisk = damaged.storage.(logStorage).Damage(cut.segment, sequence)
		}
		defer crashProcesses(holder)()
		agent.client.crash()
		revealCut()
		s.runUntil(s.now + time.Second)
		reconnect()
		s.startScriptedAgent(cut.agent)
		s.runUntil(s.now + 3*time.Second)
	})
}

// `node remove --accept-data-loss` needs --assume-stopped, because no protocol can prevent this.
func TestSaveOnRemovedLogServersThatStillRunGetsNoPosition(t *testing.T) {
	var submitted *save
	runSegmentFault(t, func(s *simulation, agent scriptedAgent) { submitted = s.saveOnRemovedReplicas(agent) })
	require.NotZero(t, submitted.segment, "the servers acknowledge the save")
	require.Zero(t, submitted.position)
}
