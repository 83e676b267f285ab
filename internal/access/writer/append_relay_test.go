package writer

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// openRelayedLog returns a log with one durable record, whose replicas offer to relay. It prefers node 4, and then 5.
func openRelayedLog(t *testing.T) (*harness, *Log) {
	h := newHarness(t, Config{})
	h.client.relayPreference = relayPreference{[]int{0, 1, 2}, minRelayMargin}
	log := h.openLog()
	h.appendRecords(log, 1)
	h.acknowledgeWithOffer(1, firstShard[:]...)
	h.publish(log.watch.indexer.node, 1)
	h.sent = nil
	return h, log
}

func (h *harness) acknowledgeWithOffer(tail uint64, nodes ...cluster.NodeID) {
	for _, node := range nodes {
		h.deliver(node, &protocol.Acknowledge{Tails: []protocol.SignedTail{{Segment: 1, Tail: tail}}, OffersRelay: true})
	}
}

func (h *harness) acknowledgeThroughRelay(tail uint64, hash change.RunningHash, nodes ...cluster.NodeID) {
	message := &protocol.Acknowledge{OffersRelay: true}
	for _, node := range nodes {
		signed := protocol.SignedTail{Segment: 1, Tail: tail, Hash: hash}
		message.Relayed = append(message.Relayed, protocol.RelayedTail{Replica: node, SignedTail: signed})
	}
	h.deliver(firstShard[0], message)
}

// appendAndListRecipients appends one record.
func (h *harness) appendAndListRecipients(log *Log) []cluster.NodeID {
	h.sent = nil
	h.appendRecords(log, 1)
	return slices.Sorted(maps.Keys(h.takeAppends()))
}

func TestRelayedRecordNeedsTwoReplicasWithOneHash(t *testing.T) {
	h, log := openRelayedLog(t)
	require.Equal(t, []cluster.NodeID{4}, h.appendAndListRecipients(log))
	h.acknowledgeThroughRelay(2, 7, 4, 4, secondShard[0])
	require.EqualValues(t, 1, log.GetDurableSequence())
	h.acknowledgeThroughRelay(2, 7, 6)
	require.EqualValues(t, 2, log.GetDurableSequence())

	h.appendRecords(log, 1)
	h.acknowledgeThroughRelay(3, 8, 4)
	h.acknowledgeThroughRelay(3, 9, 5)
	require.EqualValues(t, 2, log.GetDurableSequence())
	require.Equal(t, opening, log.phase)
}

func TestFailedRelayIsBypassedAndReplaced(t *testing.T) {
	for name, test := range map[string]struct {
		fail    func(*harness)
		timeout time.Duration
	}{
		"silent":       {func(*harness) {}, minRelayTimeout + MinRetryInterval},
		"disconnected": {func(h *harness) { h.client.Disconnect(h.now, 4) }, MinRetryInterval},
		"stopping":     {func(h *harness) { h.refuse(1, protocol.RefusedStopping, 4) }, MinRetryInterval},
		"overloaded":   {func(h *harness) { h.refuse(1, protocol.RefusedOverloaded, 4) }, MinRetryInterval},
	} {
		t.Run(name, func(t *testing.T) {
			h, log := openRelayedLog(t)
			h.appendAndListRecipients(log)
			test.fail(h)
			h.advance(test.timeout)
			for _, query := range takeSent[*protocol.QueryAppend](h) {
				if query.to != 4 {
					h.deliver(query.to, &protocol.AppendStatus{Segment: 1, Sequence: query.message.Sequence, IsMissing: true})
				}
			}
			require.Subset(t, h.takeAppends(), map[cluster.NodeID][]uint64{5: {2}, 6: {2}})
			require.Subset(t, h.appendAndListRecipients(log), []cluster.NodeID{5, 6}, "the resent record is not durable yet")
			h.acknowledgeWithOffer(3, 5, 6)
			require.Equal(t, []cluster.NodeID{5}, h.appendAndListRecipients(log))
		})
	}
}

func TestRelayStaysInUseIfTheDirectRouteIsNoFaster(t *testing.T) {
	for name, respond := range map[string]func(*harness){
		"slow disks": func(h *harness) { h.deliver(5, &protocol.AppendStatus{Segment: 1, Sequence: 2}) },
		"overload":   func(h *harness) { h.advance(minRelayTimeout) },
	} {
		t.Run(name, func(t *testing.T) {
			h, log := openRelayedLog(t)
			h.appendAndListRecipients(log)
			h.advance(minRelayTimeout + MinRetryInterval)
			respond(h)
			require.Empty(t, h.takeAppends())
			h.acknowledgeWithOffer(2, 5, 6, 4)
			require.Equal(t, []cluster.NodeID{4}, h.appendAndListRecipients(log))
		})
	}
}

func TestRecordGoesDirectlyToReachAReplicasOwnConnection(t *testing.T) {
	for name, prepare := range map[string]func(*harness){
		"after a disconnection": func(h *harness) { h.client.Disconnect(h.now, 6) },
		"after a long silence":  func(h *harness) { h.advance(directInterval) },
	} {
		t.Run(name, func(t *testing.T) {
			h, log := openRelayedLog(t)
			prepare(h)
			require.Equal(t, firstShard[:], h.appendAndListRecipients(log))
			require.Equal(t, []cluster.NodeID{4}, h.appendAndListRecipients(log))
		})
	}
}

func TestLargeRecordGoesDirectly(t *testing.T) {
	h, log := openRelayedLog(t)
	_, err := log.Append(h.now, protocol.Record{Body: make([]byte, protocol.MaxRelayedRecordBytes+1)}, nil)
	require.NoError(t, err)
	require.Len(t, h.takeAppends(), cluster.ReplicaCount)
}
