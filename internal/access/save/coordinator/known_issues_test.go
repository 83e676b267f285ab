package coordinator

import (
	"testing"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

func TestKnownIssueFencedWriterGetsTheReceiptOfAChangeWithoutAnEpoch(t *testing.T) {
	h := newHarness()
	call := h.routeSave(1)
	h.describeLog(protocol.LogDescription{Owner: protocol.LogOwner{Epoch: 2, Generation: 2}, Cut: 1})
	h.deliverMessage(peerGateway, &protocol.ChangeState{
		Nonce: call.wait.nonce, Outcome: change.Outcome{Status: change.StatusApplied, Position: 1}, Digest: call.Digest,
	})
	knownissue.ExpectFailure(t, h.events[0].Err != nil, "epoch 1 is fenced, because epoch 2 saved the change", h.events[0].Outcome)
}
