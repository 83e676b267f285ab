package faults

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/bench/loadgen"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// Each load ends while the node is still out, so no save can have waited for its return.
func TestNoSaveDependsOnOneNode(t *testing.T) {
	t.Parallel()
	for _, target := range targets {
		t.Run(target.name, func(t *testing.T) {
			bed := startTestBed(t, "--gateways", "2")
			load := bed.startLoad(target.configureLoad)
			for _, fault := range target.listFaults() {
				node := target.selectNode(bed)
				t.Logf("%s %s", fault.name, node.Name)
				fault.inject(node)
				load.finish()
				load = bed.startLoad(target.configureLoad)
				fault.undo(node)
				load.waitForOutcomes()
				bed.WaitUntilHealthy()
			}
			load.finish()
			bed.verify()
		})
	}
}

func TestPausedNodeResumesUnderTheSameLoad(t *testing.T) {
	bed := startTestBed(t, "--gateways", "2", "--tls")
	goLoad, httpLoad := bed.startLoad(), bed.startLoad(useHTTP)
	for _, target := range targets {
		node := target.selectNode(bed)
		node.Pause()
		goLoad.waitForOutcomes()
		httpLoad.waitForOutcomes()
		node.Resume()
		bed.WaitUntilHealthy()
	}
	goLoad.finish()
	httpLoad.finish()
	bed.verify()
}

func TestWholeClusterIsKilled(t *testing.T) {
	bed := startTestBed(t, "--flush-latency", "4ms")
	goLoad, httpLoad, dyingLoad := bed.startLoad(), bed.startLoad(useHTTP), bed.startLoad(skipDraining)
	bed.KillAll()
	dyingLoad.crash()
	bed.Resume()
	goLoad.waitForOutcomes()
	bed.KillAll()
	bed.Resume()
	goLoad.finish()
	httpLoad.finish()
	bed.verify()
}

func TestSavesAreAcknowledgedWithoutSequencersAndOutliveTheirAgents(t *testing.T) {
	bed := startTestBed(t)
	load := bed.startLoad(skipDraining)
	bed.applyToRoles((*testcluster.Node).Kill, cluster.Sequencer)
	load.waitForAcks()
	report := load.crash()
	require.GreaterOrEqual(t, report.Acknowledged-report.GetOutcomeCount(), uint64(progressSaveCount))
	// The headers that these roles hold are soft state, so losing them must not matter.
	bed.applyToRoles((*testcluster.Node).Kill, cluster.Aggregator, cluster.Indexer)
	bed.applyToRoles((*testcluster.Node).Start, cluster.Aggregator, cluster.Indexer, cluster.Sequencer)
	bed.verify()
}

func TestAgentsLeaveShardThatIsDown(t *testing.T) {
	bed := startTestBed(t, "--log-servers", "6")
	load := bed.startLoad()
	shard := bed.ListNodes(cluster.LogServer)[:cluster.ReplicaCount]
	for _, node := range shard {
		node.Kill()
	}
	load.waitForOutcomes()
	bed.startLoad(skipContentReads).finish()
	// An agent's outcomes may wait for its last saves on the dead shard; its acknowledgements may not.
	load.stopOffering()
	testcluster.WaitUntil(t, func() error {
		if counts := load.GetCounts(); counts.Acknowledged != counts.Offered {
			return fmt.Errorf("counts are %+v, expected an acknowledgement for each offer", counts)
		}
		return nil
	})
	for _, node := range shard {
		node.Start()
	}
	report := load.stop()
	load.Close()
	require.Equal(t, report.Offered, report.GetOutcomeCount(), report.Format())
	bed.verify()
}

func TestOverloadIsRefusedAndClears(t *testing.T) {
	bed := startTestBed(t)
	load := bed.startLoad(func(config *loadgen.Config) {
		config.AgentCount, config.Rate, config.FileSize, config.FilesPerChange = 1, 4000, 64, 1
		// The generator's own queue would grow without a bound on a machine that is too busy to generate this rate.
		config.MaxAgentBacklog = 4000
	})
	bed.applyToRoles(func(node *testcluster.Node) { node.SetFlushLatency(3 * time.Second) }, cluster.LogServer)
	load.waitForCount("refusals", func(counts loadgen.SaveCounts) uint64 { return counts.Refused }, progressSaveCount)
	bed.applyToRoles(func(node *testcluster.Node) { node.SetFlushLatency(0) }, cluster.LogServer)
	load.waitForOutcomes()
	report := load.stop()
	load.Close()
	require.Zero(t, report.Unanswered, report.Format())
	require.Equal(t, map[apierror.Code]uint64{apierror.Overloaded: report.Refused}, report.ErrorCounts)
	bed.startLoad().finish()
	bed.verify()
}
