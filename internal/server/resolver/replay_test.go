package resolver

import (
	"context"
	"runtime"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/cputime"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/node"
)

// replay is a resolver with a prepared trace. It has everything but sockets.
type replay struct {
	*instance
	trace         *campaignTrace
	rounds        []replayRound
	firstPosition uint64
	// fedPositions has the end of each stream's last message.
	fedPositions []atomic.Uint64
	fedBytes     atomic.Uint64
}

func prepareReplay(tb testing.TB, scale replayScale, changeCount int) *replay {
	trace, loaded := createTree(scale)
	r := &replay{trace: trace, firstPosition: trace.head.Position, fedPositions: make([]atomic.Uint64, scale.streamCount)}
	for trace.head.Position < r.firstPosition+uint64(changeCount) {
		r.rounds = append(r.rounds, trace.drawRound())
	}
	pprof.Do(context.Background(), pprof.Labels("phase", "replay"), func(context.Context) {
		r.instance = startInstance(tb, loaded, func(feed *protocol.Feed) {
			r.fedBytes.Add(uint64(feed.GetPayloadSize()))
			r.fedPositions[feed.Stream-1].Store(feed.Through.Position)
		})
	})
	r.renewStreams()
	go node.RunPeriodically(r.lifetime, 100*time.Millisecond, r.renewStreams)
	return r
}

func (r *replay) renewStreams() {
	for group := range r.trace.streamCount {
		slots := cluster.NewSlotRange(group*cluster.SlotCount/r.trace.groupCount, (group+1)*cluster.SlotCount/r.trace.groupCount)
		after := max(r.fedPositions[group].Load(), r.firstPosition)
		stream := protocol.FeedStream{ID: uint64(group + 1), After: after, Slots: slots, OutcomeSlots: slots}
		r.feed.handleWatch(cluster.NodeID(100+group), &protocol.WatchFeed{Streams: [protocol.LaneCount]protocol.FeedStream{stream}})
	}
}

// deliverRounds returns once every stream has the last position.
// Each aggregator and each of two sequencers has a goroutine, as a connection does.
func (r *replay) deliverRounds(tb testing.TB) {
	const cutsInFlight, sequencerCount = 4, 2
	var senders sync.WaitGroup
	reported := make([]sync.WaitGroup, len(r.rounds))
	for index := range reported {
		reported[index].Add(r.trace.aggregatorCount)
	}
	deliverMessage := func(from int, data []byte) {
		message, _ := protocol.DecodeMessage(data) // drawRound has encoded it
		r.HandleMessages(protocol.AddressOf(cluster.NodeID(from)), []protocol.Message{message})
	}
	for aggregator := range r.trace.aggregatorCount {
		senders.Go(func() {
			for index, round := range r.rounds {
				if index >= cutsInFlight {
					_ = r.feed.position.Wait(r.lifetime, r.rounds[index-cutsInFlight].lastPosition) // the caller reports a stop
				}
				deliverMessage(10+aggregator, round.reports[aggregator])
				reported[index].Done()
			}
		})
	}
	for sequencer := range sequencerCount {
		senders.Go(func() {
			for index, round := range r.rounds {
				reported[index].Wait()
				deliverMessage(1+sequencer, round.cuts)
			}
		})
	}
	senders.Wait()
	for index := range r.fedPositions {
		for r.fedPositions[index].Load() < r.trace.head.Position {
			require.NoError(tb, context.Cause(r.lifetime))
			time.Sleep(time.Millisecond)
		}
	}
	require.Equal(tb, r.trace.head, r.store.GetLastBounds().Through)
}

func TestReplayedCampaignHasTheHashesOfTheModel(t *testing.T) {
	scale := replayScale{
		fileCount: 50_000, agentCount: 1000, changesPerCut: 900, shardCount: 6, aggregatorCount: 2, groupCount: 4, streamCount: 2,
	}
	r := prepareReplay(t, scale, 20_000)
	r.deliverRounds(t)
	require.NotZero(t, r.trace.losingCount)
	require.Equal(t, r.trace.losingCount, r.statistics.summarize(r.getTime()).ConflictCount)
}

// BenchmarkReplay times one resolver from encoded reports and cuts to its history on disk and its encoded feeds, and verifies both hashes.
// It needs a fixed count, such as -benchtime 2000000x. Its profile has the tag phase=replay.
func BenchmarkReplay(b *testing.B) {
	runScale := func(name string, scale replayScale) {
		b.Run(name, func(b *testing.B) {
			if b.N < scale.changesPerCut {
				return
			}
			r := prepareReplay(b, scale, b.N)
			runtime.GC()
			startTime := cputime.GetProcessTime()
			b.ResetTimer()
			pprof.Do(b.Context(), pprof.Labels("phase", "replay"), func(context.Context) { r.deliverRounds(b) })
			b.StopTimer()
			changeCount := float64(r.trace.head.Position - r.firstPosition)
			b.ReportMetric(changeCount/b.Elapsed().Seconds(), "saves/s")
			b.ReportMetric(float64(cputime.GetProcessTime()-startTime)/changeCount, "cpu-ns/save")
			b.ReportMetric(float64(r.fedBytes.Load())/changeCount, "feed-B/save")
		})
	}
	// One of 4 resolvers of 100 servers at 60,000 saves/s, with rounds of 8 ms.
	runScale("hundred", replayScale{
		fileCount: 2_000_000, agentCount: 4000, changesPerCut: 480, shardCount: 9, aggregatorCount: 2, groupCount: 20, streamCount: 15,
	})
	// One of 4 resolvers at 60,000 saves/s, and one of 11 at 300,000. Both have rounds of 15 ms.
	runScale("burst", replayScale{
		fileCount: 2_000_000, agentCount: 4000, changesPerCut: 900, shardCount: 17, aggregatorCount: 4, groupCount: 42, streamCount: 32,
	})
	runScale("fleet", replayScale{
		fileCount: 10_000_000, agentCount: 20_000, changesPerCut: 4500, shardCount: 90, aggregatorCount: 18, groupCount: 210, streamCount: 58,
	})
}
