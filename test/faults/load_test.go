package faults

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/bench/checker"
	"github.com/civet-labs/cutlog/internal/bench/loadgen"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// progressSaveCount is the number of saves that show progress: several for each agent.
const progressSaveCount = 200

// testBed is a cluster and the records of every load that has run on it.
type testBed struct {
	*testcluster.Cluster
	t               testing.TB
	recordDirectory string
}

func startTestBed(t testing.TB, arguments ...string) *testBed {
	if test, isTest := t.(*testing.T); isTest {
		test.Parallel()
	}
	return &testBed{t: t, recordDirectory: t.TempDir(), Cluster: testcluster.Start(t, arguments...)}
}

// load is a running loadgen.Benchmark.
type load struct {
	*loadgen.Benchmark
	t            testing.TB
	stopOffering context.CancelFunc
	waitForEnd   func() (*loadgen.Report, error)
}

// loadOption adjusts the default load.
type loadOption func(*loadgen.Config)

func useHTTP(config *loadgen.Config)      { config.Interface = loadgen.InterfaceHTTP }
func skipDraining(config *loadgen.Config) { config.DrainTimeout = 0 }

// skipContentReads is for a load that must end while some content is unreachable.
func skipContentReads(config *loadgen.Config) { config.PointReadRate = 0 }

// startLoad starts a light load with every kind of operation and many
// conflicts, and returns once it makes progress.
func (b *testBed) startLoad(options ...loadOption) *load {
	b.t.Helper()
	config := loadgen.NewConfig()
	config.Client, config.OutputDirectory = b.GetConfig(), b.recordDirectory
	config.AgentCount, config.Rate, config.Duration, config.DrainTimeout = 30, 400, time.Hour, testcluster.Timeout
	config.FileCount, config.FileSize, config.FilesPerChange, config.PointReadRate = 300, 1024, 2, 40
	config.PipelineFraction, config.DeleteFraction, config.AssertFraction = 0.1, 0.05, 0.1
	for _, option := range options {
		option(&config)
	}
	if config.Interface == loadgen.InterfaceHTTP {
		// Such an agent sends one save at a time. Without a bound, waiting for its backlog would assert a latency.
		config.MaxAgentBacklog = 8
	}
	started := startBenchmark(b.t, config)
	started.waitForOutcomes()
	return started
}

func startBenchmark(t testing.TB, config loadgen.Config) *load {
	t.Helper()
	benchmark, err := loadgen.Prepare(testcluster.NewContext(t), config)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	started := &load{benchmark, t, cancel, sync.OnceValues(func() (*loadgen.Report, error) { return benchmark.Run(ctx) })}
	go func() { _, _ = started.waitForEnd() }() // stop gets the same result
	return started
}

func (l *load) waitForCount(name string, getCount func(loadgen.SaveCounts) uint64, expected uint64) {
	l.t.Helper()
	testcluster.WaitUntil(l.t, func() error {
		if counts := l.GetCounts(); getCount(counts) < expected {
			return fmt.Errorf("counts are %+v, expected %d %s", counts, expected, name)
		}
		return nil
	})
}

// waitForOutcomes returns once saves that were offered after the call have outcomes.
func (l *load) waitForOutcomes() {
	l.t.Helper()
	counts := l.GetCounts()
	l.waitForCount("outcomes", loadgen.SaveCounts.GetOutcomeCount, counts.Offered-counts.Refused+progressSaveCount)
}

// waitForAcks returns once saves that were offered after the call are acknowledged.
func (l *load) waitForAcks() {
	l.t.Helper()
	l.waitForCount("acknowledgements", func(counts loadgen.SaveCounts) uint64 {
		return counts.Acknowledged
	}, l.GetCounts().Offered+progressSaveCount)
}

// waitForOffers keeps a fault in force while saves arrive, without expecting responses.
func (l *load) waitForOffers() {
	l.t.Helper()
	l.waitForCount("offers", func(counts loadgen.SaveCounts) uint64 { return counts.Offered }, l.GetCounts().Offered+3*progressSaveCount)
}

// stop ends the load and returns its report.
func (l *load) stop() *loadgen.Report {
	l.t.Helper()
	l.stopOffering()
	report, err := l.waitForEnd()
	require.NoError(l.t, err)
	return report
}

// finish requires that the load still makes progress, and that every one of its saves got an outcome.
func (l *load) finish() {
	l.t.Helper()
	l.waitForOutcomes()
	report := l.stop()
	l.Close()
	require.Equal(l.t, report.Offered, report.GetOutcomeCount(), report.Format())
}

// crash ends a load that has skipDraining. While the sequencers are down, its
// agents cannot release their logs, so they leave what a dead process would.
func (l *load) crash() *loadgen.Report {
	l.t.Helper()
	report := l.stop()
	l.Close()
	return report
}

// verify checks the history against every load so far. They must all have ended.
func (b *testBed) verify() *checker.Result {
	b.t.Helper()
	paths, err := loadgen.FindOutputFiles([]string{b.recordDirectory}, loadgen.RecordExtension)
	require.NoError(b.t, err)
	options := checker.NewOptions(paths...)
	options.SampleCount, options.PublishTimeout = 100, testcluster.Timeout/2
	result, err := checker.Verify(testcluster.NewContext(b.t), checker.ClientSource{Client: b.dialUncached()}, options)
	require.NoError(b.t, err)
	require.True(b.t, result.Verified, result)
	return result
}

// dialUncached returns a client whose every read reaches the servers.
func (b *testBed) dialUncached() *client.Client {
	config := b.GetConfig()
	config.DisableCache = true
	connected, err := client.Dial(testcluster.NewContext(b.t), config)
	require.NoError(b.t, err)
	b.t.Cleanup(func() { connected.Close() })
	return connected
}

// applyToRoles calls action on every node of the given roles.
func (b *testBed) applyToRoles(action func(*testcluster.Node), roles ...cluster.Role) {
	for _, role := range roles {
		for _, node := range b.ListNodes(role) {
			action(node)
		}
	}
}

// listFollowers returns the sequencers other than leader.
func (b *testBed) listFollowers(leader *testcluster.Node) (followers []*testcluster.Node) {
	for _, node := range b.ListNodes(cluster.Sequencer) {
		if node != leader {
			followers = append(followers, node)
		}
	}
	return followers
}

// target selects the node that a fault hits.
type target struct {
	name       string
	selectNode func(*testBed) *testcluster.Node
}

func newRoleTarget(role cluster.Role) target {
	return target{string(role), func(bed *testBed) *testcluster.Node { return bed.ListNodes(role)[0] }}
}

var targets = []target{
	newRoleTarget(cluster.LogServer), newRoleTarget(cluster.Aggregator), newRoleTarget(cluster.Indexer),
	{"leader", func(bed *testBed) *testcluster.Node { return bed.WaitForLeader() }},
	{"follower", func(bed *testBed) *testcluster.Node { return bed.listFollowers(bed.WaitForLeader())[0] }},
	newRoleTarget(cluster.Gateway),
}

// fault is a reversible failure of one node.
type fault struct {
	name         string
	inject, undo func(*testcluster.Node)
}

var (
	pauseFault     = fault{"pause", (*testcluster.Node).Pause, (*testcluster.Node).Resume}
	killFault      = fault{"kill", (*testcluster.Node).Kill, (*testcluster.Node).Start}
	slowFlushFault = fault{
		"slow-flush",
		func(node *testcluster.Node) { node.SetFlushLatency(400 * time.Millisecond) },
		func(node *testcluster.Node) { node.SetFlushLatency(0) },
	}
)

func (t target) listFaults() []fault {
	if t.name == string(cluster.LogServer) || t.name == "leader" {
		return []fault{pauseFault, killFault, slowFlushFault}
	}
	return []fault{pauseFault, killFault}
}

// configureLoad selects the interface whose saves pass through the target.
func (t target) configureLoad(config *loadgen.Config) {
	if t.name == string(cluster.Gateway) {
		useHTTP(config)
	}
}
