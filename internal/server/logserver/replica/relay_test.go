package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func (s *testServer) relayRecord(segment *protocol.SegmentState, record protocol.Record) {
	grant := protocol.SignGrant(grantKey, &segment.Segment)
	s.Step(s.shard.now, writerAddress, &protocol.Append{Segment: segment.ID, Grant: grant, Record: record, IsRelayed: true})
}

// takeRelayedTails returns the replica and sequence of each relayed acknowledgement, by message.
func (h *testShard) takeRelayedTails() (messages [][][2]uint64) {
	h.deliverMessages()
	for _, message := range takeMessages[protocol.Acknowledge](h) {
		require.Empty(h.t, message.Tails)
		var tails [][2]uint64
		for _, relayed := range message.Relayed {
			signer := protocol.NewTailSigner(grantKey, protocol.Replica{Node: relayed.Replica, Boot: h.servers[relayed.Replica-1].Boot})
			require.True(h.t, signer.VerifyTail(relayed.SignedTail))
			tails = append(tails, [2]uint64{uint64(relayed.Replica), relayed.Tail})
		}
		messages = append(messages, tails)
	}
	return messages
}

func (h *testShard) flushAll() {
	h.deliverMessages()
	for _, server := range h.servers {
		server.flush()
	}
}

func TestRelayRespondsOnceForEachQuorum(t *testing.T) {
	shard, a, b, c := newTestShard(t, 1)
	segment := shard.openSegment()
	a.relayRecord(segment, makeRecord(1, 10))
	shard.deliverMessages()
	a.flush()
	require.Empty(t, shard.takeRelayedTails())
	b.flush()
	require.Equal(t, [][][2]uint64{{{1, 1}, {2, 1}}}, shard.takeRelayedTails())
	c.flush()
	require.Empty(t, shard.takeRelayedTails())

	a.relayRecord(segment, makeRecord(2, 10))
	shard.deliverMessages()
	b.flush()
	c.flush()
	require.Equal(t, [][][2]uint64{{{3, 1}, {2, 2}, {3, 2}}}, shard.takeRelayedTails(), "the relay's own disk is not needed")
}

func TestRelayBoundsTheAcknowledgementsThatWaitForAQuorum(t *testing.T) {
	shard, a, b, c := newTestShard(t, 1)
	segment := shard.openSegment()
	b.down, c.down = true, true
	for sequence := range uint64(maxCollectedTails + 1) {
		a.relayRecord(segment, makeRecord(sequence+1, 10))
	}
	a.flush()
	require.Len(t, slices.Concat(shard.takeRelayedTails()...), maxCollectedTails)
}

func TestDelayedRelayBatchDoesNotDivertAcknowledgements(t *testing.T) {
	shard, a, b, _ := newTestShard(t, 1)
	segment := shard.openSegment()
	a.relayRecord(segment, makeRecord(1, 10))
	b.sendRecords(segment, 1, 2)
	shard.deliverMessages()
	b.flush()
	shard.requireAcknowledgement(makeTail(segment, 2))
}

func TestDelayedDirectAppendDoesNotDivertAcknowledgements(t *testing.T) {
	shard, a, b, c := newTestShard(t, 1)
	segment := shard.openSegment()
	c.down = true
	a.sendRecords(segment, 1, 1)
	a.relayRecord(segment, makeRecord(2, 10))
	shard.deliverMessages()
	b.sendRecords(segment, 1, 1)
	shard.flushAll()
	require.Equal(t, [][][2]uint64{{{1, 1}, {1, 2}, {2, 1}, {2, 2}}}, shard.takeRelayedTails())
}

func TestRelayIsOfferedOnlyIfItSavesMoreThanItsCopiesCost(t *testing.T) {
	const interval, writerCount = round.MaxBatchInterval, 100
	for name, test := range map[string]struct {
		readCount, recordsPerRead, recordBytes int
		isOffered                              bool
	}{
		"many clients":            {10, 1, 2000, true},
		"light load":              {4, 1, 100, false},
		"clients that fill reads": {8, 2, 5000, false},
	} {
		t.Run(name, func(t *testing.T) {
			shard, a, _, _ := newTestShard(t, 1)
			var segments []*protocol.SegmentState
			for range writerCount {
				segments = append(segments, shard.openSegment())
			}
			for index := 0; shard.now < 3*loadSampleInterval; shard.now += interval {
				for range test.readCount {
					var requests []protocol.Message
					for range test.recordsPerRead {
						segment, record := segments[index%writerCount], makeRecord(uint64(index/writerCount+1), test.recordBytes)
						grant := protocol.SignGrant(grantKey, &segment.Segment)
						requests, index = append(requests, &protocol.Append{Segment: segment.ID, Grant: grant, Record: record}), index+1
					}
					a.StepBatch(shard.now, writerAddress, requests, a.ValidateMessages(requests))
				}
				a.Tick(shard.now)
				a.flush()
			}
			acknowledgements := takeMessages[protocol.Acknowledge](shard)
			last := acknowledgements[len(acknowledgements)-1]
			require.EqualValues(t, interval.Milliseconds(), last.BatchMilliseconds)
			require.Equal(t, test.isOffered, last.OffersRelay)
		})
	}
}

func TestSealedPeerRefusesARelayedRecordOnTheWritersConnection(t *testing.T) {
	shard, a, b, c := newTestShard(t, 1)
	segment := shard.openSegment()
	for _, server := range []*testServer{b, c} {
		server.sendRecords(segment, 1, 1)
		server.flush()
		server.seal(segment, 0)
	}
	a.sendRecords(segment, 1, 1)
	a.flush()
	takeMessages[protocol.Acknowledge](shard)
	a.relayRecord(segment, makeRecord(2, 10))
	shard.flushAll()
	require.Empty(t, shard.takeRelayedTails())
	shard.requireRefusals(protocol.RefusedSealed, protocol.RefusedSealed)
}

func TestPeerStoresOnlyAuthorizedRelayedRecords(t *testing.T) {
	for name, test := range map[string]struct {
		sender       cluster.NodeID
		modify       func(*protocol.RelayBatch)
		expectedTail uint64
	}{
		"valid":                {1, func(*protocol.RelayBatch) {}, 1},
		"from a spare":         {4, func(*protocol.RelayBatch) {}, 0},
		"unknown revocation":   {1, func(batch *protocol.RelayBatch) { batch.RevokedTokenCount = 0 }, 0},
		"forged grant":         {1, func(batch *protocol.RelayBatch) { batch.Appends[0].Grant[3]++ }, 0},
		"damaged on its route": {1, func(batch *protocol.RelayBatch) { batch.Appends[0].Record.Body[0]++ }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			shard, _, b, _ := newTestShard(t, 1)
			shard.views.Get().RevokedTokens = []string{"revoked"}
			segment := shard.openSegment()
			request := protocol.Append{Segment: segment.ID, Grant: protocol.SignGrant(grantKey, &segment.Segment), Record: makeRecord(1, 10)}
			batch := &protocol.RelayBatch{Appends: []protocol.Append{request}, RevokedTokenCount: 1}
			test.modify(batch)
			b.Step(shard.now, protocol.AddressOf(test.sender), batch)
			b.flush()
			b.requireRecords(segment, test.expectedTail)
		})
	}
}

func TestLargeRecordIsNotRelayed(t *testing.T) {
	shard, a, b, _ := newTestShard(t, 1)
	segment := shard.openSegment()
	a.relayRecord(segment, makeRecord(1, protocol.MaxRelayedRecordBytes))
	shard.flushAll()
	shard.requireAcknowledgement(makeTail(segment, 1))
	b.requireRecords(segment, 0)
}

func TestRelayBatchesStayOffTheBulkConnection(t *testing.T) {
	const recordCount = 60
	shard, a, b, _ := newTestShard(t, 1)
	segment := shard.openSegment()
	var requests []protocol.Message
	for sequence := range uint64(recordCount) {
		grant, record := protocol.SignGrant(grantKey, &segment.Segment), makeRecord(sequence+1, 10<<10)
		requests = append(requests, &protocol.Append{Segment: segment.ID, Grant: grant, Record: record, IsRelayed: true})
	}
	a.StepBatch(shard.now, writerAddress, requests, a.ValidateMessages(requests))
	require.Len(t, shard.inFlight, 2*recordCount/12)
	for _, sent := range shard.inFlight {
		require.LessOrEqual(t, sent.message.(*protocol.RelayBatch).GetPayloadSize(), maxRelayBatchBytes)
	}
	shard.flushAll()
	b.requireRecords(segment, recordCount)
}
