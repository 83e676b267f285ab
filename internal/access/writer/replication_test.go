package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

type sequencesByNode = map[cluster.NodeID][]uint64

func TestTwoDistinctReplicasAcknowledge(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.appendRecords(log, 3)
	require.Equal(t, sequencesByNode{4: {1, 2, 3}, 5: {1, 2, 3}, 6: {1, 2, 3}}, h.takeAppends())

	h.acknowledge(1, 3, 4, 4, 7)
	h.acknowledge(2, 3, 5)
	h.deliver(5, &protocol.Acknowledge{Tails: []protocol.SignedTail{{Segment: 1, Tail: 99}}})
	require.Empty(t, h.takeSequences(), "duplicates, strangers, other segments and impossible tails do not count")
	h.acknowledge(1, 2, 5)
	require.Equal(t, []uint64{1, 2}, h.takeSequences()[Durable])
	h.acknowledge(1, 3, 6)
	require.Equal(t, []uint64{3}, h.takeSequences()[Durable])
}

func TestKnownLossesAreRepairedAtTheNextCheck(t *testing.T) {
	for name, lose := range map[string]func(*harness){
		"disconnection": func(h *harness) { h.client.Disconnect(h.now, 5) },
		"overload":      func(h *harness) { h.refuse(1, protocol.RefusedOverloaded, 5) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, Config{})
			h.appendRecords(h.openLog(), 3)
			h.acknowledge(1, 1, 5)
			h.takeAppends()
			lose(h)
			h.advance(3 * MinRetryInterval)
			require.Equal(t, sequencesByNode{5: {2, 3}}, h.takeAppends())
		})
	}
}

func TestRecordsThatAFullQueueDroppedAreSentInOrder(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.queueIsFull = true
	h.appendRecords(log, 2)
	h.queueIsFull = false
	h.advance(MinRetryInterval)
	require.Equal(t, sequencesByNode{4: {1, 2}, 5: {1, 2}, 6: {1, 2}}, h.takeAppends())
}

func TestOnlyAReportedLossResendsARecord(t *testing.T) {
	h := newHarness(t, Config{})
	h.appendRecords(h.openLog(), 1)
	h.acknowledge(1, 1, 4)
	h.takeAppends()
	h.advance(10 * time.Second)
	require.Empty(t, h.takeAppends())
	queries := takeSent[*protocol.QueryAppend](h)
	require.NotEmpty(t, queries)
	require.Less(t, len(queries), 2*15)
	h.deliver(5, &protocol.AppendStatus{Segment: 1, Sequence: 1})
	h.deliver(6, &protocol.AppendStatus{Segment: 1, Sequence: 1, IsMissing: true})
	require.Equal(t, sequencesByNode{6: {1}}, h.takeAppends())
}

func TestFullWindowRefusesWithoutConsumingASequence(t *testing.T) {
	const large = 1 << 20
	for name, config := range map[string]Config{
		"records of the log":    {LogWindow: Window{2, large, large}},
		"bytes of the log":      {LogWindow: Window{large, len("header") + 1, large}},
		"outcomes of the log":   {LogWindow: Window{large, large, 2}},
		"records of the client": {ClientWindow: Window{2, large, large}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, config)
			log := h.openLog()
			h.appendRecords(log, 2)
			_, err := log.Append(h.now, protocol.Record{}, nil)
			require.ErrorIs(t, err, apierror.Overloaded)

			h.acknowledge(1, 2, 4, 5)
			h.publish(10, 1, 2)
			require.Zero(t, h.client.GetUsage())
			sequence, err := log.Append(h.now, protocol.Record{}, nil)
			require.NoError(t, err)
			require.EqualValues(t, 3, sequence)
		})
	}
}

func TestIdleClientHasOnlyTheDeadlineOfItsRenewal(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.saveFor(log, time.Second, 4, 5)
	h.advance(time.Second)
	require.Equal(t, log.renewAt, h.client.GetDeadline())
}
