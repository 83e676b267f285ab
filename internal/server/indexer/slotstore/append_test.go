package slotstore

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestRowsThatDoNotContinueASlotDamageIt(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		after, through change.Head
		rowPosition    uint64
	}{
		"gap":               {makeHead(6), makeHead(9), 8},
		"overlap":           {makeHead(4), makeHead(9), 8},
		"other history":     {change.Head{Position: 5}, makeHead(9), 8},
		"reversed range":    {makeHead(5), makeHead(4), 0},
		"row before after":  {makeHead(5), makeHead(9), 5},
		"row after through": {makeHead(5), makeHead(9), 10},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, generateModel(1, 1))
			slot := cluster.GetPathSlot("file")
			slots := cluster.NewSlotSet(slot)
			h.store.Create(slot)
			require.Equal(t, slots, h.store.Append(slots, makeHead(0), makeHead(5), nil))
			var rows []protocol.SlotRow
			if testCase.rowPosition != 0 {
				rows = append(rows, protocol.SlotRow{Kind: protocol.PutRow, Key: "file", Position: testCase.rowPosition})
			}

			require.Zero(t, h.store.Append(slots, testCase.after, testCase.through, rows))
			require.Zero(t, h.store.Append(slots, makeHead(5), makeHead(6), nil))
			require.Equal(t, makeHead(5), h.store.GetHead(slot))
			require.Equal(t, slots, h.store.GetDamagedSlots())
			require.ErrorIs(t, h.store.Export(t.Context(), slots, io.Discard), apierror.Unavailable)

			h.store.Create(slot)
			require.Equal(t, slots, h.store.Append(slots, makeHead(0), makeHead(9), nil))
		})
	}
}
