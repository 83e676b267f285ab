package faults

import (
	"errors"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/bench/loadgen"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/faulttest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// Log servers relay appends only from about 900 saves a second, which the other tests' loads do not reach.
const relayedRate = 1200

var relayedCountPattern = regexp.MustCompile(`(?m)^cutlog_logserver_relayed_records_total .*`)

// waitUntilRelaying returns once server relays a further record. It skips the test on a machine that cannot carry the load.
func waitUntilRelaying(t *testing.T, bed *faulttest.TestBed, load *faulttest.Load, server *testcluster.Node) {
	fetchCount := func() string {
		metrics, err := faulttest.FetchRoute(t, bed.Cluster, server, "/metrics")
		require.NoError(t, err)
		return relayedCountPattern.FindString(metrics)
	}
	initialCount, startTime, initialOutcomeCount := fetchCount(), time.Now(), load.GetCounts().GetOutcomeCount()
	testcluster.WaitUntil(t, func() error {
		if fetchCount() != initialCount {
			return nil
		}
		seconds := time.Since(startTime).Seconds()
		if rate := float64(load.GetCounts().GetOutcomeCount()-initialOutcomeCount) / seconds; seconds > 10 && rate < 0.95*relayedRate {
			load.Stop()
			load.Close()
			t.Skipf("the machine carries %.0f saves a second, expected %d", rate, relayedRate)
		}
		return errors.New(server.Name + " has relayed no further record")
	})
}

// The test is not parallel, because it needs the processors.
func TestNoSaveDependsOnItsRelay(t *testing.T) {
	bed := faulttest.NewTestBed(t, testcluster.Start(t))
	load := bed.StartLoad(func(config *loadgen.Config) {
		config.AgentCount, config.Rate, config.Connections, config.MaxAgentBacklog = 100, relayedRate, loadgen.ConnectionsPerAgent, 2
		config.FileCount, config.FilesPerChange = 3000, 1
	})
	for index, fault := range []fault{pauseFault, slowFlushFault, killFault} {
		server := bed.ListNodes(cluster.LogServer)[index]
		waitUntilRelaying(t, bed, load, server)
		fault.inject(server)
		load.WaitForOutcomes()
		load.WaitForOutcomes()
		fault.undo(server)
		bed.WaitUntilHealthy()
	}
	load.Finish()
	bed.Verify()
}
