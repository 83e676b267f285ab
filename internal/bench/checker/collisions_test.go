package checker

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
)

// With a scan of the files for each collision, this takes minutes.
func TestLargestChangeOfCollisionsIsChecked(t *testing.T) {
	for _, suffixes := range [][2]string{{"", "/file"}, {"/file", ""}} {
		m := newModel(new(Result))
		agent := m.ensureAgent("a")
		loser := change.Published{Receipt: change.Receipt{Outcome: change.Outcome{Status: change.StatusConflict, Position: 2}}}
		for index := range 100_000 {
			m.applyOperation(&change.Operation{Kind: change.Put, Path: fmt.Sprint(index, suffixes[0])}, agent,
				&change.Receipt{Outcome: change.Outcome{Position: 1}})
			path := fmt.Sprint(index, suffixes[1])
			loser.Operations = append(loser.Operations, change.Operation{Kind: change.Put, Path: path})
			loser.Conflicts = append(loser.Conflicts, change.Conflict{Path: path, Reason: change.PathCollision, Position: 1, Agent: "a"})
		}
		m.checkOutcome(&loser, agent)
		require.Empty(t, m.result.Violations)
		loser.Conflicts[7].Position = 2
		m.checkOutcome(&loser, agent)
		require.Len(t, m.result.Violations, 1)
	}
}
