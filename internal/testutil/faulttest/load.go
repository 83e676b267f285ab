// Package faulttest runs loads on real clusters. It records what their clients send and get back, and verifies those records.
package faulttest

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

// ProgressSaveCount is the number of saves that show progress: several for each agent.
const ProgressSaveCount = 200

// TestBed is a cluster and the records of every load that has run on it.
type TestBed struct {
	*testcluster.Cluster
	T               testing.TB
	RecordDirectory string
}

func StartTestBed(t testing.TB, arguments ...string) *TestBed {
	if test, isTest := t.(*testing.T); isTest {
		test.Parallel()
	}
	return NewTestBed(t, testcluster.Start(t, arguments...))
}

func NewTestBed(t testing.TB, cluster *testcluster.Cluster) *TestBed {
	return &TestBed{cluster, t, t.TempDir()}
}

// Load is a running loadgen.Benchmark.
type Load struct {
	*loadgen.Benchmark
	t            testing.TB
	StopOffering context.CancelFunc
	waitForEnd   func() (*loadgen.Report, error)
}

// LoadOption adjusts the default load.
type LoadOption func(*loadgen.Config)

func UseHTTP(config *loadgen.Config)      { config.Interface = loadgen.InterfaceHTTP }
func SkipDraining(config *loadgen.Config) { config.DrainTimeout = 0 }

// SkipContentReads is for a load that must end while some content is unreachable.
func SkipContentReads(config *loadgen.Config) { config.PointReadRate = 0 }

// StartLoad starts a light load with every kind of operation and many
// conflicts, and returns once it makes progress.
func (b *TestBed) StartLoad(options ...LoadOption) *Load {
	b.T.Helper()
	config := loadgen.NewConfig()
	config.Client, config.OutputDirectory = b.GetConfig(), b.RecordDirectory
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
	started := StartBenchmark(b.T, config)
	started.WaitForOutcomes()
	return started
}

func StartBenchmark(t testing.TB, config loadgen.Config) *Load {
	t.Helper()
	benchmark, err := loadgen.Prepare(testcluster.NewContext(t), config)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	started := &Load{benchmark, t, cancel, sync.OnceValues(func() (*loadgen.Report, error) { return benchmark.Run(ctx) })}
	go func() { _, _ = started.waitForEnd() }() // stop gets the same result
	return started
}

func (l *Load) WaitForCount(name string, getCount func(loadgen.SaveCounts) uint64, expected uint64) {
	l.t.Helper()
	testcluster.WaitUntil(l.t, func() error {
		if counts := l.GetCounts(); getCount(counts) < expected {
			return fmt.Errorf("counts are %+v, expected %d %s", counts, expected, name)
		}
		return nil
	})
}

// WaitForOutcomes returns once saves that were offered after the call have outcomes.
func (l *Load) WaitForOutcomes() {
	l.t.Helper()
	counts := l.GetCounts()
	l.WaitForCount("outcomes", loadgen.SaveCounts.GetOutcomeCount, counts.Offered-counts.Refused+ProgressSaveCount)
}

// WaitForAcks returns once saves that were offered after the call are acknowledged.
func (l *Load) WaitForAcks() {
	l.t.Helper()
	l.WaitForCount("acknowledgements", func(counts loadgen.SaveCounts) uint64 {
		return counts.Acknowledged
	}, l.GetCounts().Offered+ProgressSaveCount)
}

// WaitForOffers keeps a fault in force while saves arrive, without expecting responses.
func (l *Load) WaitForOffers() {
	l.t.Helper()
	l.WaitForCount("offers", func(counts loadgen.SaveCounts) uint64 { return counts.Offered }, l.GetCounts().Offered+3*ProgressSaveCount)
}

// Stop ends the load and returns its report.
func (l *Load) Stop() *loadgen.Report {
	l.t.Helper()
	l.StopOffering()
	report, err := l.waitForEnd()
	require.NoError(l.t, err)
	return report
}

// Finish requires that the load still makes progress, and that every one of its saves got an outcome.
func (l *Load) Finish() {
	l.t.Helper()
	l.WaitForOutcomes()
	report := l.Stop()
	l.Close()
	require.Equal(l.t, report.Offered, report.GetOutcomeCount(), report.Format())
}

// Crash ends a load that has SkipDraining. While the sequencers are down, its
// agents cannot release their logs, so they leave what a dead process would.
func (l *Load) Crash() *loadgen.Report {
	l.t.Helper()
	report := l.Stop()
	l.Close()
	return report
}

// Verify checks the history against every load so far. They must all have ended.
func (b *TestBed) Verify() *checker.Result {
	b.T.Helper()
	paths, err := loadgen.FindOutputFiles([]string{b.RecordDirectory}, loadgen.RecordExtension)
	require.NoError(b.T, err)
	options := checker.NewOptions(paths...)
	options.SampleCount, options.PublishTimeout = 100, testcluster.Timeout/2
	result, err := checker.Verify(testcluster.NewContext(b.T), checker.ClientSource{Client: b.DialUncached()}, options)
	require.NoError(b.T, err)
	require.True(b.T, result.Verified, result)
	return result
}

// DialUncached returns a client whose every read reaches the servers.
func (b *TestBed) DialUncached() *client.Client {
	config := b.GetConfig()
	config.DisableCache = true
	connected, err := client.Dial(testcluster.NewContext(b.T), config)
	require.NoError(b.T, err)
	b.T.Cleanup(func() { connected.Close() })
	return connected
}

// ApplyToRoles calls action on every node of the given roles.
func (b *TestBed) ApplyToRoles(action func(*testcluster.Node), roles ...cluster.Role) {
	for _, role := range roles {
		for _, node := range b.ListNodes(role) {
			action(node)
		}
	}
}

// ListFollowers returns the sequencers other than leader.
func (b *TestBed) ListFollowers(leader *testcluster.Node) (followers []*testcluster.Node) {
	for _, node := range b.ListNodes(cluster.Sequencer) {
		if node != leader {
			followers = append(followers, node)
		}
	}
	return followers
}
