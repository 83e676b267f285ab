package recent

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
)

func TestOverwrittenConflictsAreAbsentAndNeverThoseOfAnotherChange(t *testing.T) {
	const pathBytes, changeCount = 4000, 5 * maxConflictBytes / 2 / 4000
	formatPath := func(position uint64) string { return fmt.Sprintf("%0*d", pathBytes-position%100, position) }
	table := NewTable(rule.New(rule.Seed{}), 0, 0)
	var first change.Outcome
	for position := uint64(1); position <= changeCount; position++ {
		table.addRecord(&block.Record{
			Log: 1, Agent: "a", Sequence: position, Status: change.StatusConflict,
			Conflicts: []block.Conflict{{CompactConflict: block.CompactConflict{Reason: change.VersionMismatch}}},
			Header:    &change.Header{Operations: []change.Operation{{Path: formatPath(position)}}},
		})
		if position == 1 {
			first = (&search{Table: table}).readOutcome(position)
		}
	}
	require.Equal(t, formatPath(1), first.Conflicts[0].Path, "a result must not share the ring's memory")
	retainedCount := 0
	for position := uint64(1); position <= changeCount; position++ {
		if conflicts := (&search{Table: table}).readOutcome(position).Conflicts; len(conflicts) > 0 || retainedCount > 0 {
			require.Equal(t, formatPath(position), conflicts[0].Path)
			retainedCount++
		}
	}
	require.InEpsilon(t, maxConflictBytes/pathBytes, retainedCount, 0.05)
}
