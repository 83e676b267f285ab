package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/access/writer"
	"github.com/civet-labs/cutlog/internal/protocol"
)

var successor = protocol.LogOwner{Gateway: peerGateway, Epoch: 1, Generation: 2}

func TestWaitingTakeoverNotifiesTheOtherGateways(t *testing.T) {
	h := newHarness()
	h.routeSave(1)
	h.describeLog(protocol.LogDescription{Owner: protocol.LogOwner{Epoch: 1, Generation: 1}})
	h.advanceTime(2 * takeoverWait)
	require.Nil(t, findLastSent[*protocol.WriterHint](h), "generation 2 is not committed")

	h.deliverMessage(leaderNode, &protocol.LogState{
		Writer: findLastSent[*protocol.AcquireLog](h).Writer, Log: 1, Epoch: 1, Generation: 2, Owned: true,
	})
	h.advanceTime(writer.MaxRetryInterval)
	expected := &protocol.WriterHint{Agent: "agent", Owner: protocol.LogOwner{Gateway: ownGateway, Epoch: 1, Generation: 2}}
	require.Equal(t, expected, findLastSent[*protocol.WriterHint](h))
}

func TestSupersededWriterReleasesItsOpenSegment(t *testing.T) {
	for name, reportTakeover := range map[string]func(*harness, *protocol.LogState){
		"a response of the leader": func(h *harness, state *protocol.LogState) { h.deliverMessage(leaderNode, state) },
		"a hint": func(h *harness, _ *protocol.LogState) {
			h.deliverMessage(peerGateway, &protocol.WriterHint{Agent: "agent", Owner: successor})
		},
		"the ownership check at a gap": func(h *harness, _ *protocol.LogState) {
			h.routeSave(4)
			h.advanceTime(ownershipCheckDelay)
			h.describeLog(protocol.LogDescription{Owner: successor, Recovering: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness()
			log := h.openWriter(1).Log
			acknowledge := func(sequence uint64) {
				for _, replica := range openSegment.Replicas {
					h.deliverMessage(replica.Node, &protocol.Acknowledge{Tails: []protocol.SignedTail{{Segment: 1, Tail: sequence}}})
				}
			}
			h.routeSave(1)
			acknowledge(1)
			h.routeSave(2)
			state := &protocol.LogState{
				Writer: findLastSent[*protocol.AcquireLog](h).Writer, Log: 1, Epoch: 1, Generation: 2, Grant: protocol.SignGrant(nil, &openSegment),
			}
			reportTakeover(h, state)
			require.NotNil(t, findLastSent[*protocol.ReleaseSegment](h))
			require.False(t, log.IsWritable())

			acknowledge(2)
			h.deliverMessage(leaderNode, state)
			h.sent = nil
			h.advanceTime(writer.MaxRetryInterval)
			require.EqualValues(t, 1, findLastSent[*protocol.ReleaseSegment](h).End, "the request repeats while the segment is open")
			require.EqualValues(t, 1, log.GetDurableSequence())

			state.Closed = true
			h.deliverMessage(leaderNode, state)
			require.Equal(t, writer.Superseded, log.GetEndReason())
		})
	}
}
