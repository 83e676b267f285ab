package outages

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/bench/loadgen"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/faulttest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestWholeClusterIsKilled(t *testing.T) {
	bed := faulttest.StartTestBed(t, "--flush-latency", "4ms")
	goLoad, httpLoad, dyingLoad := bed.StartLoad(), bed.StartLoad(faulttest.UseHTTP), bed.StartLoad(faulttest.SkipDraining)
	bed.KillAll()
	dyingLoad.Crash()
	bed.Resume()
	goLoad.WaitForOutcomes()
	bed.KillAll()
	bed.Resume()
	goLoad.Finish()
	httpLoad.Finish()
	bed.Verify()
}

func TestSavesAreAcknowledgedWithoutSequencersAndOutliveTheirAgents(t *testing.T) {
	bed := faulttest.StartTestBed(t)
	load := bed.StartLoad(faulttest.SkipDraining)
	bed.ApplyToRoles((*testcluster.Node).Kill, cluster.Sequencer)
	load.WaitForAcks()
	report := load.Crash()
	require.GreaterOrEqual(t, report.Acknowledged-report.GetOutcomeCount(), uint64(faulttest.ProgressSaveCount))
	// The headers that these roles hold are soft state, so losing them must not matter.
	bed.ApplyToRoles((*testcluster.Node).Kill, cluster.Aggregator, cluster.Indexer)
	bed.ApplyToRoles((*testcluster.Node).Start, cluster.Aggregator, cluster.Indexer, cluster.Sequencer)
	bed.Verify()
}

func TestAgentsLeaveShardThatIsDown(t *testing.T) {
	bed := faulttest.StartTestBed(t, "--log-servers", "6")
	load := bed.StartLoad()
	shard := bed.ListNodes(cluster.LogServer)[:cluster.ReplicaCount]
	for _, node := range shard {
		node.Kill()
	}
	load.WaitForOutcomes()
	bed.StartLoad(faulttest.SkipContentReads).Finish()
	// An agent's outcomes may wait for its last saves on the dead shard; its acknowledgements may not.
	load.StopOffering()
	testcluster.WaitUntil(t, func() error {
		if counts := load.GetCounts(); counts.Acknowledged != counts.Offered {
			return fmt.Errorf("counts are %+v, expected an acknowledgement for each offer", counts)
		}
		return nil
	})
	for _, node := range shard {
		node.Start()
	}
	report := load.Stop()
	load.Close()
	require.Equal(t, report.Offered, report.GetOutcomeCount(), report.Format())
	bed.Verify()
}

func TestOverloadIsRefusedAndClears(t *testing.T) {
	bed := faulttest.StartTestBed(t)
	load := bed.StartLoad(func(config *loadgen.Config) {
		config.AgentCount, config.Rate, config.FileSize, config.FilesPerChange = 1, 4000, 64, 1
		// The generator's own queue would grow without a bound on a machine that is too busy to generate this rate.
		config.MaxAgentBacklog = 4000
	})
	bed.ApplyToRoles(func(node *testcluster.Node) { node.SetFlushLatency(3 * time.Second) }, cluster.LogServer)
	load.WaitForCount("refusals", func(counts loadgen.SaveCounts) uint64 { return counts.Refused }, faulttest.ProgressSaveCount)
	bed.ApplyToRoles(func(node *testcluster.Node) { node.SetFlushLatency(0) }, cluster.LogServer)
	load.WaitForOutcomes()
	report := load.Stop()
	load.Close()
	require.Zero(t, report.Unanswered, report.Format())
	require.Equal(t, map[apierror.Code]uint64{apierror.Overloaded: report.Refused}, report.ErrorCounts)
	bed.StartLoad().Finish()
	bed.Verify()
}
