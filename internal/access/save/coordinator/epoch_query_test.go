package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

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
