package writer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestRemovedReplicaCompletesNoQuorum(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.appendRecords(log, 2)
	h.acknowledge(1, 1, 4)
	h.acknowledge(1, 2, 6)

	view := h.client.config.Views.Get().Clone()
	view.Version, view.Nodes[5].Removed = 2, true
	h.client.config.Views.Update(view)
	h.acknowledge(1, 2, 4)
	require.EqualValues(t, 1, log.GetDurableSequence())
	rolls := takeSent[*protocol.OpenSegment](h)
	require.Len(t, rolls, 1)
	require.EqualValues(t, 1, rolls[0].message.End)
}
