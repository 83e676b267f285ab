package writer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestDifferentHashesMakeNoRecordDurableAndForceARoll(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.appendRecords(log, 1)
	h.deliver(4, &protocol.Acknowledge{Tails: []protocol.SignedTail{{Segment: 1, Tail: 1, Hash: 1}}})
	h.deliver(5, &protocol.Acknowledge{Tails: []protocol.SignedTail{{Segment: 1, Tail: 1, Hash: 2}}})
	require.Empty(t, h.takeSequences())
	require.Equal(t, opening, log.phase)
}
