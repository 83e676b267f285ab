package reverts

import (
	"flag"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/tools/revert"
)

var historyRepository = flag.String("history-repository", "", "a git repository whose commits TestRefusalShareOfAHistory reverts")

// TestRefusalShareOfAHistory saves each commit as a change, and plans its revert after 0, 1, 10 and 100 later ones.
func TestRefusalShareOfAHistory(t *testing.T) {
	if *historyRepository == "" {
		t.Skip("needs -history-repository")
	}
	f, ctx := startFixture(t), t.Context()
	log := gittest.RunGit(t, *historyRepository,
		"log", "--first-parent", "--reverse", "--raw", "--no-abbrev", "--no-renames", "--format=tformat:commit")
	for commit := range strings.SplitSeq(log, "commit\n\n") {
		edits := tree{}
		for line := range strings.Lines(commit) {
			if fields := strings.Fields(line); len(fields) == 6 && fields[4] == "D" {
				edits[fields[5]] = absent
			} else if len(fields) == 6 {
				content, err := gittest.NewGitCommand(*historyRepository, "cat-file", "blob", fields[3]).Output()
				require.NoError(t, err)
				edits[fields[5]] = string(content)
			}
		}
		if len(edits) > 0 {
			f.saveFiles("author", edits)
		}
	}
	head := f.GetHead()
	for _, distance := range []uint64{0, 1, 10, 100} {
		var refusalCount, removalCount, fileCount, conflictCount int
		for position := uint64(1); position+distance <= head; position++ {
			selection, err := revert.SelectPosition(ctx, f.Store, position)
			require.NoError(t, err)
			plan, err := revert.BuildPlan(ctx, f.Store, selection, position+distance, revert.Options{Saver: "revert"})
			require.NoError(t, err)
			isOnlyRemoved := plan.IsRefused()
			for _, file := range plan.ListConflicts() {
				isOnlyRemoved = isOnlyRemoved && file.Conflict == revert.ReasonRemoved
				conflictCount++
			}
			fileCount += len(plan.Files)
			if plan.IsRefused() {
				refusalCount++
			}
			if isOnlyRemoved {
				removalCount++
			}
		}
		t.Logf("after %d commits: %d of %d reverts refused, %d only for removed text; %d of %d files conflict",
			distance, refusalCount, head-distance, removalCount, conflictCount, fileCount)
		if distance == 0 {
			require.Zero(t, refusalCount)
		}
	}
}
