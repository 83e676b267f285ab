package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestQueryTellsALostRecordFromALateOne(t *testing.T) {
	h, a, _, _ := newTestShard(t, 1)
	segment := h.openSegment()
	queryRecord := func(sequence uint64) []protocol.AppendStatus {
		grant := protocol.SignGrant(grantKey, &segment.Segment)
		a.Step(h.now, writerAddress, &protocol.QueryAppend{Segment: segment.ID, Grant: grant, Sequence: sequence})
		return takeMessages[protocol.AppendStatus](h)
	}
	a.sendRecord(segment, makeRecord(1, 10))
	a.sendRecord(segment, makeRecord(3, 10))
	for sequence, isMissing := range map[uint64]bool{1: false, 2: true, 3: false} {
		require.Equal(t, []protocol.AppendStatus{{Segment: segment.ID, Sequence: sequence, IsMissing: isMissing}}, queryRecord(sequence))
	}
	a.flush()
	h.requireAcknowledgement(makeTail(segment, 1))
	require.Empty(t, queryRecord(1))
	h.requireAcknowledgement(makeTail(segment, 1))

	a.restart()
	require.Empty(t, queryRecord(2))
	h.requireRefusals(protocol.RefusedRestarted)
}
