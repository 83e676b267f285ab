package writer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestOpenRetriesWithTheCurrentGeneration(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.client.Open(h.now, "agent")
	h.deliver(leaderNode, &protocol.LogState{Writer: log.writer, Log: 1, Epoch: 4, Generation: 7})
	require.EqualValues(t, 7, takeSent[*protocol.AcquireLog](h)[1].message.Generation)

	h.deliver(leaderNode, newOwnedState(log))
	require.Empty(t, takeSent[*protocol.OpenSegment](h), "generation 1 is stale")
	state := newGrantState(log, 9, 42, firstShard)
	state.Epoch, state.Generation = 5, 8
	h.deliver(leaderNode, state)
	h.deliver(leaderNode, state)
	h.deliver(leaderNode, &protocol.LogState{Writer: log.writer, Log: 1, Epoch: 4, Generation: 7})
	require.True(t, log.IsWritable())
	require.EqualValues(t, 5, log.GetEpoch())
	require.EqualValues(t, 42, log.GetNextSequence())
}

func TestConditionalOpenNeverRequestsTheGenerationOfALaterEpoch(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.client.OpenAfter(h.now, "agent", 4)
	h.deliver(leaderNode, &protocol.LogState{Writer: log.writer, Log: 1, Epoch: 4, Generation: 7})
	h.deliver(leaderNode, &protocol.LogState{Writer: log.writer, Log: 1, Epoch: 4, Generation: 8}) // a takeover
	require.EqualValues(t, 8, takeSent[*protocol.AcquireLog](h)[2].message.Generation)

	h.deliver(leaderNode, &protocol.LogState{Writer: log.writer, Log: 1, Epoch: 5, Generation: 9})
	require.Empty(t, takeSent[*protocol.AcquireLog](h))
	require.Equal(t, Fenced, log.GetEndReason())
	require.Empty(t, h.client.ListLogs())
}

func TestTakeoverIsAttemptedOnce(t *testing.T) {
	for epoch, expected := range map[uint64]EndReason{3: Superseded, 4: Fenced} {
		h := newHarness(t, Config{})
		log := h.client.TakeOver(h.now, "agent", 3, 5)
		h.deliver(leaderNode, &protocol.LogState{Writer: log.writer, Log: 1, Epoch: epoch, Generation: 6})
		require.Equal(t, expected, log.GetEndReason())
		require.Empty(t, h.client.ListLogs())
	}
}

func TestFencedWriterReportsOnlyItsOwnRecords(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.appendRecords(log, 3)
	h.acknowledge(1, 1, 4, 5)
	h.takeSequences()
	h.publish(10, 2) // the next writer's change
	h.refuse(1, protocol.RefusedSealed, 4, 5)
	h.deliver(leaderNode, &protocol.LogState{Writer: log.writer, Log: 1, Epoch: 2, Generation: 2})
	require.Equal(t, map[EventKind][]uint64{Ended: {0}, Unresolved: {2, 3}}, h.takeSequences())
	_, err := log.Append(h.now, protocol.Record{}, nil)
	require.ErrorIs(t, err, apierror.Fenced)

	h.publish(10, 1, 2, 3)
	require.Equal(t, map[EventKind][]uint64{Published: {1}, Retired: {0}}, h.takeSequences())
	require.Zero(t, h.client.GetUsage())
	require.Empty(t, h.client.watches)
}

func TestReleaseWaitsForAcknowledgements(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.appendRecords(log, 2)
	log.Release(h.now)
	require.False(t, log.IsWritable())
	require.Empty(t, takeSent[*protocol.ReleaseSegment](h))

	h.acknowledge(1, 2, 4, 6)
	require.EqualValues(t, 2, takeSent[*protocol.ReleaseSegment](h)[0].message.End)
	state := newGrantState(log, 1, 1, firstShard)
	h.deliver(leaderNode, state)
	require.Zero(t, log.GetEndReason())
	state.Closed = true
	h.deliver(leaderNode, state)
	require.Equal(t, Released, log.GetEndReason())
	h.publish(10, 1, 2)
	require.Equal(t, []uint64{1, 2}, h.takeSequences()[Published])
}

func TestAbandonLeavesNothingBehind(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.appendRecords(log, 2)
	h.acknowledge(1, 1, 4, 5)
	log.Abandon()
	log.Abandon()
	require.Equal(t, map[EventKind][]uint64{Durable: {1}, Unresolved: {1, 2}, Ended: {0}, Retired: {0}}, h.takeSequences())
	h.advance(time.Second)
	require.Equal(t, Never, h.client.GetDeadline())
	require.Zero(t, h.client.GetUsage())
}

func TestSearchForTheLeaderSendsOneRequestAtATime(t *testing.T) {
	const logCount = 1000
	h := newHarness(t, Config{})
	for index := range logCount {
		h.client.Open(h.now, fmt.Sprint("agent", index))
	}
	h.sent = nil
	h.advance(300 * time.Millisecond)
	require.InDelta(t, 7, len(takeSent[*protocol.AcquireLog](h)), 2)

	h.deliver(2, &protocol.Redirect{Leader: leaderNode})
	require.Empty(t, h.sent, "the silent leader has the requests already")
	h.deliver(2, &protocol.Redirect{Leader: 3})
	resent := takeSent[*protocol.AcquireLog](h)
	require.Len(t, resent, logCount)
	require.EqualValues(t, 3, resent[0].to)

	// Two sequencers that name each other cause one more round, not one for each redirect.
	for range logCount {
		h.deliver(3, &protocol.Redirect{Leader: 2})
		h.deliver(2, &protocol.Redirect{Leader: 3})
	}
	h.advance(MinRetryInterval)
	require.InDelta(t, logCount, len(h.sent), 1)
}

func TestRequestsBackOffDuringAnOutage(t *testing.T) {
	h := newHarness(t, Config{})
	h.client.Open(h.now, "agent")
	h.advance(10 * time.Second)
	t.Logf("%d requests in the first 10 s", len(h.sent))
	h.sent = nil
	h.advance(time.Minute)
	t.Logf("%d requests in the next 60 s", len(h.sent))
	require.InDelta(t, 90, len(h.sent), 15)
}

func TestConnectionsToSequencersCloseOnlyWhenNoRequestWaits(t *testing.T) {
	var closed []cluster.NodeID
	h := newHarness(t, Config{CloseConnection: func(node cluster.NodeID) { closed = append(closed, node) }})
	log := h.client.Open(h.now, "agent")
	for range 10 {
		h.deliver(leaderNode, newOwnedState(log))
		h.advance(time.Second)
	}
	require.Empty(t, closed)
	h.deliver(leaderNode, newGrantState(log, 1, 1, firstShard))
	h.advance(MaxRetryInterval)
	require.Equal(t, []cluster.NodeID{1, 2, 3}, closed)
	require.Equal(t, log.renewAt, h.client.GetDeadline())
}
