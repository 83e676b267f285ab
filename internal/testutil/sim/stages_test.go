//go:build !race

package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
)

var (
	stageShardCount  = flag.Int("stage-shards", 3, "the shards of TestStageWaits; 9 have 100 servers, and 17 have 200")
	stageRate        = flag.Int("stage-rate", 1200, "the saves a second for each shard of TestStageWaits")
	stageAddedDelay  = flag.Duration("stage-delay", 0, "lengthens each hop of TestStageWaits")
	stageStolenShare = flag.Float64("stage-stolen", 0, "the mean share of the time for which a node of TestStageWaits is descheduled")
	stageSkew        = flag.Bool("stage-skew", false, "gives the nodes of TestStageWaits different clocks")
)

// stealTime deschedules p for share of the time, in periods with an exponential distribution.
func (s *simulation) stealTime(p *process, share float64) {
	const meanStall = 2 * time.Millisecond
	s.schedule(time.Duration(s.random.ExpFloat64()*float64(meanStall)/share), func() {
		p.processor.addTask(mainQueue, func() { p.processor.busyUntil += time.Duration(s.random.ExpFloat64() * float64(meanStall)) })
		s.stealTime(p, share)
	})
}

// The stages are the first sends of a record's messages. durableStage is the second replica's report.
const (
	appendStage = iota
	durableStage
	mergeStage
	requestStage
	cutStage
	outcomeStage
	stageCount
)

type recordKey struct {
	segment  protocol.SegmentID
	sequence uint64
}

type recordTimes struct {
	sentAt        [stageCount]time.Duration
	firstReporter protocol.Address
}

// stageRecorder follows the records whose append it has seen.
type stageRecorder struct {
	records       map[recordKey]*recordTimes
	messageCounts map[string]int
	firstCut      uint64
	lastCut       uint64
	// reportCounts counts the log servers' reports by their millisecond within a batch interval.
	reportCounts [round.MaxBatchInterval / time.Millisecond]int
}

// markStage sets the time of stage for the records of segment through last, which from has sent.
func (r *stageRecorder) markStage(stage int, sent sentMessage, segment protocol.SegmentID, last uint64) {
	for key := (recordKey{segment, last}); r.records[key] != nil && r.records[key].sentAt[stage] == 0; key.sequence-- {
		times := r.records[key]
		if stage == durableStage && (times.firstReporter == 0 || times.firstReporter == sent.from) {
			times.firstReporter = sent.from
		} else {
			times.sentAt[stage] = sent.time
		}
	}
}

func (r *stageRecorder) addMessage(sent sentMessage) {
	message, _ := protocol.DecodeMessage(sent.encoded) // the receiver fails the run otherwise
	r.messageCounts[fmt.Sprintf("%T", message)]++
	switch message := message.(type) {
	case *protocol.Append:
		if key := (recordKey{message.Segment, message.Record.Sequence}); r.records[key] == nil {
			r.records[key] = &recordTimes{sentAt: [stageCount]time.Duration{sent.time}}
		}
	case *protocol.ReportTails:
		r.reportCounts[sent.time%round.MaxBatchInterval/time.Millisecond]++
		for _, report := range message.Segments {
			r.markStage(durableStage, sent, report.Segment, report.Tail)
		}
	case *protocol.ReportDurable:
		for _, report := range message.Segments {
			r.markStage(mergeStage, sent, report.Segment, report.Durable)
		}
	case *protocol.RequestCut:
		for _, tail := range message.Tails {
			r.markStage(requestStage, sent, tail.Segment, tail.Tail)
		}
	case *protocol.Cuts:
		for _, cut := range message.Cuts {
			if r.lastCut = max(r.lastCut, cut.Number); r.firstCut == 0 {
				r.firstCut = cut.Number
			}
			for _, entry := range cut.Entries {
				r.markStage(cutStage, sent, entry.Segment, entry.First+entry.Count-1)
			}
		}
	case *protocol.Outcomes:
		for _, outcome := range message.Outcomes {
			r.markStage(outcomeStage, sent, outcome.Segment, outcome.Sequence)
		}
	}
}

// computeMeanWaits returns, for each stage, the time since the previous one.
func (r *stageRecorder) computeMeanWaits() (waits [stageCount]time.Duration) {
	count := 0
	for _, times := range r.records {
		if !slices.Contains(times.sentAt[:], 0) {
			count++
			for stage := durableStage; stage < stageCount; stage++ {
				waits[stage] += times.sentAt[stage] - times.sentAt[stage-1]
			}
		}
	}
	for stage := range waits {
		waits[stage] = (waits[stage] / time.Duration(max(count, 1))).Round(100 * time.Microsecond)
	}
	return waits
}

// TestStageWaits runs a cluster with equal clocks, hops of 0.1 to 2 ms, flushes of 4 to 6 ms, and no processing time.
func TestStageWaits(t *testing.T) {
	const duration = time.Second
	shardCount, ratePerShard := *stageShardCount, *stageRate
	agentsPerShard := ratePerShard / 15
	_, err := runSeed(1, nil, func(s *simulation) {
		run := &overloadRun{simulation: s, agents: map[string]*loadAgent{}, agentCount: agentsPerShard * shardCount}
		s.scenario, s.isHealed = drawOverloadScenario(s), true
		s.scenario.counts = clusterfile.Counts{
			LogServers: cluster.ReplicaCount * shardCount, Sequencers: 3, Aggregators: max(shardCount/4, 2), Gateways: 1,
			Resolvers: 2 + shardCount/3, Indexers: shardCount * 10 / 3 * 2,
		}
		s.scenario.minFlushLatency, s.scenario.maxFlushLatency = 4*time.Millisecond, 6*time.Millisecond
		s.scenario.hasEqualClocks, s.scenario.paddingBytes = !*stageSkew, 0
		s.scenario.limits.logServer.ReportBytes, s.scenario.limits.feedMessageBytes, s.scenario.limits.recentFeedBytes = 0, 0, 0
		require.NoError(t, s.createCluster())
		s.waitUntil("the start", failoverTimeout, s.checkProblems, s.checkNodes)
		run.startAgents()
		run.attachProcessors()
		s.network.addedDelay = *stageAddedDelay
		for _, p := range s.nodes {
			if *stageStolenShare > 0 {
				s.stealTime(p, 2**stageStolenShare*s.random.Float64())
			}
		}
		run.term = run.getHighestTerm()
		run.offerLoad(float64(ratePerShard*shardCount), duration)

		recorder := stageRecorder{records: map[recordKey]*recordTimes{}, messageCounts: map[string]int{}}
		s.network.recordMessage = recorder.addMessage
		run.offerLoad(float64(ratePerShard*shardCount), duration)
		s.network.recordMessage = nil
		slices.Sort(run.latencies)
		waits, cutCount := recorder.computeMeanWaits(), recorder.lastCut-recorder.firstCut
		if len(run.latencies) > 0 {
			t.Logf("p50 %v, p99 %v; durable, merge, request, cut, outcome: %v; %d cuts; %v",
				run.latencies[len(run.latencies)/2], run.latencies[len(run.latencies)*99/100], waits[1:], cutCount, recorder.messageCounts)
		}
		if limit := uint64(duration / round.MaxBatchInterval * 11 / 10); cutCount > limit {
			s.fail("%d cuts in %v, expected at most %d", cutCount, duration, limit)
		}
		// Aligned flushes end 4 to 6 ms into the interval.
		alignedCount, reportCount := recorder.reportCounts[4]+recorder.reportCounts[5], recorder.messageCounts["*protocol.ReportTails"]
		if alignedCount < reportCount*9/10 {
			s.fail("the reports in each millisecond of a batch interval are %v, expected 90%% from 4 to 6 ms", recorder.reportCounts)
		}
		// The five hops and the flush among them take about 8 ms.
		if ordering := waits[mergeStage] + waits[requestStage] + waits[cutStage]; ordering > 11*time.Millisecond {
			s.fail("a durable record waits %v for its cut", ordering)
		}
		run.offerLoad(1, time.Second)
		s.waitUntil("every outcome", time.Second, s.checkSaves)
	})
	require.NoError(t, err)
}
