package writer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestOpenLogRefusesRecordsWhileAnotherWaitsForSpace(t *testing.T) {
	h := newHarness(t, Config{})
	idle, waiting := h.openLog(), h.client.Open(h.now, "other")
	full := newOwnedState(waiting)
	h.deliver(leaderNode, full)
	full.Waiting, full.IsOutOfSpace = "the disks are full", true
	for _, endRefusal := range []func(){
		func() { h.advance(outOfSpaceLifetime) }, func() { h.deliver(leaderNode, newGrantState(waiting, 2, 1, firstShard)) },
	} {
		h.deliver(leaderNode, full)
		_, err := idle.Append(h.now, protocol.Record{}, nil)
		require.ErrorIs(t, err, apierror.Overloaded)
		require.ErrorContains(t, err, full.Waiting)
		endRefusal()
		h.appendRecords(idle, 1)
	}
}
