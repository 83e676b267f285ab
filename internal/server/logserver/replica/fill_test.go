package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/logstoretest"
)

func TestRecordsSpreadWithoutWriterOrSequencers(t *testing.T) {
	shard, a, b, c := newTestShard(t, 1)
	shard.sequencerDown = true
	segment := shard.openSegment()
	a.sendRecords(segment, 1, 20)
	shard.runFor(time.Second)
	b.requireRecords(segment, 20)
	c.requireRecords(segment, 20)

	c.storage = logstoretest.NewMemoryStorage()
	c.restart()
	shard.runFor(2 * time.Second)
	c.requireRecords(segment, 20)
}

func TestLaggingReplicaCatchesUpUnderLoad(t *testing.T) {
	shard, a, b, c := newTestShard(t, 1)
	segment, last := shard.openSegment(), uint64(0)
	for tick := range 400 {
		c.down = tick < 200
		for _, server := range []*testServer{a, b, c} {
			if !server.down {
				server.sendRecords(segment, last+1, last+20)
			}
		}
		last += 20
		shard.runFor(tickLength)
	}
	c.requireRecords(segment, last)
	acknowledgements := takeMessages[protocol.Acknowledge](shard)
	require.Equal(t, makeTail(segment, last), listTails(acknowledgements[len(acknowledgements)-1])[0])
}

func TestSealFillsFromThePeerThatIsUp(t *testing.T) {
	shard, a, b, c := newTestShard(t, 1)
	for _, down := range []*testServer{a, b} {
		a.down, b.down = down == a, down == b
		segment := shard.openSegment()
		a.sendRecords(segment, 1, 5)
		b.sendRecords(segment, 1, 5)
		c.seal(segment, 5)
		shard.runFor(time.Second)
		response := protocol.Sealed{Segment: segment.ID, Attempt: 7, Boot: c.Boot}
		filled := response
		filled.Tail, filled.Hash = 5, computeHash(segment, 5)
		require.Equal(t, []protocol.Sealed{response, filled}, takeMessages[protocol.Sealed](shard))
	}
}

func TestSpareBackfillsInBoundedMemory(t *testing.T) {
	shard, a, _, _ := newTestShard(t, 1)
	for range 2*a.Limits.ClosedSegments + 100 {
		segment := shard.openSegment()
		a.sendRecords(segment, 1, 1)
		closeAndCut(segment, 1)
	}
	spare, view := shard.servers[3], shard.views.Get().Clone()
	require.False(t, spare.GetHealth().Backfilling)
	view.Version++
	view.Nodes[2].Removed, view.Nodes[3].Spare, view.Shards[0].Members[2] = true, false, 4
	shard.views.Update(view)
	for health := spare.GetHealth(); health.Backfilling || health.UnderReplicatedSegments > 0; health = spare.GetHealth() {
		shard.runFor(tickLength)
		require.LessOrEqual(t, len(spare.segments.byID), a.Limits.ClosedSegments+2*a.Limits.PageSegments)
		require.Less(t, shard.now, time.Minute)
	}
	for _, segment := range shard.segments {
		spare.requireRecords(segment, 1)
	}
	shard.runFor(time.Second)
	require.Empty(t, spare.segments.byID)
	require.Empty(t, spare.filler.fills)
	require.False(t, shard.servers[2].GetHealth().Ready)
}

func damageRecord(server *testServer, segment *protocol.SegmentState, sequence uint64) {
	server.storage.Damage(segment.ID, sequence)
	_, _ = server.storage.ReadRecord(segment.ID, sequence)
	server.storage.CompleteReads(server.shard.now, server.Replica)
}

func TestDamageIsRepairedInARetiredSegment(t *testing.T) {
	shard, a, b, c := newTestShard(t, 1)
	segment := shard.openSegment()
	closeAndCut(segment, 4)
	a.sendRecords(segment, 1, 5)
	shard.runFor(2 * time.Second)
	require.Empty(t, a.segments.byID)
	damageRecord(a, segment, 2)
	damageRecord(b, segment, 2)
	damageRecord(a, segment, 5) // past the end, and no peer has it
	shard.runFor(3 * time.Second)
	for _, server := range []*testServer{a, b, c} {
		_, err := server.storage.ReadRecord(segment.ID, 2)
		require.NoError(t, err)
		require.Equal(t, cluster.Health{Ready: true}, server.GetHealth())
	}
}

func TestSealWaitsForRepair(t *testing.T) {
	for _, peerHasRecord := range []bool{true, false} {
		shard, a, b, _ := newTestShard(t, 1)
		segment := shard.openSegment()
		a.sendRecords(segment, 1, 5)
		a.flush()
		expected := protocol.Sealed{Segment: 1, Attempt: 7, Tail: 2}
		if peerHasRecord {
			b.sendRecords(segment, 1, 3)
			expected.Boot, expected.Tail = a.Boot, 5
		}
		expected.Hash = computeHash(segment, expected.Tail)
		b.down = true
		damageRecord(a, segment, 3)
		a.seal(segment, 0)
		shard.runFor(time.Second)
		require.Empty(t, takeMessages[protocol.Sealed](shard))
		b.down = false
		shard.runFor(time.Second)
		require.Equal(t, []protocol.Sealed{expected}, takeMessages[protocol.Sealed](shard))
	}
}

func TestGapsFoundAtRestartAreRepairedFromEachOther(t *testing.T) {
	shard, a, b, c := newTestShard(t, 1)
	segment := shard.openSegment()
	for server, lost := range map[*testServer]uint64{a: 2, b: 4} {
		server.sendRecords(segment, 1, 6)
		server.flush()
		server.storage.DeleteRecord(segment.ID, lost)
		server.restart()
	}
	shard.runFor(2 * time.Second)
	for _, server := range []*testServer{a, b, c} {
		server.requireRecords(segment, 6)
	}
}

func TestShardConvergesAfterRandomFaults(t *testing.T) {
	for seed := range uint64(80) {
		shard, _, _, _ := newTestShard(t, seed)
		if seed >= 40 {
			count := int(seed%2) + 1
			shard.limits = Limits{
				PageSegments: count, ClosedSegments: count, QueryIDs: count, AnnouncedTails: count, PullRanges: count,
				DamageRanges: count, ResponseBytes: 4096, ReportBytes: 1, ReportedHeaderBytes: 1,
			}
			for _, server := range shard.servers {
				server.restart()
			}
		}
		shard.lossPercent = 20
		random, faultyServer := shard.random, shard.servers[seed%3]
		tails := map[protocol.SegmentID]uint64{}
		for range 300 {
			if len(shard.segments) == 0 || random.IntN(20) == 0 {
				shard.openSegment()
			}
			if segment := shard.segments[random.IntN(len(shard.segments))]; !segment.Closed {
				tails[segment.ID]++
				for _, server := range shard.servers[:3] {
					if server != faultyServer || random.IntN(3) > 0 {
						server.sendRecords(segment, tails[segment.ID], tails[segment.ID])
					}
				}
				if random.IntN(20) == 0 {
					closeAndCut(segment, tails[segment.ID])
				}
			}
			switch random.IntN(60) {
			case 0:
				faultyServer.restart()
			case 1:
				faultyServer.storage = logstoretest.NewMemoryStorage()
				faultyServer.restart()
			case 2:
				shard.sequencerDown = !shard.sequencerDown
			case 3, 4:
				damageRecord(faultyServer, shard.segments[random.IntN(len(shard.segments))], random.Uint64N(5)+1)
			}
			faultyServer.down = random.IntN(2) == 0
			shard.runFor(tickLength)
		}
		shard.lossPercent, shard.sequencerDown, faultyServer.down = 0, false, false
		shard.runFor(maxPullTimeout + 2*time.Second)
		for _, segment := range shard.segments {
			for sequence := range tails[segment.ID] { // as the scrub does
				_, _ = faultyServer.storage.ReadRecord(segment.ID, sequence+1)
			}
		}
		shard.runFor(time.Second)
		for _, server := range shard.servers[:3] {
			for _, segment := range shard.segments {
				server.requireRecords(segment, tails[segment.ID])
			}
		}
		for _, segment := range shard.segments { // as the leader does after a restart
			closeAndCut(segment, tails[segment.ID])
		}
		shard.runFor(2 * time.Second)
		for _, server := range shard.servers[:3] {
			require.Equal(t, cluster.Health{Ready: true}, server.GetHealth(), "seed %d", seed)
			require.Zero(t, server.admission.bufferedBytes)
			require.Zero(t, server.admission.unflushedBytes)
		}
	}
}

func TestHealthCountsRecordsThatOnlyAPeerHasAnnounced(t *testing.T) {
	shard, a, b, c := newTestShard(t, 1)
	shard.sequencerDown, b.down, c.storage.DiskFull = true, true, true
	a.sendRecords(shard.openSegment(), 1, 3)
	shard.runFor(time.Second)
	require.EqualValues(t, 1, c.GetHealth().UnderReplicatedSegments)
	require.Zero(t, a.GetHealth().UnderReplicatedSegments)
}

func TestIdleReplicaSleepsAndStillLearnsOfAClose(t *testing.T) {
	shard, a, _, _ := newTestShard(t, 1)
	segment := shard.openSegment()
	a.sendRecords(segment, 1, 3)
	segment.Cut = 3
	shard.runFor(2 * time.Second)
	deadlines := map[time.Duration]bool{}
	for range 1000 {
		shard.runFor(tickLength)
		deadlines[a.GetDeadline()] = true
	}
	require.LessOrEqual(t, len(deadlines), 35, "10 s have 100 rounds")
	closeAndCut(segment, 3)
	shard.runFor((idleQueryStride + 1) * idleRounds * roundLength)
	require.Empty(t, a.segments.byID)
}

// BenchmarkRound measures how long a round holds the Replica, with every segment open and cut.
func BenchmarkRound(b *testing.B) {
	shard, a, _, _ := newTestShard(b, 1)
	for range 40_000 {
		a.ensureSegment(&shard.openSegment().Segment)
	}
	for b.Loop() {
		a.Tick(a.GetDeadline())
		shard.inFlight = nil
	}
}
