//go:build !race

package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const relayAgentCount, relaySaveRate = 120, 1500

// appendTraffic describes one period of load on a shard.
type appendTraffic struct {
	// clientShare and batchShare are the log servers' messages for a save: with clients, and with each other.
	clientShare, batchShare float64
	// relayShares has the fraction of the saves that each log server relayed.
	relayShares map[protocol.Address]float64
	pulledCount int
	p99, max    time.Duration
}

func (r *overloadRun) measureAppendTraffic(rate float64, duration time.Duration) appendTraffic {
	traffic, share := appendTraffic{relayShares: map[protocol.Address]float64{}}, 1/(rate*duration.Seconds())
	r.network.recordMessage = func(sent sentMessage) {
		switch message, _ := protocol.DecodeMessage(sent.encoded); message := message.(type) {
		case *protocol.Append:
			if traffic.clientShare += share; message.IsRelayed {
				traffic.relayShares[sent.to] += share
			}
		case *protocol.Acknowledge, *protocol.QueryAppend, *protocol.AppendStatus:
			traffic.clientShare += share
		case *protocol.RelayBatch:
			traffic.batchShare += share
		case *protocol.PulledRecords:
			for _, run := range message.Runs {
				traffic.pulledCount += len(run.Records)
			}
		}
	}
	r.offerLoad(rate, duration)
	r.network.recordMessage, traffic.max = nil, r.getMaxLatency()
	if slices.Sort(r.latencies); len(r.latencies) > 0 {
		traffic.p99 = r.latencies[len(r.latencies)*99/100]
	}
	return traffic
}

// runRelayScenario calls check on one shard with a load that is relayed. healthy is the traffic of its last second.
func runRelayScenario(t *testing.T, check func(run *overloadRun, servers []*process, healthy appendTraffic)) {
	t.Parallel()
	_, err := runSeed(*firstSeed, nil, func(s *simulation) {
		run := &overloadRun{simulation: s, agents: map[string]*loadAgent{}, agentCount: relayAgentCount}
		s.scenario, s.isHealed = drawOverloadScenario(s), true
		s.scenario.counts = clusterfile.Counts{LogServers: cluster.ReplicaCount, Sequencers: 3, Gateways: 1, Resolvers: 2, Indexers: 2}
		s.scenario.minFlushLatency, s.scenario.maxFlushLatency = 4*time.Millisecond, 6*time.Millisecond
		s.scenario.hasEqualClocks, s.scenario.paddingBytes = true, 0
		s.scenario.limits.logServer.ReportBytes, s.scenario.limits.feedMessageBytes, s.scenario.limits.recentFeedBytes = 0, 0, 0
		require.NoError(t, s.createCluster())
		s.waitUntil("the start", failoverTimeout, s.checkProblems, s.checkNodes)
		run.startAgents()
		run.attachProcessors()
		run.term = run.getHighestTerm()
		run.offerLoad(relaySaveRate, 1500*time.Millisecond)
		check(run, s.listNodes(cluster.LogServer), run.measureAppendTraffic(relaySaveRate, time.Second))
		s.waitUntil("every outcome", failoverTimeout, s.checkSaves)
	})
	require.NoError(t, err)
}

func (r *overloadRun) requireEvenRelaying(traffic appendTraffic, servers []*process) {
	for _, server := range servers {
		if traffic.relayShares[server.address] < 0.2 || traffic.clientShare > 2.1 || traffic.batchShare > 1 {
			r.fail("expected two messages with the client for a save, less than one batch, and even shares: %+v", traffic)
		}
	}
}

func TestAppendRelayIsUsedOnlyUnderLoad(t *testing.T) {
	runRelayScenario(t, func(run *overloadRun, servers []*process, healthy appendTraffic) {
		run.requireEvenRelaying(healthy, servers)
		run.offerLoad(relaySaveRate/5, 3*time.Second)
		if light := run.measureAppendTraffic(relaySaveRate/5, time.Second); light.batchShare > 0.1 {
			run.fail("a light load is relayed: %+v", light)
		}
	})
}

func TestAppendRelayThatPausesDelaysItsWritersBriefly(t *testing.T) {
	runRelayScenario(t, func(run *overloadRun, servers []*process, healthy appendTraffic) {
		paused := servers[0].processor
		paused.addTask(mainQueue, func() { paused.busyUntil += pauseDuration })
		traffic := run.measureAppendTraffic(relaySaveRate, pauseDuration+time.Second)
		if traffic.max > healthy.max+120*time.Millisecond || traffic.clientShare > 2.5 {
			run.fail("the traffic is %+v with a pause, and %+v without", traffic, healthy)
		}
		run.offerLoad(relaySaveRate, time.Second)
		run.requireEvenRelaying(run.measureAppendTraffic(relaySaveRate, time.Second), servers)
	})
}

func TestAppendRelayIsBypassedWhileReplicasAreCutOffFromEachOther(t *testing.T) {
	runRelayScenario(t, func(run *overloadRun, servers []*process, _ appendTraffic) {
		undo := run.blockRoutes(servers, servers, false)
		run.offerLoad(relaySaveRate, 2*time.Second)
		traffic := run.measureAppendTraffic(relaySaveRate, 4*time.Second)
		if share := traffic.relayShares[servers[0].address]; share > 0.1 {
			run.fail("%s is still sent %.2f of the saves to relay", servers[0].name, share)
		}
		undo()
	})
}

func TestAppendRelayThatIsSlowLosesWriters(t *testing.T) {
	runRelayScenario(t, func(run *overloadRun, servers []*process, healthy appendTraffic) {
		// The server can serve half of its writers. Its delay rises so gradually that no timeout expires.
		slow := servers[0]
		slow.processor.times = serviceTimes{clientMessages: 1 / (relaySaveRate * healthy.relayShares[slow.address])}
		run.offerLoad(relaySaveRate, 3*time.Second)
		for range 3 {
			traffic := run.measureAppendTraffic(relaySaveRate, time.Second)
			if traffic.p99 > healthy.p99+100*time.Millisecond || traffic.clientShare > 2.3 {
				run.fail("the traffic is %+v with a slow relay, and %+v without", traffic, healthy)
			}
		}
	})
}

func TestAppendRelayBacklogIsNotAlsoPulled(t *testing.T) {
	runRelayScenario(t, func(run *overloadRun, servers []*process, _ appendTraffic) {
		slow := servers[0].processor
		slow.usage = usage{}
		run.offerLoad(relaySaveRate, time.Second)
		slow.times = serviceTimes{bytes: 0.7 / slow.usage.bytes} // it is 70% busy
		slow.addTask(mainQueue, func() { slow.busyUntil += pauseDuration })
		traffic := run.measureAppendTraffic(relaySaveRate, 2*pauseDuration)
		if limit := int(relaySaveRate * pauseDuration.Seconds() / 50); traffic.pulledCount > limit {
			run.fail("%d records were pulled after a pause, expected at most %d", traffic.pulledCount, limit)
		}
	})
}

func TestAppendRelayUnderOverload(t *testing.T) {
	runCapacitySeeds(t, max(*overloadSeedCount/5, 1), func(seed uint64, ledger io.Writer) (string, error) {
		selected := bottleneck{role: cluster.LogServer, isSingleNode: seed%2 == 0, isRelayed: true}
		return runWithBottleneck(seed, ledger, selected, (*overloadRun).checkOverloads)
	})
}
