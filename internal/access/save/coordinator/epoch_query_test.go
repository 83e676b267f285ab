package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestTailsFromBeforeAFenceDoNotProveThatASaveNeverAppears(t *testing.T) {
	h := newHarness()
	h.Start(h.now, &Call{Kind: GetReceipt, Agent: "agent", Epoch: 1, Sequence: 1})
	h.advanceTime(2 * roundInterval)
	segments := []protocol.SegmentState{{Segment: openSegment}}
	h.describeLog(protocol.LogDescription{Owner: protocol.LogOwner{Epoch: 1, Generation: 1}, Segments: segments})
	tail := &protocol.ReplicaTail{Nonce: findLastSent[*protocol.QueryTail](h).Nonce, Boot: 1, SegmentTail: protocol.SegmentTail{Segment: 1}}
	h.describeLog(protocol.LogDescription{Owner: protocol.LogOwner{Epoch: 2, Generation: 2}, Recovering: true, Segments: segments})
	for _, replica := range openSegment.Replicas {
		h.deliverMessage(replica.Node, tail)
	}
	require.Empty(t, h.events)
}

func TestFencedWriterGetsTheReceiptOfAChangeWithoutAnEpoch(t *testing.T) {
	h := newHarness()
	call := h.routeSave(1)
	h.describeLog(protocol.LogDescription{Owner: protocol.LogOwner{Epoch: 2, Generation: 2}, Cut: 1})
	h.deliverMessage(peerGateway, &protocol.ChangeState{
		Nonce: call.wait.nonce, Outcome: change.Outcome{Status: change.StatusApplied, Position: 1}, Digest: call.Digest,
	})
	require.NoError(t, h.events[0].Err, "the change does not record whether epoch 1 or 2 saved it")
	require.Equal(t, change.Outcome{Status: change.StatusApplied, Position: 1}, h.events[0].Outcome)
}
