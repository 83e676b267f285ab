package writer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestOutcomesAreReportedOnceInOrderAfterTheAcknowledgement(t *testing.T) {
	h := newHarness(t, Config{})
	h.appendRecords(h.openLog(), 3)
	h.publish(10, 1, 3, 1, 4)
	require.Empty(t, h.takeSequences())
	h.acknowledge(1, 3, 4, 5)
	require.Equal(t, map[EventKind][]uint64{Durable: {1, 2, 3}, Published: {1}}, h.takeSequences())
	h.publish(11, 1, 2, 3)
	require.Equal(t, map[EventKind][]uint64{Published: {2, 3}}, h.takeSequences())
}

func TestAppendReplacesALostSubscription(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	dead := log.watch.indexer.node
	h.client.Disconnect(h.now, protocol.AddressOf(dead))
	h.appendRecords(log, 2)
	watches := takeSent[*protocol.WatchOutcomes](h)
	require.Len(t, watches, 1)
	require.NotEqual(t, dead, watches[0].to)
}

func TestReopenedLogSharesTheSubscription(t *testing.T) {
	h := newHarness(t, Config{})
	previous := h.openLog()
	h.appendRecords(previous, 1)
	h.acknowledge(1, 1, 4, 5)

	log := h.client.Open(h.now, "agent")
	state := newGrantState(log, 2, 2, firstShard)
	state.Epoch, state.Generation = 2, 2
	h.deliver(leaderNode, state)
	h.deliver(leaderNode, state)
	require.Equal(t, Fenced, previous.GetEndReason())
	h.appendRecords(log, 1)
	h.acknowledge(2, 2, 4, 5)
	h.publish(10, 1, 2)
	require.Equal(t, []uint64{1, 2}, h.takeSequences()[Published])
	require.Empty(t, takeSent[*protocol.WatchOutcomes](h))
}

func TestOverdueOutcomeIsAnnouncedToAGateway(t *testing.T) {
	h := newHarness(t, Config{})
	h.appendRecords(h.openLog(), 2)
	h.acknowledge(1, 1, 4, 5)
	h.advance(failoverTimeout)
	expected := &protocol.AnnounceDurable{Agent: "agent", Sequence: 1}
	require.Equal(t, []sentMessage[*protocol.AnnounceDurable]{{gatewayNode, expected}}, takeSent[*protocol.AnnounceDurable](h))
}
